package book

import "github.com/kaldera-market/kaldera/internal/core/dense"

// newExpiryIndex returns the index of one of an order's deadlines.
func (b *Book) newExpiryIndex(getDeadline func(*Order) uint64) dense.Deadlines {
	return dense.NewDeadlines(func(index int) uint64 {
		if index >= b.nodes.Len() {
			return 0
		}
		return getDeadline(b.Get(Slot(index)))
	})
}

// HasExpired reports whether ListExpired would return an order. It needs exclusive access, like a modification.
func (b *Book) HasExpired(height uint64) bool {
	_, isDue := b.expiries.FindDue(height)
	return isDue
}

// ListExpired returns the orders that cannot trade after block height, by expiry height and then by age. It needs
// exclusive access.
func (b *Book) ListExpired(height uint64) []Slot { return b.listDue(&b.expiries, height) }

// ListExpiredByTime returns the orders that cannot trade in a block with timestampMs, by expiry time and then by age. It
// needs exclusive access.
func (b *Book) ListExpiredByTime(timestampMs uint64) []Slot {
	return b.listDue(&b.expiryTimes, timestampMs)
}

func (b *Book) listDue(deadlines *dense.Deadlines, current uint64) []Slot {
	var due []dense.SortEntry
	deadlines.VisitDue(current, func(index int, deadline uint64) {
		due = append(dense.Reserve(due), dense.SortEntry{Major: deadline, Minor: b.Get(Slot(index)).Sequence, Value: uint32(index)})
	})
	dense.SortEntries(due)
	slots := make([]Slot, len(due))
	for index := range due {
		slots[index] = Slot(due[index].Value)
	}
	return slots
}

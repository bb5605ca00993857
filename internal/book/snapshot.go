package book

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/dense"
)

// Snapshot is a copy of the slots of a Book. It shares no memory with the Book.
type Snapshot struct {
	slots []Order
}

// CaptureSnapshot copies the slots.
func (b *Book) CaptureSnapshot() Snapshot {
	return Snapshot{dense.CopyField(&b.nodes, func(node *node) Order { return node.Order })}
}

// CountSlots returns the number of slots, empty ones included.
func (s Snapshot) CountSlots() int { return len(s.slots) }

// AppendTo appends the encoding of s: every slot after NoSlot up to the last order. An empty slot
// is written in full, so that the memory that Read allocates is proportional to its input.
func (s Snapshot) AppendTo(buffer []byte) []byte {
	lastSlot := len(s.slots) - 1
	for lastSlot > 0 && s.slots[lastSlot].isEmpty() {
		lastSlot--
	}
	buffer = codec.AppendCount(buffer, lastSlot)
	for slot := 1; slot <= lastSlot; slot++ {
		buffer = s.slots[slot].appendTo(buffer)
	}
	return buffer
}

// Read decodes the result of Snapshot.AppendTo and rebuilds every index. It reports errors through
// reader, and the result is then unusable.
func Read(reader *codec.Reader, accountCount, marketCount int) *Book {
	type sequencedSlot struct {
		sequence uint64
		slot     Slot
	}
	book := New(marketCount)
	lastSlot := reader.ReadCount("order slots", reader.Len()/orderBytesMin)
	occupied := make([]sequencedSlot, 0, lastSlot)
	for slot := Slot(1); int(slot) <= lastSlot && reader.Err() == nil; slot++ {
		if order := readOrder(reader, accountCount, marketCount); !order.isEmpty() {
			book.nodes.Extend(int(slot) + 1)
			*book.Get(slot) = order
			occupied = append(occupied, sequencedSlot{order.Sequence, slot})
		} else if int(slot) == lastSlot {
			reader.Failf("last order slot %d is empty", slot)
		}
	}
	slices.SortFunc(occupied, func(a, b sequencedSlot) int { return cmp.Compare(a.sequence, b.sequence) })
	for index := 0; index < len(occupied) && reader.Err() == nil; index++ {
		order := *book.Get(occupied[index].slot)
		if (index > 0 && order.Sequence == occupied[index-1].sequence) || book.Find(order.Account, order.ID) != NoSlot {
			reader.Failf("order %+v repeats a sequence number or an id", order)
		}
		book.attachNewest(occupied[index].slot, &order)
	}
	book.DrainLevelChanges()
	return book
}

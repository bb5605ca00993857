package submit

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

type lane struct {
	// entries is sorted by sequence number.
	entries []*entry
	// finalSequence is the number after the last final one, which a lagging node may not know.
	finalSequence uint64
	// blockedSequence, unless 0, is the first number behind a gap that is too long to fill.
	blockedSequence uint64
}

// findIndex returns the index of the first entry with at least sequence.
func (l *lane) findIndex(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(l.entries, sequence, func(e *entry, target uint64) int { return cmp.Compare(e.Sequence, target) })
	return index
}

// listSlot returns the entries with sequence: at most a transaction, its no-op and transactions that were signed elsewhere.
func (l *lane) listSlot(sequence uint64) []*entry {
	start := l.findIndex(sequence)
	end := start
	for end < len(l.entries) && l.entries[end].Sequence == sequence {
		end++
	}
	return l.entries[start:end]
}

func (l *lane) insertEntry(e *entry) {
	l.entries = slices.Insert(l.entries, l.findIndex(e.Sequence), e)
}

func (l *lane) deleteEntry(e *entry) {
	index := l.findIndex(e.Sequence) + slices.Index(l.listSlot(e.Sequence), e)
	if index == 0 { // Most end in order, and a lane can be long.
		l.entries[0], l.entries = nil, l.entries[1:]
	} else {
		l.entries = slices.Delete(l.entries, index, index+1)
	}
	if l.findIndex(l.blockedSequence) == len(l.entries) {
		l.blockedSequence = 0
	}
}

// GetNextSequence returns the number for a new transaction. accountSequence is a node's pending number, which counts other
// programs' transactions.
func (m *Machine) GetNextSequence(key Lane, accountSequence uint64) uint64 {
	l := getOrCreate(m.lanes, key)
	next, end := max(accountSequence, l.finalSequence), len(l.entries)
	if l.blockedSequence != 0 {
		end = l.findIndex(l.blockedSequence)
	}
	if end > 0 {
		next = max(next, l.entries[end-1].Sequence+1)
	}
	return next
}

// GetFinalSequence returns the number after the last one of a lane that the Machine has seen become final.
func (m *Machine) GetFinalSequence(key Lane) uint64 { return getOrCreate(m.lanes, key).finalSequence }

// ListLane returns the ids of a lane's deliveries in the order of their sequence numbers.
func (m *Machine) ListLane(key Lane) (ids []ledger.Hash) {
	for _, e := range getOrCreate(m.lanes, key).entries {
		ids = append(ids, e.ID)
	}
	return ids
}

// MayHaveGap reports whether the Machine neither delivers nor has seen final some number below a delivery of the lane.
// Otherwise an OutputReadAccount needs no answer, if every final stage came from the ledger itself.
func (m *Machine) MayHaveGap(key Lane) bool {
	l := getOrCreate(m.lanes, key)
	next := l.finalSequence
	for _, e := range l.entries {
		if e.Sequence > next {
			return true
		}
		next = max(next, e.Sequence+1)
	}
	return false
}

// FillGaps answers an OutputReadAccount. An unused number blocks the later ones of its lane, and a no-op consumes it, because
// no request is signed twice.
func (m *Machine) FillGaps(key Lane, accountSequence uint64) {
	l := getOrCreate(m.lanes, key)
	next, unusedCount := max(accountSequence, l.finalSequence), uint64(0)
	l.blockedSequence = 0
	// A node may have invented a final transaction, which would block the lane for ever. The ledger refuses a needless no-op.
	for sequence := accountSequence; sequence < next && sequence-accountSequence < m.config.GapLengthMax; sequence++ {
		if len(l.listSlot(sequence)) == 0 {
			m.emit(Output{Type: OutputSignNoOp, Lane: key, Sequence: sequence})
		}
	}
	for _, e := range l.entries[l.findIndex(next):] {
		if l.blockedSequence != 0 || e.Sequence-min(e.Sequence, next) > m.config.GapLengthMax-unusedCount {
			l.blockedSequence = cmp.Or(l.blockedSequence, e.Sequence)
			m.startUnconfirmedTimer(e, ReasonGap)
			m.reportUnconfirmed(e)
			continue
		}
		for ; next < e.Sequence; next, unusedCount = next+1, unusedCount+1 {
			m.emit(Output{Type: OutputSignNoOp, Lane: key, Sequence: next})
		}
		next = e.Sequence + 1
	}
}

// isReplaced reports whether a no-op is taking the sequence number of e, which waits for the end of that no-op.
// If a node lacks the history to end the no-op, it may still have the outcome of e, so both are sent.
func (e *entry) isReplaced() bool {
	return e.Kind != KindNoOp && slices.ContainsFunc(e.lane.listSlot(e.Sequence), func(other *entry) bool {
		return other.Kind == KindNoOp && other.unconfirmedReason != ReasonNoHistory
	})
}

// blocksUrgentEntry reports whether e keeps out of blocks a cancel or a withdrawal that a node has been given.
func (e *entry) blocksUrgentEntry() bool {
	return !e.isUrgent() && !e.isIncluded && slices.ContainsFunc(e.lane.entries[e.lane.findIndex(e.Sequence+1):], func(later *entry) bool {
		return later.Kind == KindUrgent && later.link != nil
	})
}

package ledgersim

import (
	"container/heap"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// slot is a position that at most one transaction can take.
type slot struct {
	accountIndex int
	lane         uint8
	sequence     uint64
}

// pendingSender sums one account's pending transactions.
type pendingSender struct {
	accountIndex int
	isPriority   bool
	mempoolBytes int
	cursor       scheduleCursor
	eviction     evictionState
	lanes        [ledger.LaneCount]laneHeap
	// laneTurns holds, for each lane, the turnCount of its last selection in a small share. Like slotRound, it only orders a selection.
	laneTurns [ledger.LaneCount]uint64
	turnCount uint64
	// consecutiveEnds caches findFreeSequence, so that repeated queries do not walk a long lane
	// again. Every unexecuted sequence number below a lane's value is pending.
	consecutiveEnds [ledger.LaneCount]uint64
	// authorityChanges holds the pending set_authority transactions by the version that they replace.
	authorityChanges map[uint64]*entry
	// spends never exceeds the account's balances, which only its own transactions can lower. So an
	// admitted transaction never lacks funds.
	spends amounts
}

// mempool indexes the pending transactions. The rules for entering it are in admission.go.
type mempool struct {
	// arrivals is in arrival order. A removed entry leaves nil until the next compaction.
	arrivals []*entry
	byID     map[ledger.Hash]*entry
	bySlot   map[slot]*entry
	senders  map[int]*pendingSender
	// ordinaryBytes sums the mempoolBytes of the senders without priority.
	ordinaryBytes int
	memoryBytes   int
	// evictionIndex is nil unless the mempool has been full since the last block.
	evictionIndex *evictionIndex
	// unswept is the head block until Ledger.getMempool has removed its entries.
	unswept *undoRecord
}

func newMempool() *mempool { return newMempoolWithCapacity(0) }

func newMempoolWithCapacity(entryCount int) *mempool {
	return &mempool{
		arrivals: make([]*entry, 0, entryCount), byID: make(map[ledger.Hash]*entry, entryCount), bySlot: make(map[slot]*entry, entryCount),
		senders: make(map[int]*pendingSender, entryCount),
	}
}

// removeAll is removeEntry for each entry, and keeps the memory of the indexes.
func (m *mempool) removeAll() {
	for _, removed := range m.arrivals {
		if removed != nil {
			removed.sender = nil
		}
	}
	clear(m.arrivals)
	clear(m.byID)
	clear(m.bySlot)
	clear(m.senders)
	*m = mempool{arrivals: m.arrivals[:0], byID: m.byID, bySlot: m.bySlot, senders: m.senders}
}

// addEntry appends an entry whose id and slot are free.
func (m *mempool) addEntry(added *entry, sender *pendingSender) {
	if sender.mempoolBytes == 0 {
		m.senders[added.senderIndex] = sender
	}
	if len(m.arrivals) > 2*len(m.byID) {
		m.sweepEntries(func(*entry) bool { return false })
	}
	added.sender, added.arrivalIndex = sender, len(m.arrivals)
	heap.Push(&sender.lanes[added.Lane], added)
	m.arrivals = append(m.arrivals, added)
	m.byID[added.id] = added
	m.bySlot[added.getSlot()] = added
	m.memoryBytes += added.memoryBytes
	m.resizeSender(sender, added.computeMempoolBytes())
	if added.spends != nil {
		for coinIndex, amount := range added.spends {
			sender.spends[coinIndex] += amount
		}
	}
	if added.nextAuthority != nil {
		if sender.authorityChanges == nil {
			sender.authorityChanges = map[uint64]*entry{}
		}
		sender.authorityChanges[added.AuthorityVersion] = added
	}
}

func (m *mempool) resizeSender(sender *pendingSender, deltaBytes int) {
	sender.mempoolBytes += deltaBytes
	if !sender.isPriority {
		m.ordinaryBytes += deltaBytes
	}
	m.evictionIndex.updateSender(sender)
}

func (m *mempool) removeEntry(removed *entry) {
	sender := removed.sender
	heap.Remove(&sender.lanes[removed.Lane], removed.laneIndex)
	removed.sender = nil
	m.arrivals[removed.arrivalIndex] = nil
	sender.consecutiveEnds[removed.Lane] = min(sender.consecutiveEnds[removed.Lane], removed.Sequence)
	delete(m.byID, removed.id)
	delete(m.bySlot, removed.getSlot())
	m.memoryBytes -= removed.memoryBytes
	m.resizeSender(sender, -removed.computeMempoolBytes())
	if removed.spends != nil {
		for coinIndex, amount := range removed.spends {
			sender.spends[coinIndex] -= amount
		}
	}
	if removed.nextAuthority != nil {
		delete(sender.authorityChanges, removed.AuthorityVersion)
	}
	if sender.mempoolBytes == 0 {
		delete(m.senders, removed.senderIndex)
	}
}

// sweepEntries removes the entries for which isObsolete returns true, in arrival order.
func (m *mempool) sweepEntries(isObsolete func(*entry) bool) {
	keptCount := 0
	for _, pending := range m.arrivals {
		switch {
		case pending == nil:
		case isObsolete(pending):
			m.removeEntry(pending)
		default:
			pending.arrivalIndex, m.arrivals[keptCount] = keptCount, pending
			keptCount++
		}
	}
	m.arrivals = slices.Delete(m.arrivals, keptCount, len(m.arrivals))
}

// findFreeSequence returns the first sequence number that no pending transaction has, from the
// lane's next slot to execute.
func (m *mempool) findFreeSequence(next slot) uint64 {
	sender := m.senders[next.accountIndex]
	if sender == nil {
		return next.sequence
	}
	next.sequence = max(next.sequence, sender.consecutiveEnds[next.lane])
	for m.bySlot[next] != nil {
		next.sequence++
	}
	sender.consecutiveEnds[next.lane] = next.sequence
	return next.sequence
}

// listEntries returns the pending entries in arrival order.
func (m *mempool) listEntries() []*entry {
	return slices.DeleteFunc(slices.Clone(m.arrivals), func(listed *entry) bool { return listed == nil })
}

package ledgersim

import (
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
	isPriority  bool
	hasReserve  bool
	blockBytes  int
	memoryBytes int
	// includedBytes counts toward the fair share of the block under construction.
	includedBytes int
	// blockedPass is the last selection pass in which a transaction did not fit, and skippedPass the
	// last in which one had arrived before its predecessor.
	blockedPass uint64
	skippedPass uint64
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
	// arrivals is in arrival order. Removed entries stay in it until the next sweep.
	arrivals    []*entry
	byID        map[ledger.Hash]*entry
	bySlot      map[slot]*entry
	senders     map[int]*pendingSender
	blockBytes  int
	memoryBytes int
}

func newMempool() *mempool {
	return &mempool{byID: map[ledger.Hash]*entry{}, bySlot: map[slot]*entry{}, senders: map[int]*pendingSender{}}
}

// addEntry appends an entry whose id and slot are free.
func (m *mempool) addEntry(added *entry, sender *pendingSender) {
	if sender.memoryBytes == 0 {
		m.senders[added.senderIndex] = sender
	}
	added.sender = sender
	m.arrivals = append(m.arrivals, added)
	m.byID[added.id] = added
	m.bySlot[added.getSlot()] = added
	m.memoryBytes += added.memoryBytes
	m.blockBytes += added.blockBytes
	sender.memoryBytes += added.memoryBytes
	sender.blockBytes += added.blockBytes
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

func (m *mempool) removeEntry(removed *entry) {
	sender := removed.sender
	removed.sender = nil
	sender.consecutiveEnds[removed.Lane] = min(sender.consecutiveEnds[removed.Lane], removed.Sequence)
	delete(m.byID, removed.id)
	delete(m.bySlot, removed.getSlot())
	m.memoryBytes -= removed.memoryBytes
	m.blockBytes -= removed.blockBytes
	sender.memoryBytes -= removed.memoryBytes
	sender.blockBytes -= removed.blockBytes
	if removed.spends != nil {
		for coinIndex, amount := range removed.spends {
			sender.spends[coinIndex] -= amount
		}
	}
	if removed.nextAuthority != nil {
		delete(sender.authorityChanges, removed.AuthorityVersion)
	}
	if sender.memoryBytes == 0 {
		delete(m.senders, removed.senderIndex)
	}
}

// sweepEntries removes the entries for which isObsolete returns true, in arrival order.
func (m *mempool) sweepEntries(isObsolete func(*entry) bool) {
	m.arrivals = slices.DeleteFunc(m.arrivals, func(pending *entry) bool {
		if pending.sender != nil && isObsolete(pending) {
			m.removeEntry(pending)
		}
		return pending.sender == nil
	})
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
	return slices.DeleteFunc(slices.Clone(m.arrivals), func(listed *entry) bool { return listed.sender == nil })
}

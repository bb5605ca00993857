package ledgersim

import (
	"container/heap"
	"maps"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// evictExcess evicts transactions until the mempool is within its capacity. It returns a refusal if admitted,
// the newest arrival, is among them.
func (l *Ledger) evictExcess(admitted *entry) *refusal {
	pool := l.getMempool()
	for pool.ordinaryBytes > l.options.MempoolBytesMax {
		if pool.evictionIndex == nil {
			pool.evictionIndex = l.buildEvictionIndex()
		}
		victim := pool.evictionIndex.findVictim()
		if victim == nil {
			// The shares sum to half of the capacity, so the excess is within the signers' reserves.
			return nil
		}
		evicted := victim.selectEvictedEntry(l.state.accounts[victim.accountIndex].sequences)
		pool.removeEntry(evicted)
		if evicted == admitted {
			return newRefusal(ledger.SubmitMempoolFull, "the mempool exceeds %d bytes; retry after a block",
				l.options.MempoolBytesMax)
		}
	}
	return nil
}

// selectEvictedEntry returns the end of one of s's lanes, whose next sequence numbers to execute are nextSequences.
// It prefers a lane with a gap, and then the lane whose end arrived last.
func (s *pendingSender) selectEvictedEntry(nextSequences [ledger.LaneCount]uint64) (selected *entry) {
	for lane, entries := range s.lanes {
		if len(entries) == 0 {
			continue
		}
		end := entries[0]
		if end.Sequence-nextSequences[lane] >= uint64(len(entries)) {
			return end
		}
		if selected == nil || end.arrivalIndex > selected.arrivalIndex {
			selected = end
		}
	}
	return selected
}

// evictionIndex orders the ordinary senders of a full mempool. It depends on balances, so it is built at the
// first eviction after each block.
//
// A sender is protected while its bytes are within its weight's share of half of the capacity. The others are
// evicted in this order: those above smallShareBytes first, and then the newest account first.
type evictionIndex struct {
	state           *state
	reserveAccounts []map[int]bool
	protectedBytes  int
	// Shares divide by the peak of totalWeight. They only shrink between two blocks, so a sender that
	// enters and leaves repeatedly cannot move all the others between the heaps.
	totalWeight uint64
	peakWeight  float64
	// protected has on top the sender whose protection ends first, and unprotected the next victim.
	protected, unprotected senderHeap
}

// evictionState is a sender's part of an evictionIndex.
type evictionState struct {
	heap      *senderHeap
	heapIndex int
	weight    uint64
}

func (l *Ledger) buildEvictionIndex() *evictionIndex {
	reserveAccounts, _ := l.listReserveAccounts()
	built := &evictionIndex{state: l.state, reserveAccounts: reserveAccounts, protectedBytes: l.options.MempoolBytesMax / 2}
	senders := slices.DeleteFunc(slices.Collect(maps.Values(l.getMempool().senders)), func(sender *pendingSender) bool { return sender.isPriority })
	for _, sender := range senders {
		built.addWeight(sender)
	}
	for _, sender := range senders {
		built.pushSender(sender)
	}
	return built
}

// updateSender must follow each change of sender.mempoolBytes. It does nothing in a nil index.
func (x *evictionIndex) updateSender(sender *pendingSender) {
	if x == nil || sender.isPriority {
		return
	}
	if sender.eviction.heap == nil {
		x.addWeight(sender)
	} else {
		heap.Remove(sender.eviction.heap, sender.eviction.heapIndex)
	}
	if sender.mempoolBytes == 0 {
		x.totalWeight -= sender.eviction.weight
		sender.eviction = evictionState{} // A replacement of its only entry adds the same sender again.
	} else {
		x.pushSender(sender)
	}
}

func (x *evictionIndex) addWeight(sender *pendingSender) {
	sender.eviction.weight = x.state.computeWeight(sender.accountIndex)
	x.totalWeight += sender.eviction.weight
	x.peakWeight = max(x.peakWeight, float64(x.totalWeight), 1)
}

func (x *evictionIndex) pushSender(sender *pendingSender) {
	protectingWeightMax := float64(x.protectedBytes) * float64(sender.eviction.weight) / float64(sender.mempoolBytes)
	switch {
	case sender.mempoolBytes <= reserveBytesMax && x.hasReserve(sender):
		x.protected.pushSender(sender, math.Inf(1))
	case protectingWeightMax >= x.peakWeight:
		x.protected.pushSender(sender, protectingWeightMax)
	case sender.mempoolBytes <= smallShareBytes:
		x.unprotected.pushSender(sender, -float64(sender.accountIndex))
	default:
		x.unprotected.pushSender(sender, -float64(sender.accountIndex+len(x.state.accounts)))
	}
}

func (x *evictionIndex) hasReserve(sender *pendingSender) bool {
	return slices.ContainsFunc(x.reserveAccounts, func(group map[int]bool) bool { return group[sender.accountIndex] })
}

// findVictim returns the sender that loses a transaction next, or nil if all are protected.
func (x *evictionIndex) findVictim() *pendingSender {
	for len(x.protected) > 0 && x.protected[0].rank < x.peakWeight {
		x.updateSender(x.protected[0].sender)
	}
	if len(x.unprotected) == 0 {
		return nil
	}
	return x.unprotected[0].sender
}

type rankedSender struct {
	rank   float64
	sender *pendingSender
}

// senderHeap implements heap.Interface, with the lowest rank on top.
type senderHeap []rankedSender

func (h *senderHeap) pushSender(sender *pendingSender, rank float64) {
	sender.eviction.heap, sender.eviction.heapIndex = h, len(*h)
	heap.Push(h, rankedSender{rank, sender})
}

func (h *senderHeap) Len() int { return len(*h) }

func (h *senderHeap) Less(a, b int) bool { return (*h)[a].rank < (*h)[b].rank }

func (h *senderHeap) Swap(a, b int) {
	ranked := *h
	ranked[a], ranked[b] = ranked[b], ranked[a]
	ranked[a].sender.eviction.heapIndex, ranked[b].sender.eviction.heapIndex = a, b
}

func (h *senderHeap) Push(value any) { *h = append(*h, value.(rankedSender)) }

// Pop returns nil, because every caller has the removed element already.
func (h *senderHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

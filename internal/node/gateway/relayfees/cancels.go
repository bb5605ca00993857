package relayfees

import (
	"maps"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// cancelTarget is an order, or a market if id is 0. It includes the lane, because another lane's cancel may wait behind a gap.
type cancelTarget struct {
	payerLane
	market protocol.MarketID
	id     uint64
	// isOvertaking marks the one further cancel that may precede a pending one in its lane, which may wait behind a gap too.
	isOvertaking bool
}

// cancel is one operation of a request. isOpen is set if its target has an open order.
type cancel struct {
	target cancelTarget
	isOpen bool
}

// freeCancels is what unpaid cancels use: one open target each, or else one of the payer's pending orders or of its missingCountMax.
type freeCancels struct {
	// targets has the sequence number of each cancel.
	targets map[cancelTarget]uint64
	// unmatchedCounts has the cancels without a target of their own, by payer.
	unmatchedCounts map[ledger.Address]uint64
}

// pendingCancels sums the freeCancels of all admissions.
type pendingCancels freeCancels

func newPendingCancels() pendingCancels {
	return pendingCancels{map[cancelTarget]uint64{}, map[ledger.Address]uint64{}}
}

// findFreeCancels returns what cancels with sequence would use, and whether that is available. At least one of them must have a target or a pending
// order of its own, so that the unpaid cancels grow with the orders that they close, and not with those that stay open.
func (p pendingCancels) findFreeCancels(cancels []cancel, sequence uint64, pendingOrderCounts map[ledger.Address]uint64) (used freeCancels, isCovered bool) {
	used = freeCancels(newPendingCancels())
	for _, checked := range cancels {
		pendingSequence, isPending := p.targets[checked.target]
		if isPending && sequence < pendingSequence {
			checked.target.isOvertaking = true
			_, isPending = p.targets[checked.target]
		}
		if _, isUsed := used.targets[checked.target]; checked.isOpen && !isPending && !isUsed {
			used.targets[checked.target], isCovered = sequence, true
			continue
		}
		payer := checked.target.payer
		used.unmatchedCounts[payer]++
		unmatchedCount := p.unmatchedCounts[payer] + used.unmatchedCounts[payer]
		if unmatchedCount > pendingOrderCounts[payer]+missingCountMax {
			return freeCancels{}, false
		}
		isCovered = isCovered || unmatchedCount <= pendingOrderCounts[payer]
	}
	return used, isCovered
}

func (p pendingCancels) addCancels(added freeCancels) {
	maps.Copy(p.targets, added.targets)
	for payer, count := range added.unmatchedCounts {
		p.unmatchedCounts[payer] += count
	}
}

func (p pendingCancels) removeCancels(removed freeCancels) {
	for target := range removed.targets {
		delete(p.targets, target)
	}
	for payer, count := range removed.unmatchedCounts {
		subtractCount(p.unmatchedCounts, payer, count)
	}
}

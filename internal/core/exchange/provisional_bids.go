package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// provisionalBidsMax bounds executor.provisionalBids. Each began above 1/newBidDivisor of the limit, so no more could fit.
const provisionalBidsMax = newBidDivisor

// provisionalBid identifies a resting bid that may displace near bids only if its whole amount counts. Its sender could cancel it
// at once, so it counts toward the limit, and displaces, only at the end of its block (journal/displacement.md).
type provisionalBid struct {
	account      book.AccountID
	id, sequence uint64
	// priorHeld is executor.remainingPriorHeld when the bid was placed.
	priorHeld coinAmounts
}

// findProvisionalBid returns book.NoSlot if bid no longer rests.
func (x *executor) findProvisionalBid(bid provisionalBid) book.Slot {
	if slot := x.book.Find(bid.account, bid.id); slot != book.NoSlot && x.book.Get(slot).Sequence == bid.sequence {
		return slot
	}
	return book.NoSlot
}

func (x *executor) isProvisional(order *book.Order) bool {
	return slices.ContainsFunc(x.provisionalBids, func(bid provisionalBid) bool { return bid.sequence == order.Sequence })
}

// sumAdmittedHeld returns the coins in all bids but the provisional ones.
func (x *executor) sumAdmittedHeld() coinAmounts {
	held := x.accounts.sumHeld()
	for _, bid := range x.provisionalBids {
		if slot := x.findProvisionalBid(bid); slot != book.NoSlot {
			coin, amount := x.computeOrderHold(x.book.Get(slot))
			held[coin] -= amount
		}
	}
	return held
}

// tryAdmitProvisionally reports whether bid, for which tryDisplaceBids has failed, would fit if all of its amount counted as
// standing. If so, it records the bid, which the caller must insert. It closes nothing, and charges its visits to failedVisits.
func (x *executor) tryAdmitProvisionally(bid *book.Order, amount uint64) bool {
	if !x.rules.CountsOnlyRemainingBids || amount <= x.computeCountedAmountMax(bid.Market) || x.failedVisits.shared == 0 {
		return false
	}
	isClosed := func(bid provisionalBid) bool { return x.findProvisionalBid(bid) == book.NoSlot }
	if len(x.provisionalBids) == provisionalBidsMax && !slices.ContainsFunc(x.provisionalBids, isClosed) {
		return false
	}
	plan := displacement{executor: x, standingBids: earlierBidsAndWholeNewBid}
	plan.addDisplaceableBids(bid, amount)
	x.failedVisits.spend(min(plan.skippedCount+len(plan.slots)+len(plan.reductions), x.failedVisits.countAvailable()))
	if !plan.isSufficient() {
		return false
	}
	// Only a success may delete closed bids, because a failure can make runAtomically reopen one.
	x.provisionalBids = append(slices.DeleteFunc(x.provisionalBids, isClosed), provisionalBid{bid.Account, bid.ID, bid.Sequence, x.remainingPriorHeld})
	return true
}

// admitProvisionalBids makes room for each provisional bid that still rests, oldest first. A bid is closed instead if it no
// longer fits, or if the next block could close it before any transaction can take it.
//
// It displaces near bids only if its remainder and its priorHeld exceed the limit. The block's other bids do not count, because
// the next block could close them first.
func (x *executor) admitProvisionalBids() {
	for len(x.provisionalBids) > 0 {
		slot := x.findProvisionalBid(x.provisionalBids[0])
		x.remainingPriorHeld = x.provisionalBids[0].priorHeld
		if x.provisionalBids = x.provisionalBids[1:]; slot == book.NoSlot {
			continue
		}
		bid, plan := x.book.Get(slot), displacement{executor: x, standingBids: earlierBidsAndWholeNewBid}
		_, plan.restingAmount = x.computeOrderHold(bid)
		plan.addDisplaceableBids(bid, 0)
		if isDisplacing := len(plan.slots)+len(plan.reductions) > 0; plan.isSufficient() && (!isDisplacing || x.outlastsNextBlockStart(bid)) {
			plan.closeBids()
		} else {
			x.closeOrder(slot, protocol.ReasonDisplaced)
		}
	}
}

// outlastsNextBlockStart reports whether neither the deadline of bid nor its account's switch falls within two block intervals.
func (x *executor) outlastsNextBlockStart(bid *book.Order) bool {
	timeMs := x.timestampMs + 2*x.registry.Profile().IntervalMs()
	return !isReached(bid.ExpiryTimeMs, timeMs) && !x.controls.getPacked(bid.Account).isSwitchDue(x.checkpoint.Height+1, timeMs)
}

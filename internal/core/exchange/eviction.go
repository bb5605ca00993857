package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// RefundDeadlineBlocks is the number of blocks within which an excess over the limit is to be refunded.
	RefundDeadlineBlocks = 40
	refundTransfersMax   = RefundDeadlineBlocks * ledger.TransfersPerBlockMax
)

// evictBids closes bids until the held value is within the limit, and queues their refunds. An
// internal credit would leave the coins in custody.
func (x *executor) evictBids() {
	if x.limit.computeHeldValue(x.accounts) <= x.limit.collateral {
		return
	}
	plan := x.newEvictionPlan()
	bids := plan.chooseBids(x.refundTransfersMax - x.outbox.CountSlotsBeforeNewRefund())
	x.events.Orders = slices.Grow(x.events.Orders, len(bids))
	x.undo.balances = slices.Grow(x.undo.balances, 2*len(bids))
	x.undo.orders.Grow(len(bids))
	refunds := make([]holding, len(plan.holdings))
	for index, bid := range bids {
		x.prefetchRemovalsAfter(index, len(bids), func(ahead int) book.Slot { return bids[ahead].slot })
		refund := &refunds[bid.holdingIndex]
		refund.holdingKey = plan.holdings[bid.holdingIndex].holdingKey
		coin, amount := x.closeOrder(bid.slot, protocol.ReasonEvicted)
		x.accounts.subtractAvailable(refund.account, coin, amount)
		refund.amount += amount
	}
	x.queueLimitRefunds(slices.DeleteFunc(refunds, func(refund holding) bool { return refund.amount == 0 }))
}

func (x *executor) queueLimitRefunds(refunds []holding) {
	const refundsPerTask = 256
	payouts := make([]payout.Payout, len(refunds))
	height := x.checkpoint.Height
	dense.ProcessInParallel(len(refunds), refundsPerTask, func(first, end int) {
		for offset, refund := range refunds[first:end] {
			owner := x.accounts.getOwner(refund.account)
			coin := protocol.AssetID(refund.coin)
			payouts[first+offset] = payout.Payout{
				ID:   protocol.ComputeLimitRefundID(x.chainID, height, owner, coin),
				Kind: protocol.LimitRefund, Owner: owner, To: owner, Asset: coin,
				Amount: refund.amount, CauseHeight: height,
			}
		}
	})
	x.outbox.EnqueueLimitRefunds(payouts)
	x.events.Queued = slices.Grow(x.events.Queued, len(payouts))
	for _, queued := range payouts {
		x.events.Queued = append(x.events.Queued, event.QueuedPayout{Cause: event.NoCause, Payout: queued})
	}
}

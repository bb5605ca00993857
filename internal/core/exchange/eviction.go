package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// evictBids closes bids until the held value is within the limit, and queues their refunds. An
// internal credit would leave the coins in custody.
func (x *executor) evictBids() {
	if x.limit.computeHeldValue(x.accounts) <= x.limit.collateral {
		return
	}
	plan := x.newEvictionPlan()
	transfersMax, slackCount := x.refundTransfersMax-x.outbox.CountSlotsBeforeNewRefund(), 0
	if x.rules.EvictsWithSlack {
		slackCount = x.refundTransfersMax / 2 // Six forks of two blocks can cost 18 of 40 blocks.
	}
	bids := plan.chooseBids(transfersMax, slackCount)
	slots, refunds := make([]book.Slot, len(bids)), plan.holdings
	for index := range refunds {
		refunds[index].amount = 0
	}
	for index, bid := range bids {
		slots[index] = bid.slot
		refunds[bid.holdingIndex].amount += bid.amount
	}
	refunds = slices.DeleteFunc(refunds, func(refund holding) bool { return refund.amount == 0 })
	dense.RunTasks(len(refunds), func() { x.queueLimitRefunds(refunds) }, func() {
		x.closeOrders(slots, protocol.ReasonEvicted)
		var queue dense.PrefetchQueue
		queue.ProcessInStages(0, len(refunds),
			func(index int) { x.accounts.balances.PrefetchHeaders(&queue, int(refunds[index].account), 1) },
			func(index int) { x.accounts.balances.PrefetchValues(&queue, int(refunds[index].account)) },
			func(index int) {
				x.accounts.subtractAvailable(refunds[index].account, protocol.AssetID(refunds[index].coin), refunds[index].amount)
			})
	})
}

func (x *executor) queueLimitRefunds(refunds []holding) {
	const refundsPerTask = 256
	queuedCount := len(x.events.Queued)
	x.events.Queued = dense.Grow(x.events.Queued, len(refunds), 0)[:queuedCount+len(refunds)]
	queued := x.events.Queued[queuedCount:]
	height := x.checkpoint.Height
	dense.ProcessInParallel(len(refunds), refundsPerTask, func(first, end int) {
		var queue dense.PrefetchQueue
		prefetchOwner := func(index int) { x.accounts.balances.PrefetchHeaders(&queue, int(refunds[index].account), 1) }
		queue.ProcessInStages(first, end, prefetchOwner, func(index int) {
			owner, coin := x.accounts.getOwner(refunds[index].account), protocol.AssetID(refunds[index].coin)
			queued[index] = event.QueuedPayout{Cause: event.NoCause, Payout: payout.Payout{
				ID:   protocol.ComputeLimitRefundID(x.chainID, height, owner, coin),
				Kind: protocol.LimitRefund, Owner: owner, To: owner, Asset: coin,
				Amount: refunds[index].amount, CauseHeight: height,
			}}
		})
	})
	sorted := x.outbox.EnqueueLimitRefunds(len(queued), func(index int) *payout.Payout { return &queued[index].Payout })
	dense.ProcessInParallel(len(sorted), refundsPerTask, func(first, end int) {
		for index := first; index < end; index++ {
			queued[index].Payout = sorted[index]
		}
	})
}

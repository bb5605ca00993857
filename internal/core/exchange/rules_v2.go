package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

// executorV2 replays a block of rules version 2, in which budgets bound the removal of orders. Its behaviour
// must never change.
type executorV2 struct {
	*executor
	// work is what remains of the block's budgets.
	work workBudget
	// hasBacklog is false only if no resting order is void.
	hasBacklog bool
}

func (x *executorV2) beginOperation() {
	x.work.renewAllowances()
	x.executor.beginOperation()
}

func (x *executorV2) endTrading() {
	x.removeVoidOrders()
	x.recordCongestion()
}

// findBestBidPrice returns 0 if market has no bid.
func (x *executor) findBestBidPrice(market protocol.MarketID) uint64 {
	return x.book.Get(x.book.FindBest(market, protocol.Buy)).Price
}

// closeVoidOrdersV2 begins the first block after rules version 2. It closes the expired and the cancelled orders that
// version 2 has left void.
func (x *executor) closeVoidOrdersV2() {
	x.closeExpiredOrders(x.checkpoint.Height - 1)
	unbounded := executorV2{executor: x, work: workBudget{cleanup: budget{shared: math.MaxInt}}}
	for account, found := x.controls.findDeferring(); found; account, found = x.controls.findDeferring() {
		unbounded.tryCompleteCancels(account)
	}
	x.restrictions.restrictionsV2 = restrictionsV2{}
}

package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

func (s *summary) isVersion2() bool { return s.registry.Parameters()[protocol.RulesVersion] == 2 }

// executorV2 replays a block of rules version 2, in which budgets bound the removal of orders. Its behaviour
// must never change.
type executorV2 struct {
	executorV3
	// work is what remains of the block's budgets.
	work workBudget
	// hasBacklog is false only if no resting order is void.
	hasBacklog bool
}

func newExecutorV2(x *executor, operationCount int) *executorV2 {
	return &executorV2{executorV3: executorV3{x}, work: x.workLimits.newBudgetV2(operationCount, len(x.markets))}
}

func (x *executorV2) beginOperation() {
	x.work.renewAllowances()
	x.executor.beginOperation()
}

func (x *executorV2) endTrading() {
	x.removeVoidOrders()
	x.recordCongestion()
}

func (x *executorV2) computeEvictionBase(market protocol.MarketID) uint64 {
	return x.findBestBidPrice(market)
}

// findBestBidPrice returns 0 if market has no bid.
func (x *executor) findBestBidPrice(market protocol.MarketID) uint64 {
	return x.book.Get(x.book.FindBest(market, protocol.Buy)).Price
}

// upgradeFromV2 applies the first block after rules version 2, under the bookRules of the new version.
type upgradeFromV2 struct {
	bookRules
	executor *executor
}

// triggerDueSwitches first closes the expired and the cancelled orders that version 2 has left void.
func (u upgradeFromV2) triggerDueSwitches() {
	x := u.executor
	x.closeExpiredOrders(x.checkpoint.Height - 1)
	unbounded := executorV2{executorV3: executorV3{x}, work: workBudget{cleanup: budget{shared: math.MaxInt}}}
	for account, found := x.controls.findDeferring(); found; account, found = x.controls.findDeferring() {
		unbounded.tryCompleteCancels(account)
	}
	x.restrictions.restrictionsV2 = restrictionsV2{}
	u.bookRules.triggerDueSwitches()
}

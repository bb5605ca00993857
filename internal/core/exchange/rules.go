package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// getRules returns the rules under which the state's block was applied.
func (s *summary) getRules() *protocol.Rules { return s.registry.Rules() }

// HasCheckpoints reports protocol.Rules.HasCheckpoints for the state's block.
func (s *summary) HasCheckpoints() bool { return s.getRules().HasCheckpoints }

// resourceBounds bounds one block's work and the growth of the state.
type resourceBounds struct {
	// failedVisits is what remains of workLimits.failedVisitCount.
	failedVisits    budget
	accountCapacity capacity
	payoutCapacity  capacity
	// refundTransfersMax is the number of transfers that fit in the refund deadline.
	refundTransfersMax int
}

// newResourceBounds returns the bounds of a block of operationCount ledger operations.
func (x *executor) newResourceBounds(operationCount int) resourceBounds {
	if !x.rules.BoundsResources {
		const unbounded = math.MaxInt / 2
		size := capacity{freeCount: unbounded, countMax: unbounded}
		return resourceBounds{failedVisits: budget{shared: unbounded}, accountCapacity: size, payoutCapacity: size, refundTransfersMax: unbounded}
	}
	return resourceBounds{
		failedVisits:       x.workLimits.newVisitBudget(operationCount),
		accountCapacity:    newCapacity(x.parameters[protocol.AccountsMax]),
		payoutCapacity:     newPayoutCapacity(x.parameters[protocol.PayoutQueueMax]),
		refundTransfersMax: payout.CountDeadlineSlots(x.registry.Profile()),
	}
}

// matcher lists the steps that remove orders. The executor completes each at once, and executorV2, which
// protocol.Rules.BudgetsRemovals selects, charges them to budgets. Call them through executor.matcher.
type matcher interface {
	triggerDueSwitches()
	beginOperation()
	findReplacedOrder(id uint64) book.Slot
	wouldTrade(taker *book.Order) bool
	simulateMatching(taker *book.Order, visitedCountMax int) (isFilled bool, visitedCount int)
	matchOrder(taker *book.Order) protocol.Reason
	admitOrder(order *book.Order, asset protocol.AssetID, amount uint64) protocol.Reason
	reserveDisplacement(bid *book.Order) bool
	cancelAccountOrders(account book.AccountID, selected protocol.MarketID, reason protocol.Reason) bool
	endTrading()
}

func (x *executor) newMatcher(operationCount int) matcher {
	if x.rules.BudgetsRemovals {
		return &executorV2{executor: x, work: x.workLimits.newBudgetV2(operationCount, len(x.markets))}
	}
	return x
}

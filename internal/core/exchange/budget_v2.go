package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// workLimitsV2 bounds the removals of one block under rules version 2. Each kind has its own budget, so that
// work that is free cannot use up the fills, which cost fees (journal/bounded-work.md).
type workLimitsV2 struct {
	fillCount int
	// closureCount is for cancel-all, the dead-man switch, self-trade prevention and displacement.
	closureCount int
	// displacementCount more closures are reserved for displacement.
	displacementCount int
	// cleanupCount is for expired orders and for orders whose closure was deferred.
	cleanupCount int
}

var blockWorkLimitsV2 = workLimitsV2{fillCount: 131_072, closureCount: 102_400, displacementCount: 32_768, cleanupCount: 102_400}

// congestionBlocks is how long congestedGrowth applies after a block has exhausted a budget of removals.
const congestionBlocks = 100

// congestedGrowth prices the orders that one block adds during congestion. Keeping a budget of removals
// exhausted then takes the funds of 400,000 minimum orders, and raises the minimum only 16-fold.
var congestedGrowth = capacity{freeCount: 25_600, countMax: 25_600 + doublingCount*16_384}

// workBudget holds the budgets of one block. A dry run spends from a copy.
type workBudget struct {
	fills, closures, displacements budget
	// Half of cleanupCount is reserved for takers by market and side, so that void orders obstruct no other
	// book. What they leave returns to cleanup at the end of the block.
	cleanupBySide [protocol.PrimaryMarketsMax][2]budget
	cleanup       budget
	// bulkRemovalCount is the number of removals that closures and cleanup have paid for.
	bulkRemovalCount int
}

func (l *workLimits) newBudgetV2(operationCount, marketCount int) workBudget {
	allowance := l.computeAllowance(operationCount)
	work := workBudget{
		fills:         budget{shared: l.fillCount, allowance: allowance},
		closures:      budget{shared: l.closureCount, allowance: allowance},
		displacements: budget{shared: l.displacementCount},
	}
	share := budget{shared: l.countCleanupsPerSide(marketCount)}
	for market := range marketCount {
		work.cleanupBySide[market] = [2]budget{share, share}
	}
	work.cleanup.shared = max(0, l.cleanupCount-2*marketCount*share.shared)
	return work
}

func (l *workLimits) countCleanupsPerSide(marketCount int) int {
	return max(1, l.cleanupCount/2/(2*marketCount))
}

func (w *workBudget) poolCleanups() {
	for _, sides := range w.cleanupBySide {
		w.cleanup.shared += sides[protocol.Buy].shared + sides[protocol.Sell].shared
	}
}

func (w *workBudget) renewAllowances() {
	w.fills.allowanceUsed = 0
	w.closures.allowanceUsed = 0
}

// reserveRemoval charges the removal of order to source, a budget of x.work, and reports whether it may
// happen. The removal of an order of this block is free, since each such order took an operation.
func (x *executorV2) reserveRemoval(source *budget, order *book.Order) bool {
	if x.isOfThisBlock(order) {
		return true
	}
	if !source.spend(1) {
		return false
	}
	x.work.bulkRemovalCount++
	return true
}

// hasOrderCapacity reports whether the remainder of order is large enough to rest. An ask counts at no
// more than the reference price, since its own price costs nothing.
func (x *executorV2) hasOrderCapacity(order *book.Order) bool {
	basePrice := x.marketRules[order.Market].OrderValueMin
	valueMin := newCapacity(x.parameters[protocol.OrdersMax]).computePrice(x.book.Len(), basePrice)
	if x.checkpoint.Height <= x.restrictions.congestionEndHeight {
		growth := x.book.Len() + x.work.bulkRemovalCount - x.initialOrderCount
		valueMin = max(valueMin, congestedGrowth.computePrice(growth, basePrice))
	}
	if valueMin == 0 {
		return true
	}
	price := order.Price
	if order.Side == protocol.Sell {
		price = min(price, x.registry.Prices()[order.Market])
	}
	return x.markets[order.Market].computeValueFloor(price, order.Remaining) >= valueMin
}

// recordCongestion starts or extends congestion if the block has exhausted a budget of removals.
func (x *executorV2) recordCongestion() {
	if x.work.closures.shared == 0 || x.work.cleanup.shared == 0 {
		x.restrictions.congestionEndHeight = x.checkpoint.Height + congestionBlocks
	}
}

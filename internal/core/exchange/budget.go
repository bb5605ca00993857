package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// workLimits bounds the work of one block that an operation can multiply; the ledger bounds the operations.
// Each kind has its own budget, so that work that is free cannot use up the fills, which cost fees
// (journal/bounded-work.md).
type workLimits struct {
	fillCount int
	// closureCount is for cancel-all, the dead-man switch, self-trade prevention and displacement.
	closureCount int
	// displacementCount more closures are reserved for displacement.
	displacementCount int
	// cleanupCount is for expired orders and for orders whose closure was deferred.
	cleanupCount int
	// switchCount is the number of due dead-man switches that a block triggers before its operations.
	switchCount int
	// failedVisitCount is for the resting orders that failed FOK orders and failed displacements reach, and
	// for those that any displacement skips.
	failedVisitCount int
	// allowanceCount more fills, closures and visits are divided equally among the block's operations, so
	// that an ordinary operation does not depend on what earlier ones left.
	allowanceCount int
}

var blockWorkLimits = workLimits{
	fillCount:         131_072,
	closureCount:      102_400,
	displacementCount: 32_768,
	cleanupCount:      102_400,
	switchCount:       32_768,
	failedVisitCount:  1_048_576,
	allowanceCount:    16_384,
}

// budget counts one kind of work. An operation spends its own allowance first.
type budget struct {
	shared                   int
	allowance, allowanceUsed int
}

func (b *budget) countAvailable() int { return b.shared + b.allowance - b.allowanceUsed }

// spend takes count units and returns true, or takes nothing if fewer are available.
func (b *budget) spend(count int) bool {
	if count > b.countAvailable() {
		return false
	}
	fromAllowance := min(count, b.allowance-b.allowanceUsed)
	b.allowanceUsed += fromAllowance
	b.shared -= count - fromAllowance
	return true
}

// workBudget holds the budgets of one block. A dry run spends from a copy.
type workBudget struct {
	fills, closures, displacements, failedVisits budget
	// Half of cleanupCount is reserved for takers by market and side, so that void orders obstruct no other
	// book. What they leave returns to cleanup at the end of the block.
	cleanupBySide [protocol.MarketsMax][2]budget
	cleanup       budget
	// bulkRemovalCount is the number of removals that closures and cleanup have paid for.
	bulkRemovalCount int
}

func (l *workLimits) newBudget(operationCount, marketCount int) workBudget {
	allowance := max(1, l.allowanceCount/max(1, operationCount))
	work := workBudget{
		fills:         budget{shared: l.fillCount, allowance: allowance},
		closures:      budget{shared: l.closureCount, allowance: allowance},
		displacements: budget{shared: l.displacementCount},
		failedVisits:  budget{shared: l.failedVisitCount, allowance: max(allowance, FillOrKillOrdersMin)},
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
	w.failedVisits.allowanceUsed = 0
}

// reserveRemoval charges the removal of order to source, a budget of x.work, and reports whether it may
// happen. The removal of an order of this block is free, since each such order took an operation.
func (x *executor) reserveRemoval(source *budget, order *book.Order) bool {
	if x.isOfThisBlock(order) {
		return true
	}
	if !source.spend(1) {
		return false
	}
	x.work.bulkRemovalCount++
	return true
}

func (x *executor) isOfThisBlock(order *book.Order) bool {
	return order.Sequence > x.undo.summary.orderCount
}

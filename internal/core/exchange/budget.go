package exchange

import "github.com/kaldera-market/kaldera/internal/core/book"

// The ledger bounds the operations of a block. These constants bound the work that operations can
// multiply. Each kind has its own budget, so that work that is free cannot use up the fills, which
// cost fees (journal/bounded-work.md).
const (
	// FillsPerBlock is the shared budget of fills.
	FillsPerBlock = 131_072
	// ClosuresPerBlock is the shared budget of orders that cancel-all, the dead-man switch, self-trade
	// prevention and displacement close.
	ClosuresPerBlock = 102_400
	// CleanupsPerBlock is the shared budget of expired orders and of orders whose closure was deferred.
	CleanupsPerBlock = 102_400
	// SwitchesPerBlock is the number of due dead-man switches that a block processes unprompted.
	SwitchesPerBlock = 32_768
	// failedVisitsPerBlock is the shared budget of resting orders that failed FOK orders and failed
	// displacements reach.
	failedVisitsPerBlock = 1 << 20
	// allowancePerBlock more of each kind is divided equally among the block's operations, so that an
	// ordinary operation does not depend on what earlier ones left.
	allowancePerBlock = 16_384
)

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
	fills, closures, cleanup, failedVisits budget
	// bulkRemovalCount is the number of removals that closures and cleanup have paid for.
	bulkRemovalCount int
}

func newWorkBudget(operationCount int) workBudget {
	allowance := max(1, allowancePerBlock/max(1, operationCount))
	return workBudget{
		fills:        budget{shared: FillsPerBlock, allowance: allowance},
		closures:     budget{shared: ClosuresPerBlock, allowance: allowance},
		cleanup:      budget{shared: CleanupsPerBlock},
		failedVisits: budget{shared: failedVisitsPerBlock, allowance: max(allowance, FillOrKillOrdersMin)},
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
	if order.Sequence > x.undo.summary.orderCount {
		return true
	}
	if !source.spend(1) {
		return false
	}
	x.work.bulkRemovalCount++
	return true
}

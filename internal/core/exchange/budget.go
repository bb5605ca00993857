package exchange

// workLimits bounds the work of one block that nothing else bounds. The ledger bounds the operations. Fills and
// closures need no limit, because each order is removed once and at most orders_max rest (journal/bounded-book.md).
type workLimits struct {
	// switchCount is the number of due dead-man switches that a block triggers whether or not they cancel an order.
	switchCount int
	// failedVisitCount is for the resting orders that failed FOK orders and failed displacements reach, and
	// for those that any displacement skips.
	failedVisitCount int
	// allowanceCount more visits are divided equally among the block's operations, so that an ordinary
	// operation does not depend on what earlier ones left.
	allowanceCount int
	// trimCount is how far trimOrders lowers the number of orders below that of the parent block.
	trimCount int
	// triggerCount is the number of stops that a block executes.
	triggerCount int
	// concurrentClosureCountMin is the number of orders from which closeOrders uses every core. No result depends on it.
	concurrentClosureCountMin int
	workLimitsV2
}

// TriggersPerBlockMax bounds the stops that one block executes.
const TriggersPerBlockMax = 32_768

var blockWorkLimits = workLimits{
	switchCount:               32_768,
	failedVisitCount:          1_048_576,
	allowanceCount:            16_384,
	trimCount:                 32_768,
	triggerCount:              TriggersPerBlockMax,
	concurrentClosureCountMin: 1_024,
	workLimitsV2:              blockWorkLimitsV2,
}

func (l *workLimits) computeAllowance(operationCount int) int {
	return max(1, l.allowanceCount/max(1, operationCount))
}

func (l *workLimits) newVisitBudget(operationCount int) budget {
	return budget{shared: l.failedVisitCount, allowance: max(l.computeAllowance(operationCount), FillOrKillOrdersMin)}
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

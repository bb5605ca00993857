package scenario

import "github.com/kaldera-market/kaldera/internal/dev/workload"

// addLedgerFailovers destroys four leaders, so at least one of them was itself a replacement.
func addLedgerFailovers(b *builder) {
	const last = 45
	b.base.Genesis.LedgerReplicas = 3
	for _, block := range []int{16, 23, 30, 37} {
		b.addFault(block, workload.OpDestroyLedgerLeader)
	}
	b.addFork(31, 2, "reorder")
	b.expect(metricLateWithdrawalCount, 1, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
	b.expect(metricRotationCount, 1, last, 0)
}

func addSplitForks(b *builder) {
	const first, spacingBlocks, last = 18, 6, 55
	for index, depth := range []int{1, 2, 1, 2, 2, 1} {
		tip := first + index*spacingBlocks
		b.addFork(tip, depth, "split")
		b.expectAtMost(metricWithdrawalLatency, tip-depth-1, tip, depth+1)
	}
	b.expect(metricLateWithdrawalCount, 1, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
	b.expect(metricRotationCount, 1, last, 0)
}

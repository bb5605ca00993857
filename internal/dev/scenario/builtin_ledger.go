package scenario

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
)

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

// newFillerShape has the nodes of one region, which share one replica.
func newFillerShape() workload.Shape {
	shape := newLoadShape(60)
	shape.Nodes, shape.FillerAccounts = 36, 100_000
	return shape
}

// addFiller has five phases of equal length: no filler, random data from one account, the same from many,
// orders from one account, and downloads of the chain that results.
func addFiller(b *builder) {
	const downloadCount, recoveryBlocks = 50, 6
	last := b.shape.CountSetupBlocks() + b.shape.Blocks
	phaseBlocks := max(last/5, 2)
	b.base.Genesis.LedgerLinkMbitPerSecond = map[ledger.Profile]uint32{ledger.ProfileStandard: 100, ledger.ProfileFast: 1_000}[b.base.Genesis.Profile]
	for index, control := range []workload.Control{{Count: 1}, {Count: b.shape.FillerAccounts}, {Count: 1, Mode: "orders"}} {
		first := (1 + index) * phaseBlocks
		b.addControl(first, workload.OpFiller, control)
		// An order is less than half as large as it counts toward the cap.
		b.expectAtLeast(metricBlockBytes, first+1, first+phaseBlocks, phaseBlocks*b.base.Genesis.Profile.BlockBytesMax()/3)
	}
	b.addControl(4*phaseBlocks, workload.OpFiller, workload.Control{})
	b.addControl(4*phaseBlocks, workload.OpDownload, workload.Control{Count: downloadCount})
	b.expectAtMost(metricWithdrawalLatency, 1, last, 2)
	// The mempool still holds four blocks of filler when the filler ends.
	b.expect(metricLateWithdrawalCount, min(4*phaseBlocks+recoveryBlocks, last), last, 0)
	b.expect(metricRotationCount, 1, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
}

package scenario

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// onsetBlock is the first block of a scenario's fault. The blocks before it show that payouts are on time.
	onsetBlock = 12
	// suspendableDivisor is the inverse of the share of equal nodes that can be suspended at once.
	suspendableDivisor = 10
)

// selectLargestSlowGroup returns the most nodes whose lag a suspension can absorb: 36 of 100, or 8 of 25.
func (b *builder) selectLargestSlowGroup() []int {
	suspendedCount := b.shape.Nodes / suspendableDivisor
	return b.nodes[:suspendedCount+countSpareNodes(b.shape.Nodes-suspendedCount)]
}

// expectLatency bounds the withdrawals from onsetBlock to last by latencyMax, and by 1 before onsetBlock
// and from the block recovered on.
func (b *builder) expectLatency(latencyMax, recovered, last int) {
	b.expect(metricLateWithdrawalCount, 1, onsetBlock-1, 0)
	b.expectAtMost(metricWithdrawalLatency, onsetBlock, last, latencyMax)
	b.expect(metricLateWithdrawalCount, recovered, last, 0)
}

// newSlowdown returns a scenario in which the blocking group needs delayMs for each block, for good.
func newSlowdown(delayMs uint64, latencyMax int) func(*builder) {
	return func(b *builder) {
		recovered := onsetBlock + latencyMax + 3
		b.addSlowNodes(onsetBlock, b.selectBlockingGroup(), delayMs)
		b.expectLatency(latencyMax, recovered, recovered+20)
		b.expectAtLeast(metricRotationCount, onsetBlock, recovered, 1)
	}
}

// addSlowdownAtLimit fills the limit with bids, so that any loss of collateral would evict one.
func addSlowdownAtLimit(b *builder) {
	const last, bidPrice, coinsPerKAL = 50, 2 * unit, 4
	collateral := uint64(b.base.Genesis.Bonds[0]) * uint64(b.shape.Nodes/2)
	bidValue := collateral * coinsPerKAL / largeTraderCount
	for trader := range largeTraderCount {
		b.addTransfer(1, workload.OpDeposit, trader, bidValue+last*unit)
		b.addOrder(1, trader, marketORECoin, protocol.Buy, bidPrice, bidValue*unit/bidPrice)
		for block := 2; block <= last; block++ {
			b.addTransfer(block, workload.OpWithdraw, trader, unit)
		}
	}
	b.addSlowNodes(onsetBlock, b.selectLargestSlowGroup(), slowDelayMs)
	b.expectLatency(4, onsetBlock+8, last)
	b.expect(metricEvictedOrderCount, 1, last, 0)
}

func addRestartWhileSlow(b *builder) {
	b.addSlowNodes(onsetBlock, b.selectBlockingGroup(), slowDelayMs)
	b.addFault(onsetBlock, workload.OpRestart, b.selectBlockingGroup()...)
	b.expectLatency(10, onsetBlock+15, 60)
}

// addLeavesWhileSlow has healthy nodes ask to leave. If all left, the threshold would need slow ones.
// All must have departed soon after the slow ones recover.
func addLeavesWhileSlow(b *builder) {
	const leave, recovery, last = onsetBlock + 3, 71, 100
	b.base.Genesis.Parameters = map[string]uint64{protocol.SignersMin.String(): 1}
	b.addSlowNodes(onsetBlock, b.selectGroup(0), slowDelayMs)
	// The first leaves come before any heartbeat shows the lag, and the others after.
	for index, node := range b.selectGroup(1) {
		b.addLeave(leave+index%2*25, node)
	}
	b.addSlowNodes(recovery, b.selectGroup(0), 0)
	b.expectAt(metricSignerCount, last, b.shape.Nodes-len(b.selectGroup(1)))
	b.expect(metricLateWithdrawalCount, 1, last, 0)
}

// addStormWithSlowdown makes the blocking group slow in the block of the price drop.
func addStormWithSlowdown(b *builder) {
	s := b.addStormBook(selectDistinctOwner)
	b.addSlowNodes(s.readyBlock, b.selectBlockingGroup(), slowDelayMs)
	b.addPriceDrop(s, 2)
}

// addStormAfterSuspension makes the blocking group slow on an idle exchange, long before the price drop.
func addStormAfterSuspension(b *builder) {
	s := b.addStormBook(selectDistinctOwner)
	s.readyBlock = max(s.readyBlock, 60)
	b.addSlowNodes(2, b.selectBlockingGroup(), slowDelayMs)
	b.expectAtLeast(metricRotationCount, 1, s.readyBlock-1, 1)
	b.addPriceDrop(s, 0)
}

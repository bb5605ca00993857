package scenario

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// slowDelayMs is 1.5 block intervals.
	slowDelayMs = 4_500
	// lagRecoveryBlocks is how long a blocking group of slow nodes may delay payouts.
	lagRecoveryBlocks = 100
	// lagRoundBlocks covers the slow blocks of one group, its catching up and its return to the set.
	lagRoundBlocks = 85
)

func (b *builder) addSlowNodes(block int, nodes []int, delayMs uint64) {
	b.addControl(block, workload.OpSlow, workload.Control{Nodes: nodes, DelayMs: delayMs})
}

// addLagRound slows one group for 30 blocks. The state machine suspends some of it to restore a
// margin, so the round ends only when they have returned and the next one meets the full set again.
func (b *builder) addLagRound(round int) {
	// The default cooldown would only add idle blocks between the rounds.
	b.base.Genesis.Parameters = map[string]uint64{protocol.CooldownBlocks.String(): 30}
	first, group := round*lagRoundBlocks+2, b.selectGroup(round+1)
	b.addSlowNodes(first, group, slowDelayMs)
	b.addSlowNodes(first+30, group, 0)
	b.expectAt(metricCurrentNodeCount, first+29, b.shape.Nodes-len(group))
	b.expect(metricLateWithdrawalCount, first, (round+1)*lagRoundBlocks, 0)
	b.expectAt(metricSignerCount, (round+1)*lagRoundBlocks, b.shape.Nodes)
	b.expectAt(metricSuspendedCount, (round+1)*lagRoundBlocks, 0)
}

func addLaggingNodes(b *builder) {
	b.addLagRound(0)
	const first, recovered = lagRoundBlocks + 1, lagRoundBlocks + 1 + lagRecoveryBlocks
	group := b.selectBlockingGroup()
	b.addSlowNodes(first, group, slowDelayMs)
	// The slow nodes sign two blocks in every three intervals, so no two consecutive blocks pay nothing.
	b.expectAtMost(metricStallBlocks, first, recovered, 1)
	b.expect(metricLateWithdrawalCount, recovered, recovered+14, 0)
	b.expectAt(metricCurrentNodeCount, recovered+14, b.shape.Nodes-len(group))
}

func addLaggingGroups(b *builder) {
	for round := range 4 {
		b.addLagRound(round)
	}
}

func addQuorumLoss(b *builder) {
	const first, last, end = 10, 1_010, 1_100
	b.addFault(first, workload.OpKill, b.selectBlockingGroup()...)
	b.addFault(last+1, workload.OpRestart, b.selectBlockingGroup()...)
	b.expect(metricPayoutCount, first+1, last, 0)
	b.expectAtMost(metricResumeBlocks, first, end, 2)
	b.expect(metricUnfilledBlockCount, first+1, end, 0)
	b.expect(metricLateWithdrawalCount, end-40, end, 0)
	// Dead nodes cannot be told from slow ones, so a few are suspended once and return. None loses its seat.
	b.expectAtMost(metricRotationCount, 1, end, 2)
	b.expectAt(metricSignerCount, last+5, b.shape.Nodes)
	b.expectAt(metricSignerCount, end, b.shape.Nodes)
	b.expectAt(metricSuspendedCount, end, 0)
	b.expect(metricEvictedOrderCount, 1, end, 0)
	b.expectAt(metricCurrentNodeCount, end, b.shape.Nodes)
}

package scenario

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

// addPeerPartitions splits the peers 36 to 64, then into three sides, and then cuts every link.
func addPeerPartitions(b *builder) {
	const phaseBlocks, healed = 12, onsetBlock + 3*12
	for phase, sideSize := range []int{b.shape.Nodes * 64 / 100, (b.shape.Nodes + 2) / 3, 1} {
		sides := slices.Collect(slices.Chunk(b.nodes, sideSize))
		b.addControl(onsetBlock+phase*phaseBlocks, workload.OpPartition, workload.Control{Sides: sides})
	}
	b.addFault(healed, workload.OpHeal)
	b.expectLatency(2, healed+12, healed+20)
}

// addJoinerWithoutPeers admits a node that reaches only the ledger, and then kills every node that the
// threshold of the larger set can spare.
func addJoinerWithoutPeers(b *builder) {
	const join, failure, last = 3, 20, 45
	b.addBond(join, b.shape.Nodes, b.base.Genesis.Bonds[0]+1)
	b.addControl(join, workload.OpPartition, workload.Control{Sides: [][]int{b.nodes, {b.shape.Nodes}}})
	b.addLeave(join, b.selectLastNode())
	b.expectAtLeast(metricRotationCount, join, failure-1, 1)
	b.expectAt(metricSignerCount, failure-1, b.shape.Nodes)
	b.addFault(failure, workload.OpKill, b.selectGroup(0)...)
	b.expectAtMost(metricWithdrawalLatency, 1, last, 2)
}

// addLedgerDisconnection leaves 35 of 100 nodes only their peers as a way to the ledger.
func addLedgerDisconnection(b *builder) {
	const last = 60
	cutCount := max(b.shape.Nodes*35/100, b.spareCount+1)
	b.addFault(onsetBlock, workload.OpDisconnectLedger, b.nodes[:cutCount]...)
	b.expectLatency(2, onsetBlock+2, last)
	b.expect(metricRotationCount, 1, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
}

// addWithheldSignatures has the blocking group send heartbeats but no signatures.
func addWithheldSignatures(b *builder) {
	const resumed, last = onsetBlock + 10, 50
	group := b.selectBlockingGroup()
	b.addControl(onsetBlock, workload.OpMisbehave, workload.Control{Nodes: group, Mode: modeSilent})
	b.expectAt(metricWithholdingSigners, onsetBlock-1, 0)
	b.expectAt(metricWithholdingSigners, onsetBlock+3, len(group))
	b.addFault(resumed, workload.OpMisbehave, group...)
	b.expect(metricLateWithdrawalCount, resumed+8, last, 0)
	b.expectAt(metricWithholdingSigners, last, 0)
}

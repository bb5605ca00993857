package scenario

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

// recoverySnapshotBlocks makes nodes write several snapshots during a short scenario.
const recoverySnapshotBlocks = 20

func addCrashRecovery(b *builder) {
	b.base.Genesis.SnapshotIntervalBlocks = recoverySnapshotBlocks
	b.addFault(24, workload.OpBackUp, b.selectGroup(0)...)
	b.addThresholdOutages()

	// From here on at most one group is down at a time, so no withdrawal may be late.
	const first, last = 75, 190
	b.addFault(first, workload.OpPause, b.selectGroup(1)...)
	b.addFault(80, workload.OpResume, b.selectGroup(1)...)
	b.addPartition(85, 90, b.spareCount)
	b.addFork(88, 2, "reorder")
	for group, damage := range []workload.Op{workload.OpRestore, workload.OpWipe, workload.OpCorrupt} {
		b.addDamagedRestart(97+16*group, damage, b.selectGroup(group))
	}
	// Every disk is full across two snapshot heights, and one group restarts on its full disk.
	b.addFault(150, workload.OpFillDisk, b.nodes...)
	b.addFault(165, workload.OpRestart, b.selectGroup(0)...)
	b.expectAt(metricCurrentNodeCount, 183, b.shape.Nodes)
	b.expectAt(metricFailedSaveNodes, 183, b.shape.Nodes)
	b.addFault(184, workload.OpFreeDisk, b.nodes...)
	b.expect(metricLateWithdrawalCount, first, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
	b.expectAt(metricSignerCount, last, b.shape.Nodes)
	b.expectAt(metricSuspendedCount, last, 0)
}

// addThresholdOutages adds three faults that stop payouts, each followed by a full recovery.
func (b *builder) addThresholdOutages() {
	b.addFault(25, workload.OpKill, b.nodes...)
	b.addControl(25, workload.OpRestartLedger, workload.Control{DelayMs: 3_000})
	b.addFork(26, 2, "drop")
	b.addFault(28, workload.OpRestart, b.nodes...)
	b.expectRecovery(36, 39)
	b.addControl(41, workload.OpRestartLedger, workload.Control{DelayMs: 6_000})
	b.expectRecovery(44, 47)
	b.addFault(48, workload.OpPause, b.nodes[:b.shape.Nodes/2]...)
	b.addFault(53, workload.OpResume, b.nodes[:b.shape.Nodes/2]...)
	b.expectRecovery(57, 60)
	b.addPartition(61, 66, b.shape.Nodes/2)
	b.expectRecovery(71, 74)
}

func (b *builder) expectRecovery(first, last int) {
	b.expect(metricLateWithdrawalCount, first, last, 0)
	b.expectAt(metricCurrentNodeCount, last, b.shape.Nodes)
}

func (b *builder) addPartition(first, last, sideSize int) {
	b.addControl(first, workload.OpPartition, workload.Control{Sides: [][]int{b.nodes[:sideSize], b.nodes[sideSize:]}})
	b.addFault(last, workload.OpHeal)
}

// addDamagedRestart restarts nodes after damage to their data. They replay slowly at first, so that
// the scenario can observe them while they are behind.
func (b *builder) addDamagedRestart(block int, damage workload.Op, nodes []int) {
	b.addFault(block, damage, nodes...)
	b.addSlowNodes(block, nodes, slowDelayMs)
	b.addFault(block+1, workload.OpRestart, nodes...)
	b.expectAt(metricSyncingNodeCount, block+3, len(nodes))
	b.addSlowNodes(block+4, nodes, 0)
	b.expectAt(metricCurrentNodeCount, block+14, b.shape.Nodes)
}

func addFaultySigners(b *builder) {
	const phaseBlocks, mixed, honest, theft = 20, 85, 105, 115
	b.base.Genesis.SnapshotIntervalBlocks = recoverySnapshotBlocks
	group := b.selectGroup(0)
	modes := []string{modeWrongSignatures, modeSilent, modeBadSnapshots, modeWrongHashes}
	for phase, mode := range modes {
		b.addControl(5+phase*phaseBlocks, workload.OpMisbehave, workload.Control{Nodes: group, Mode: mode})
	}
	b.expectAtLeast(metricInvalidSignatureNodes, 1, phaseBlocks, 1)
	b.expectAtLeast(metricHashMismatchNodes, 1, mixed-1, b.shape.Nodes-len(group))

	// Another group needs snapshots while the first serves bad ones. It is too slow to catch up by replay.
	const wipe, recovered = 7 + 2*phaseBlocks, 3*phaseBlocks + 3
	victims := b.selectGroup(1)
	// Equal offers are tried in their order of arrival, so a failed fetch is certain only while every source is bad.
	others := slices.DeleteFunc(slices.Clone(b.nodes), func(node int) bool { return slices.Contains(group, node) || slices.Contains(victims, node) })
	b.addControl(wipe-1, workload.OpMisbehave, workload.Control{Nodes: others, Mode: modeBadSnapshots})
	b.addFault(wipe+3, workload.OpMisbehave, others...)
	b.addFault(wipe, workload.OpWipe, victims...)
	b.addSlowNodes(wipe, victims, slowDelayMs)
	b.addFault(wipe+1, workload.OpRestart, victims...)
	b.addSlowNodes(wipe+8, victims, 0)
	b.expectAtLeast(metricFailedFetchNodes, 1, recovered, 1)
	b.expectAt(metricFetchedSnapshotNodes, recovered, len(victims))
	b.expectAt(metricCurrentNodeCount, recovered, b.shape.Nodes)

	for index, node := range group {
		b.addControl(mixed, workload.OpMisbehave, workload.Control{Nodes: []int{node}, Mode: modes[index%len(modes)]})
	}
	b.addFault(honest, workload.OpMisbehave, group...)
	b.expect(metricLateWithdrawalCount, 1, theft-1, 0)
	b.expectAt(metricCurrentNodeCount, theft-1, b.shape.Nodes)

	// The colluders' processes are honest too, so every node must halt.
	b.addLine(theft, workload.Line{
		Op: workload.OpSteal, Asset: assetCoin, Amount: 100_000 * unit,
		Control: &workload.Control{Nodes: b.nodes[b.spareCount:]},
	})
	b.expectAt(metricHaltedNodeCount, theft+12, b.shape.Nodes)
}

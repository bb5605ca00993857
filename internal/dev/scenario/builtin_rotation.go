package scenario

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// inFlightCount withdrawals are sealed before a rotation, and followingCount after it.
	inFlightCount  = 2_000
	followingCount = 1_000
)

func (b *builder) addLeave(block, node int) {
	b.addLine(block, workload.Line{Op: workload.OpUnbond, Node: node})
}

// addLeaveAndKill also lowers signers_min if the set has exactly that size, because it would keep the leaver.
func (b *builder) addLeaveAndKill(block, node int) {
	if nodeCount := uint64(b.shape.Nodes); nodeCount == protocol.NewDefaultParameters()[protocol.SignersMin] {
		b.base.Genesis.Parameters = map[string]uint64{protocol.SignersMin.String(): nodeCount - 1}
	}
	b.addLeave(block, node)
	b.addFault(block, workload.OpKill, node)
}

func (b *builder) addBond(block, node int, amount workload.Amount) {
	b.addLine(block, workload.Line{Op: workload.OpBond, Node: node, Amount: uint64(amount)})
}

func (b *builder) addReplay(block, refusedCountMin int) {
	b.addFault(block, workload.OpReplayCustody)
	b.expectAtLeast(metricRefusedReplayCount, block, block, refusedCountMin)
}

// addRotationInFlight has the ledger hold custody's transactions until inFlightCount transfers are
// signed and a signer has left and died. One group is paused while they are signed, so the leaver's
// signature is in all of them.
func (b *builder) addRotationInFlight() (leaveBlock, releaseBlock int) {
	for trader := range b.shape.Traders {
		b.addTransfer(countBlocks(trader+1), workload.OpDeposit, trader, 1_000*unit)
	}
	request := countBlocks(b.shape.Traders) + 2
	signed := request + countBlocks(inFlightCount) + 1
	leaveBlock, releaseBlock = signed+4, signed+8

	b.addFault(request, workload.OpHoldCustody)
	b.addFault(request, workload.OpPause, b.selectGroup(0)...)
	for index := range inFlightCount + followingCount {
		b.addTransfer(request, workload.OpWithdraw, index%b.shape.Traders, unit+b.random.Uint64N(50*unit))
	}
	b.expectAt(metricSignedTransferCount, signed, inFlightCount)
	b.addFault(signed+1, workload.OpResume, b.selectGroup(0)...)
	b.addLeaveAndKill(leaveBlock, b.selectLastNode())
	b.addFault(releaseBlock, workload.OpReleaseCustody)
	b.expectAt(metricWithdrawalCount, request, inFlightCount+followingCount)
	return leaveBlock, releaseBlock
}

func (b *builder) expectCompletedRotation(block int) {
	b.expect(metricRotationCount, 1, block, 1)
	b.expectAt(metricSignerCount, block, b.shape.Nodes-1)
	b.addReplay(block, countBlocks(inFlightCount+followingCount)+1)
}

func addSignerRotation(b *builder) {
	_, release := b.addRotationInFlight()
	lastInFlight := release + countBlocks(inFlightCount) - 1
	// The later blocks are sealed behind full ones and leave the most slots for deposits, so a remainder takes one more.
	const reservedSlots = 100
	last := lastInFlight + countBlocks(followingCount) + 1
	b.expect(metricPayoutCount, release, lastInFlight, inFlightCount)
	b.expect(metricPayoutCount, last, last, reservedSlots*countBlocks(followingCount))
	b.expect(metricPayoutCount, release, last, inFlightCount+followingCount)
	b.expect(metricDeadSignerTransfers, release, last, inFlightCount)
	b.expect(metricUnusedSlots, release, lastInFlight, 0)
	b.expectCompletedRotation(last + 2)
}

// addForkedRotation replaces the block that seals the rotation, and then those around its execution.
func addForkedRotation(b *builder) {
	leave, release := b.addRotationInFlight()
	rotation := release + countBlocks(inFlightCount) - 1
	b.addFork(leave+2, 2, "reorder")
	b.addFork(rotation+1, 2, "reorder")
	b.addFork(rotation+2, 2, "drop")
	b.addFork(rotation+4, 1, "drop")
	b.addFork(rotation+6, 2, "drop")
	b.expectCompletedRotation(rotation + 14)
}

// addConsecutiveRotations has five nodes leave and five join, one of each in every block.
func addConsecutiveRotations(b *builder) {
	const first, last = 5, 50
	changeCount := min(5, b.spareCount)
	for index := range changeCount {
		b.addLeave(first+index, b.nodes[index])
		b.addBond(first+index, b.shape.Nodes+index, b.base.Genesis.Bonds[0])
	}
	// The changes span changeCount+1 blocks, and a rotation takes one block to become due and one to be confirmed.
	b.expectAtLeast(metricRotationCount, first, last, (changeCount+2)/2)
	b.expect(metricLateWithdrawalCount, 1, last, 0)
	b.expectAt(metricSignerCount, last, b.shape.Nodes)
	b.addReplay(last, last/2)
}

// addResize asks more nodes to leave than the minimum set size allows, and then bonds them all again.
func addResize(b *builder) {
	const shrink, grow, last, rampBlocks = 5, 36, 80, 20
	signersMin := max(b.shape.Nodes/4, faultNodesMin-1)
	b.base.Genesis.Parameters = map[string]uint64{protocol.SignersMin.String(): uint64(signersMin)}
	leavers := b.nodes[signersMin-2:]
	for index, node := range leavers {
		offset := index * rampBlocks / len(leavers)
		b.addLeave(shrink+offset, node)
		b.addBond(grow+offset, node, 1)
	}
	b.expectAt(metricSignerCount, grow-1, signersMin)
	b.expectAt(metricSignerCount, last, b.shape.Nodes)
	b.expect(metricUnusedSlots, 1, last, 0)
	b.addReplay(last, last/2)
}

// addLostKey ends by killing a group, after which no payout can happen without the new key.
func addLostKey(b *builder) {
	const loss, replacement, proof, last = 5, 10, 35, 50
	node := b.selectLastNode()
	b.addFault(loss, workload.OpWipe, node)
	b.addLine(replacement, workload.Line{Op: workload.OpReplaceKey, Node: node})
	b.expect(metricRotationCount, replacement, proof, 1)
	b.expectAt(metricSignerCount, proof, b.shape.Nodes)
	b.addFault(proof, workload.OpKill, b.selectGroup(0)...)
	b.expect(metricLateWithdrawalCount, 1, last, 0)
	b.addReplay(last, last/2)
}

// addLossOfAllKeys stops the threshold's signing, so that batches and a leaver's rotation are outstanding at the loss.
func addLossOfAllKeys(b *builder) {
	request := countBlocks(b.shape.Traders) + 2
	loss, last := request+6, request+30
	for trader := range b.shape.Traders {
		b.addTransfer(countBlocks(trader+1), workload.OpDeposit, trader, 1_000*unit)
		b.addTransfer(request+trader%(loss+1-request), workload.OpWithdraw, trader, unit+b.random.Uint64N(50*unit))
	}
	b.base.Genesis.Parameters = map[string]uint64{protocol.SignersMin.String(): uint64(b.shape.Nodes - 1)}
	b.addFault(request, workload.OpHoldCustody)
	b.addLeave(request, b.selectLastNode())
	b.addFault(loss, workload.OpLoseKey, b.nodes...)
	// The restart empties the mempool, so no signature of a lost key remains.
	b.addControl(loss, workload.OpRestartLedger, workload.Control{})
	b.addFault(loss+1, workload.OpReleaseCustody)
	b.expect(metricPayoutCount, 1, loss, 0)
	b.expect(metricPayoutCount, loss+1, last, b.shape.Traders)
	b.expectAt(metricSignerCount, last, b.shape.Nodes-1)

	b.addTransfer(last, workload.OpWithdraw, 0, unit)
	b.expect(metricLateWithdrawalCount, last, last, 0)
}

// addLeavesAfterFailure kills every node that the threshold can spare, and has running nodes ask to
// leave before the heartbeats show the failure. If all of them left, no threshold would remain. So the last of them
// must depart only once the dead nodes have returned.
func addLeavesAfterFailure(b *builder) {
	const failure, leave, restart, last = 15, 18, 60, 90
	leaverCount := min(4, b.shape.Nodes-b.spareCount-1)
	b.base.Genesis.Parameters = map[string]uint64{protocol.SignersMin.String(): 1}
	b.addFault(failure, workload.OpKill, b.selectGroup(0)...)
	for _, node := range b.nodes[b.shape.Nodes-leaverCount:] {
		b.addLeave(leave, node)
	}
	b.expectAtLeast(metricSignerCount, restart, restart, b.shape.Nodes-leaverCount+1)
	b.addFault(restart+1, workload.OpRestart, b.selectGroup(0)...)
	b.expectAt(metricSignerCount, last, b.shape.Nodes-leaverCount)
	b.expect(metricLateWithdrawalCount, 1, last, 0)
}

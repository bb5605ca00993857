package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *network) reportLag(node *testNode, lagBlocks uint64) {
	node.lagBlocks = lagBlocks
	n.sendHeartbeat(node)
}

func TestHealthAndAbsenceFollowTheHeartbeats(t *testing.T) {
	n := newUnitNetwork(t, 10)
	node := n.nodes[0]
	node.isDown = true
	expectHealth := func(health Health, absentBlocks uint64) {
		t.Helper()
		require.Equal(t, health, n.GetHealth(n.getOperator(node)))
		require.Equal(t, absentBlocks, n.CountAbsentBlocks(n.getOperator(node)))
	}
	n.advanceBlocks(10)
	n.reportLag(node, 3)
	n.advanceBlocks(25)
	expectHealth(Healthy, 0)
	n.advanceBlocks(1)
	expectHealth(Silent, 26)
	n.reportLag(node, 4)
	n.advanceBlocks(2)
	n.reportLag(node, 4)
	expectHealth(Lagging, 2)
	node.hasWrongHash = true
	n.reportLag(node, 0)
	n.restoreSnapshot()
	expectHealth(Diverged, 3)
	liveWeight, healthyWeight := n.SumWeights(n.Active())
	require.Equal(t, []uint64{10, 9}, []uint64{liveWeight, healthyWeight})
}

// With 5 of 20 nodes unhealthy, the others have exactly the threshold and lack the margin.
func TestSilenceSuspendsAfterSilenceBlocksAndTwoLiveWindows(t *testing.T) {
	for silenceBlocks, toleratedBlocks := range map[uint64]int{60: 60, 10: 50} {
		n := newNetworkWith(t, repeatBond(20, 1), parameterValues{protocol.BondMin: 1, protocol.SilenceBlocks: silenceBlocks})
		setDown(n.nodes[:5], true)
		n.advanceBlocks(toleratedBlocks)
		n.expectSignerCount(20)
		n.advanceBlocks(1)
		n.expectSignerCount(19)
	}
}

func TestLagSuspendsTheSlowestAfterHalfAnInterval(t *testing.T) {
	n := newUnitNetwork(t, 20)
	n.advanceBlocks(20)
	setDown(n.nodes[:5], true)
	n.holdsRotation = true
	for range 6 {
		n.expectSignerCount(20)
		for index, node := range n.nodes[:5] {
			n.reportLag(node, uint64(4+index))
		}
		n.advanceBlocks(1)
	}
	n.expectStatus(n.nodes[4], StatusSuspended)
	require.Equal(t, 1, n.Pending().Version)
}

func TestThresholdOfPostsEndsAShortfall(t *testing.T) {
	n := newUnitNetwork(t, 10)
	n.postSignatures(n.nodes[:8], n.sealUnpaidBatch(1))
	n.postSignatures(n.nodes[:4], n.sealUnpaidBatch(1))
	n.advanceBlocks(2)
	n.RecordSettlement(n.unpaid[:1], n.unpaid[1:])
	n.unpaid = n.unpaid[1:]
	n.postSignatures(n.nodes[4:7], n.unpaid[0])
	for _, expected := range []int{10, 9} {
		n.advanceBlocks(1)
		n.expectSignerCount(expected)
	}
}

func TestPostCountsOnlyOnceAndForABatchOfTheSendersSet(t *testing.T) {
	n := newUnitNetwork(t, 10)
	n.mustApply(n.nodes[0].owner, protocol.Unbond{})
	n.postSignatures(n.nodes[:2], new(payout.Batch)) // Nothing is outstanding yet.
	first := n.sealUnpaidBatch(1)
	n.advanceBlocks(1)
	unsealed := &payout.Batch{Transaction: ledger.Transaction{Sequence: 2}}
	for _, batch := range []*payout.Batch{first, first, n.sealUnpaidBatch(1), unsealed} {
		n.postSignatures(n.nodes[:2], batch)
	}
	require.Equal(t, []int{1, 2}, []int{len(n.getOperator(n.nodes[0]).posts), len(n.getOperator(n.nodes[1]).posts)})
	require.Equal(t, false, n.HasPosted(ledger.Address{}))

	n.mustApply(n.nodes[2].key.Address(), newPost(first, ledger.Signature{1}))
	n.advanceBlocks(1)
	require.Equal(t, invalid, n.getOperator(n.nodes[2]).posts[0].validity) // No later block verifies it again.
}

func TestBlockWithoutRoomRestartsTheCountOfMisses(t *testing.T) {
	n := newUnitNetwork(t, 3)
	n.sealUnpaidBatch(500)
	n.sealUnpaidBatch(1)
	n.RecordSettlement(n.unpaid[:1], n.unpaid[1:])
	n.unpaid = n.unpaid[1:]
	n.advanceBlocks(1)
	require.Equal(t, 1, n.CountMissedBlocks())
}

func TestCooldownIsCappedAndResetsAfterADay(t *testing.T) {
	n := newUnitNetwork(t, 1)
	for _, step := range []struct{ gapBlocks, factor uint64 }{
		{0, 1}, {0, 2}, {0, 4}, {0, 8}, {0, 16}, {0, 32}, {0, 64}, {0, 128}, {28_800, 128}, {28_801, 1},
	} {
		n.height = n.getOperator(n.nodes[0]).CooldownEndHeight + step.gapBlocks
		n.startCooldown(n.getOperator(n.nodes[0]))
		require.Equal(t, n.height+200*step.factor, n.getOperator(n.nodes[0]).CooldownEndHeight)
	}
}

func TestSuspendedSignerReturnsOnlyWhenItIsAsFastAsTheThreshold(t *testing.T) {
	n := newUnitNetwork(t, 10)
	n.missTwoBlocks(n.nodes[3:])
	n.executeBatches()
	n.nodes[0].lagBlocks = 1
	n.advanceBlocks(250)
	n.expectSignerCount(9)
	n.nodes[0].lagBlocks = 0
	n.holdsRotation = true
	n.advanceBlocks(12)
	n.expectSignerCount(10)
	n.expectStatus(n.nodes[0], StatusSuspended)
}

func TestSuspendedLeaverIsNotSuspendedInTheNextSet(t *testing.T) {
	n := newUnitNetwork(t, 10)
	n.missTwoBlocks(n.nodes[3:])
	n.executeBatches()
	n.mustApply(n.nodes[0].owner, protocol.Unbond{})
	n.advanceBlocks(2)
	n.expectStatus(n.nodes[0], StatusUnbonding)
}

// The joiner cannot sign the old set's batch, so its heartbeats count in place of a post.
func TestHealthyJoinerMakesASuspensionUnnecessary(t *testing.T) {
	n := newUnitNetwork(t, 20)
	n.holdsRotation = true
	n.addCandidate(1, 20)
	n.advanceBlocks(12)
	n.missTwoBlocks(n.nodes[6:20])
	n.expectSignerCount(21)
}

func TestLatePosterIsNotSuspended(t *testing.T) {
	n := newUnitNetwork(t, 100)
	batch := n.sealUnpaidBatch(1)
	n.postSignatures(n.nodes[36:], batch)
	n.advanceBlocks(1)
	n.postSignatures(n.nodes[:1], batch)
	n.advanceBlocks(1)
	require.Equal(t, listOwners(n.nodes[1:11]), n.Sealing().Suspended)
}

func TestCooldownEndsEarlyOnlyForAHealthySignerWhoseShareOfTheBudgetIsNeeded(t *testing.T) {
	for posterCount, isNeeded := range map[int]bool{64: false, 63: true} {
		n := newNetwork(t, 100)
		n.missTwoBlocks(n.nodes[30:])
		n.executeBatches()
		n.nodes[0].isDown = true
		n.advanceBlocks(30)
		n.missTwoBlocks(append(n.nodes[1:2:2], n.nodes[100-posterCount:]...))
		require.Equal(t, []bool{false, isNeeded}, []bool{n.Pending().HasMember(n.nodes[0].owner), n.Pending().HasMember(n.nodes[1].owner)})
	}
}

func TestOutstandingSuspensionIsNotReversed(t *testing.T) {
	n := newUnitNetwork(t, 100)
	n.missTwoBlocks(n.nodes[36:])
	setLag(n.nodes[10:41], 9)
	n.advanceBlocks(40)
	require.Equal(t, 2, len(n.Sets()))
}

func TestHeartbeatsInTheBlockOfALeaveDoNotConfirmIt(t *testing.T) {
	n := newUnitNetwork(t, 3)
	setDown(n.nodes, true)
	n.mustApply(n.nodes[0].owner, protocol.Unbond{})
	for _, node := range n.nodes {
		n.sendHeartbeat(node)
	}
	n.advanceBlocks(3)
	n.expectSignerCount(3)
}

func TestVersion1NeverFreezesCustody(t *testing.T) {
	n := newNetworkV1(t, 1)
	n.height = 1 << 30
	require.Equal(t, false, n.IsFrozenSince(1))
}

func TestOperatorKeepsAFalseHeartbeatAfterACorrectOneFromVersion6(t *testing.T) {
	for _, rulesVersion := range []uint64{5, 6} {
		n := newNetworkWith(t, repeatBond(5, testBond), parameterValues{protocol.RulesVersion: rulesVersion})
		n.advanceBlocks(2 * feeIntervalBlocks)
		node, expectedHeights := n.nodes[0], map[uint64]uint64{6: n.height}
		node.hasWrongHash = true
		n.sendHeartbeat(node)
		node.hasWrongHash = false
		n.advanceBlocks(1)
		n.sendHeartbeat(node)
		n.restoreSnapshot()
		require.Equal(t, Healthy, n.GetHealth(n.getOperator(node)))
		require.Equal(t, []uint64{expectedHeights[rulesVersion], 0}, []uint64{n.getOperator(node).FalseHeartbeatHeight, n.getOperator(n.nodes[1]).FalseHeartbeatHeight})
	}
}

package registry

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sealUnpaidBatch ends the block with a batch that, like every later rotation, the ledger does not execute.
func (n *network) sealUnpaidBatch(payoutCount int) *payout.Batch {
	batch := &payout.Batch{ID: computeTestHash(n.height), Payouts: make([]payout.Payout, payoutCount), Transaction: ledger.Transaction{
		Sequence: uint64(len(n.unpaid)), AuthorityVersion: n.Sealing().Version, Anchor: ledger.BlockRef{Height: n.height},
		Operations: make([]ledger.Operation, payoutCount),
	}}
	n.unpaid = append(n.unpaid, batch)
	n.holdsRotation = true
	n.advanceBlocks(1)
	return batch
}

// executeBatches executes everything outstanding in the open block.
func (n *network) executeBatches() {
	n.RecordSettlement(n.unpaid, nil)
	n.unpaid = nil
	n.holdsRotation = false
	n.advanceBlocks(1)
}

func newPost(batch *payout.Batch, signature ledger.Signature) protocol.PostSignatures {
	return protocol.PostSignatures{Signatures: []protocol.PostedSignature{
		{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: signature},
	}}
}

func (n *network) postSignatures(nodes []*testNode, batch *payout.Batch) {
	for _, node := range nodes {
		n.Apply(node.key.Address(), newPost(batch, node.key.Sign(batch.ID)), n.balances)
	}
}

// missTwoBlocks seals a batch that only posters sign, and ends the block of its second miss.
func (n *network) missTwoBlocks(posters []*testNode) {
	n.postSignatures(posters, n.sealUnpaidBatch(1))
	n.restoreSnapshot()
	n.restoreSnapshot()
}

func TestSecondMissSuspendsTheFewestThatRestoreTheMargin(t *testing.T) {
	for _, test := range []struct{ nodeCount, slowCount, expectedSignerCount int }{
		{100, 29, 100}, {100, 30, 93}, {100, 36, 90}, {100, 37, 100}, {25, 8, 23}, {25, 9, 25},
	} {
		n := newNetwork(t, test.nodeCount)
		collateral := n.Collateral()
		n.postSignatures(n.nodes[test.slowCount:], n.sealUnpaidBatch(1))
		n.restoreSnapshot()
		n.expectSignerCount(test.nodeCount)
		for range 3 {
			n.restoreSnapshot()
			n.expectSignerCount(test.expectedSignerCount)
		}
		require.Equal(t, collateral, n.Collateral())
		require.Equal(t, false, slices.ContainsFunc(listOwners(n.nodes[test.slowCount:]), n.IsSuspended))
	}
}

func TestOnlyTheFirstPostCountsAndOnlyIfItIsValid(t *testing.T) {
	n := newNetwork(t, 10)
	batch := n.sealUnpaidBatch(1)
	falsifier, forked, copier := n.nodes[0], n.nodes[1], n.nodes[2]
	n.mustApply(falsifier.key.Address(), newPost(batch, ledger.Signature{1}))
	n.mustApply(copier.key.Address(), newPost(batch, forked.key.Sign(batch.ID)))
	n.postSignatures(n.nodes[1:2], &payout.Batch{ID: ledger.Hash{9}})
	n.expectReason(forked.owner, newPost(batch, ledger.Signature{1}), protocol.ReasonNotSigner)
	n.postSignatures(n.nodes[:3], batch)
	n.advanceBlocks(1)
	require.Equal(t, []bool{false, true, false},
		[]bool{n.HasPosted(falsifier.owner), n.HasPosted(forked.owner), n.HasPosted(copier.owner)})
}

func TestRecordedPostsAreBounded(t *testing.T) {
	n := newNetwork(t, 3)
	for range postsMax + 2 {
		n.postSignatures(n.nodes[:1], n.sealUnpaidBatch(1))
	}
	n.restoreSnapshot()
	require.Equal(t, postsMax, len(n.getOperator(n.nodes[0]).posts))
	n.executeBatches()
	require.Equal(t, 0, len(n.getOperator(n.nodes[0]).posts))
}

func TestLatePostsDoNotShrinkTheSuspension(t *testing.T) {
	n := newNetwork(t, 100)
	batch := n.sealUnpaidBatch(1)
	n.postSignatures(n.nodes[36:], batch)
	n.advanceBlocks(1)
	n.postSignatures(n.nodes[:6], batch)
	n.advanceBlocks(1)
	n.expectSignerCount(90)
}

func TestDelayedPostsStillCauseASuspension(t *testing.T) {
	n := newNetwork(t, 100)
	batch := n.sealUnpaidBatch(1)
	n.advanceBlocks(4)
	n.postSignatures(n.nodes[30:], batch)
	n.advanceBlocks(1)
	n.expectSignerCount(93)
}

func TestBlockWithoutRoomIsNoMiss(t *testing.T) {
	for payoutCount, expected := range map[int]uint64{200: 2, 201: 0} {
		n := newNetwork(t, 3)
		n.sealUnpaidBatch(300)
		n.sealUnpaidBatch(payoutCount)
		n.closeBlock()
		next := require.Value(n.BeginBlock(computeTestHash(n.height), 2))
		next.RecordSettlement(n.unpaid[:1], n.unpaid[1:])
		require.Equal(t, expected, next.CountMissedBlocks())
	}
}

func TestSuspensionFollowsAnOutstandingRotation(t *testing.T) {
	n := newNetwork(t, 100)
	n.holdsRotation = true
	n.mustApply(n.nodes[99].owner, protocol.Unbond{})
	n.advanceBlocks(1)
	n.missTwoBlocks(n.nodes[30:])
	var signerCounts []int
	for _, set := range n.Sets() {
		signerCounts = append(signerCounts, len(set.Members))
	}
	require.Equal(t, []int{100, 99, 91}, signerCounts)
}

func TestSuspensionSkipsALargeSignerThatWastesTheBudget(t *testing.T) {
	// Of 1,000 units, 64% are on time, and only the two bonds of 50 use the whole budget.
	bonds := append([]uint64{60, 50, 50, 200}, repeatBond(4, 160)...)
	n := newNetworkWith(t, bonds, parameterValues{protocol.BondMin: 1})
	n.missTwoBlocks(n.nodes[4:])
	require.Equal(t, listOwners(n.nodes[1:3]), n.Sealing().Suspended)
}

func TestThresholdStaysAMajorityOfTheElectedWeight(t *testing.T) {
	n := newNetworkWith(t, repeatBond(100, testBond), parameterValues{protocol.ThresholdBasisPoints: 5_200})
	n.missTwoBlocks(n.nodes[49:])
	n.expectSignerCount(97)
	require.Equal(t, false, n.canMoveCoins(n.nodes[50:]))
}

func TestCooldownDoublesWithEachRepeatedSuspensionAndEarnsNoFees(t *testing.T) {
	n := newNetwork(t, 10)
	for _, cooldownBlocks := range []int{200, 400, 800} {
		n.missTwoBlocks(n.nodes[3:])
		n.executeBatches()
		fees := n.getOperator(n.nodes[0]).Fees
		n.fees[0] = 900
		n.advanceBlocks(cooldownBlocks - 2)
		n.expectStatus(n.nodes[0], StatusSuspended)
		require.Equal(t, fees, n.getOperator(n.nodes[0]).Fees)
		n.advanceBlocks(2)
		n.expectStatus(n.nodes[0], StatusSigner)
	}
}

func TestRecoveredSignersReleaseTheBudgetToNewFailures(t *testing.T) {
	n := newNetwork(t, 100)
	n.missTwoBlocks(n.nodes[36:])
	n.executeBatches()
	n.missTwoBlocks(n.nodes[:64])
	require.Equal(t, true, n.Sealing().SumWeight(listOwners(n.nodes[:64])) >= n.Sealing().Authority.Threshold)
	n.advanceBlocks(5)
	require.Equal(t, 2, len(n.Sets()))
}

func TestHeartbeatsSuspendOnAnIdleExchangeUntilTheNodesKeepUp(t *testing.T) {
	n := newNetwork(t, 100)
	n.advanceBlocks(20)
	setLag(n.nodes[:30], 4)
	n.advanceBlocks(300)
	n.expectSignerCount(93)
	require.Equal(t, 50*testBond, n.Collateral())
	setLag(n.nodes[:30], 0)
	n.advanceBlocks(25)
	n.expectSignerCount(93)
	n.advanceBlocks(20)
	n.expectSignerCount(100)
}

// Congestion that delays heartbeats and posts is indistinguishable from lag.
func TestLagOfTheOthersNeverGivesACoalitionCustody(t *testing.T) {
	for _, test := range []struct{ nodeCount, coalitionCount, expectedSignerCount int }{{40, 19, 37}, {100, 18, 90}, {100, 63, 90}} {
		n := newNetwork(t, test.nodeCount)
		collateral, coalition := n.Collateral(), n.nodes[:test.coalitionCount]
		// Nodes that start to lag one at a time use the whole budget.
		for _, node := range n.nodes[test.coalitionCount:] {
			node.lagBlocks = 9
			n.advanceBlocks(25)
			require.Equal(t, false, n.canMoveCoins(coalition))
		}
		n.missTwoBlocks(coalition)
		n.expectSignerCount(test.expectedSignerCount)
		require.Equal(t, false, n.canMoveCoins(coalition))
		require.Equal(t, collateral, n.Collateral())
	}
}

func TestLeaversDoNotMakeTheThresholdNeedSlowerNodes(t *testing.T) {
	for _, lagBlocks := range []uint64{1, 3, 9} {
		n := newNetworkWith(t, repeatBond(9, testBond), parameterValues{protocol.SignersMin: 6})
		setLag(n.nodes[7:], lagBlocks)
		n.advanceBlocks(30)
		n.applyAsOwners(n.nodes[:3], protocol.Unbond{})
		n.advanceBlocks(30)
		n.expectSignerCount(7) // 5 of 7 reach the threshold; 4 of 6 would not.
	}
}

func TestLeavesDoNotRaiseTheSuspendedShareAboveTheBudget(t *testing.T) {
	n := newNetwork(t, 100)
	n.missTwoBlocks(n.nodes[36:])
	n.executeBatches()
	n.applyAsOwners(n.nodes[50:], protocol.Unbond{})
	n.advanceBlocks(3)
	n.expectSignerCount(45)
}

func TestSuspendedLeaverKeepsItsBondWhileItIsElected(t *testing.T) {
	n := newNetwork(t, 25)
	n.missTwoBlocks(n.nodes[8:])
	n.executeBatches()
	owner := n.Active().Suspended[0]
	n.mustApply(owner, protocol.Unbond{})
	n.advanceBlocks(5)
	operator, _ := n.FindOperator(owner)
	require.Equal(t, 0, operator.ReleaseHeight)
}

func TestOutstandingRotationsAreBounded(t *testing.T) {
	n := newNetworkWith(t, repeatBond(100, testBond), parameterValues{protocol.SuspensionBasisPoints: 2_500})
	n.holdsRotation = true
	for _, node := range n.nodes[:45] {
		node.lagBlocks = 9
		n.advanceBlocks(25)
	}
	n.restoreSnapshot()
	require.Equal(t, 1+outstandingRotationsMax, len(n.Sets()))
}

func setWrongHash(nodes []*testNode) {
	for _, node := range nodes {
		node.hasWrongHash = true
	}
}

func TestSilentAndDivergedSignersAreSuspendedOnlyNearTheThreshold(t *testing.T) {
	for _, silentCount := range []int{9, 0} {
		n := newNetwork(t, 40)
		setDown(n.nodes[:silentCount], true)
		setWrongHash(n.nodes[silentCount:9])
		n.advanceBlocks(100)
		n.expectSignerCount(40)
		setWrongHash(n.nodes[9:11])
		n.advanceBlocks(25)
		n.expectSignerCount(38)
		require.Equal(t, 7*testBond, n.Active().SumWeight(listOwners(n.nodes[:9])))
		require.Equal(t, 40, len(n.Elected().Members))
	}
}

func TestLeaversDoNotHandCustodyToDivergedSigners(t *testing.T) {
	n := newNetwork(t, 30)
	setWrongHash(n.nodes[:8])
	n.advanceBlocks(10)
	n.applyAsOwners(n.nodes[25:], protocol.Unbond{})
	for range 25 {
		n.advanceBlocks(1)
		if weight := n.Active().SumWeight(listOwners(n.nodes[8:])); weight < n.Active().Authority.Threshold {
			t.Fatalf("in block %d the signers with the right state have weight %d, below the threshold", n.height, weight)
		}
	}
	n.expectStatus(n.nodes[29], StatusUnbonding)
}

func TestShortfallAcrossBatchesSuspendsOnlySignersThatMissedBoth(t *testing.T) {
	for firstLateIndex, expectedSignerCount := range map[int]int{0: 9, 3: 10} {
		n := newNetwork(t, 10)
		n.postSignatures(slices.Delete(slices.Clone(n.nodes), firstLateIndex, firstLateIndex+3), n.sealUnpaidBatch(1))
		second := n.sealUnpaidBatch(1)
		n.RecordSettlement(n.unpaid[:1], n.unpaid[1:])
		n.unpaid = n.unpaid[1:]
		n.postSignatures(n.nodes[3:], second)
		n.restoreSnapshot()
		n.expectSignerCount(expectedSignerCount)
	}
}

func TestShortfallSuspendsSignersThatMissEveryOtherBatch(t *testing.T) {
	n := newNetwork(t, 10)
	n.postSignatures(n.nodes[3:], n.sealUnpaidBatch(1))
	for index, posters := range [][]*testNode{n.nodes[:7], n.nodes[3:]} {
		batch := n.sealUnpaidBatch(1)
		n.expectSignerCount(10)
		n.RecordSettlement(n.unpaid[index:index+1], n.unpaid[index+1:])
		n.postSignatures(posters, batch)
	}
	n.restoreSnapshot()
	n.expectSignerCount(9)
	require.Equal(t, true, slices.ContainsFunc(listOwners(n.nodes[:3]), n.IsSuspended))
}

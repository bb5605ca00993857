package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSecondMissIsAStallEvenWithAThresholdOfPosts(t *testing.T) {
	n := newLiveNode(t)
	n.sealRefunds(1)
	batch := n.Chain().State().Payouts().Outstanding()[0]
	for index := range 8 {
		posted := []protocol.PostedSignature{{BatchID: batch.ID, Signature: replaytest.SigningKey(index).Sign(batch.ID)}}
		n.mempool = append(n.mempool, n.producer.NewOperations(getSignerKey(index).Address(), protocol.PostSignatures{Signatures: posted}))
	}
	n.applyBlock()
	require.Equal(t, api.SettlementPaying, n.GetSettlement().State)
	n.applyBlock()
	require.Equal(t, "80% of the weight signs, but the ledger has not executed the oldest batch", n.GetSettlement().Detail)
}

func TestBlocksOfAForkBeginNoStall(t *testing.T) {
	n := newLiveNode(t)
	n.applyEmptyBlocks(2)
	n.producer.Fork(2)
	n.sealRefunds(1)
	for range 4 {
		require.Equal(t, api.SettlementPaying, n.GetSettlement().State)
		n.applyBlock()
	}
	require.Equal(t, api.SettlementStalled, n.GetSettlement().State)
}

func TestSilenceOfTheSignersIsAStallWithoutAnyBatch(t *testing.T) {
	n := newLiveNode(t)
	n.applyEmptyBlocks(251)
	require.Equal(t, "0% of the weight sends heartbeats, over 70% is needed", n.GetSettlement().Detail)
}

// Block 6 seals the batch, and block 7 is the first to miss it.
func TestOnlyAHealthySignerThatHasAppliedTheMissIsWithholding(t *testing.T) {
	n := newLiveNode(t)
	n.applyEmptyBlocks(5)
	n.sealRefunds(1)
	n.applyBlock()
	for index, headHeight := range []uint64{7, 6, 7} {
		final, _ := n.GetCheckpoint(headHeight - ledger.FinalityDepth)
		if index == 2 {
			final.StateHash[0]++
		}
		heartbeat := protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}
		n.mempool = append(n.mempool, n.producer.NewOperations(getSignerKey(index).Address(), heartbeat))
	}
	n.applyBlock()
	require.Equal(t, []ledger.Address{n.genesis.Operators[0].Owner}, n.GetSettlement().WithholdingSigners)
}

func TestReplacementOfTheHeadCausesNeitherAPostNorAStall(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.executeOldestBatch()
	n.producer.Fork(1)
	n.applyEmptyBlocks(2)
	n.runAt(0)
	require.Equal(t, []uint64{2, 0}, []uint64{n.GetCounters().RecoveryRounds, n.GetCounters().SignaturesPosted})
	require.Equal(t, api.SettlementPaying, n.GetSettlement().State)
}

func TestForkIsNoStallForANodeThatNeverSawTheOrphanedBlocks(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.producer.Produce()
	n.producer.Produce()
	n.producer.Fork(2)
	n.applyEmptyBlocks(3)
	require.Equal(t, api.SettlementPaying, n.GetSettlement().State)
	n.applyEmptyBlocks(2)
	require.Equal(t, api.SettlementStalled, n.GetSettlement().State)
}

// Only some nodes apply an orphan that pays the batch, so it must not end a stall for them.
func TestOrphanedPaymentExcusesNoForkDuringAStall(t *testing.T) {
	n := newLiveNode(t)
	n.sealRefunds(1)
	n.applyEmptyBlocks(4)
	for _, batch := range n.Chain().State().Payouts().Outstanding() {
		n.mempool = append(n.mempool, replaytest.IncludeBatch(batch))
	}
	n.applyBlock()
	require.Equal(t, api.SettlementPaying, n.GetSettlement().State)
	n.producer.Fork(1)
	for range 3 {
		n.applyEmptyBlocks(1)
		require.Equal(t, api.SettlementStalled, n.GetSettlement().State)
	}
}

func TestCandidateIsNoMissingSignerAndALocalHaltReportsNoSettlement(t *testing.T) {
	n := newLiveNode(t)
	n.sealRefunds(1)
	n.applyBlock(n.producer.NewOperations(replaytest.TraderAddress(0), protocol.Bond{Amount: 1}))
	n.applyBlock()
	require.Equal(t, 10, len(n.GetSettlement().MissingSigners))
	n.HandleDeliveryReport(delivery.Report{FinalFork: ledger.BlockRef{Height: 1, Hash: ledger.Hash{1}}})
	require.Equal(t, api.Settlement{}, n.GetSettlement())
}

func TestHeartbeatOfAKeyWithoutASeatIsNoEvidenceOfWithholding(t *testing.T) {
	n := newLiveNode(t)
	n.applyEmptyBlocks(5)
	n.sealRefunds(1)
	n.replaceKey(1, 20)
	final := n.Chain().Final()
	for _, keyIndex := range []int{0, 20} {
		heartbeat := protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}
		n.mempool = append(n.mempool, n.producer.NewOperations(getSignerKey(keyIndex).Address(), heartbeat))
	}
	n.applyBlock()
	require.Equal(t, []ledger.Address{n.genesis.Operators[0].Owner}, n.GetSettlement().WithholdingSigners)
}

func TestSettlementReportsTheThresholdOfTheActiveSet(t *testing.T) {
	n := newLiveNode(t)
	vote := protocol.Vote{Parameter: protocol.ThresholdBasisPoints, Value: 8_000, ActivationHeight: 2}
	for _, operator := range n.genesis.Operators {
		n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote))
	}
	n.applyEmptyBlocks(2)
	require.Equal(t, vote.Value, n.Chain().State().Signers().Parameters()[protocol.ThresholdBasisPoints])
	require.Equal(t, 7_000, n.GetSettlement().ThresholdBasisPoints)
}

// STALL-701: each node measures its own round trips, so they must not decide whether a fork is excused.
func TestForkAfterAMissIsAStallWhateverTheRoundTrip(t *testing.T) {
	for _, roundTripMs := range []uint64{10, 150} {
		n := newLiveNode(t, 0)
		n.producer.IntervalMs = 250
		n.measureRoundTrip(roundTripMs)
		n.sealRefunds(1)
		n.applyEmptyBlocks(2)
		n.producer.Fork(1)
		n.applyEmptyBlocks(2)
		require.Equal(t, api.SettlementStalled, n.GetSettlement().State)
	}
}

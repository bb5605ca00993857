package controller_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// findCollector returns the index of a signer other than 0 that collects the oldest batch.
func (n *scriptedNode) findCollector() int {
	batch := n.Chain().State().Payouts().Outstanding()[0]
	collectors := cosign.SelectCollectors(batch.Authority, batch.Transaction.Anchor.Hash)
	return 1 + slices.IndexFunc(n.genesis.Operators[1:], func(operator protocol.GenesisOperator) bool {
		index, _ := batch.Authority.FindKey(operator.SigningKey)
		return collectors.Has(index)
	})
}

// listCollectedSequences returns the outstanding batches for which their own block or the head draws the signer at signerIndex.
func (n *scriptedNode) listCollectedSequences(signerIndex int) (sequences []uint64) {
	for _, batch := range n.Chain().State().Payouts().Outstanding() {
		index, isMember := batch.Authority.FindKey(getSignerKey(signerIndex))
		sealing, recovery := cosign.SelectCollectors(batch.Authority, batch.Transaction.Anchor.Hash), cosign.SelectCollectors(batch.Authority, n.Chain().Head().BlockHash)
		if isMember && (sealing.Has(index) || recovery.Has(index)) {
			sequences = append(sequences, batch.Transaction.Sequence)
		}
	}
	return sequences
}

func listSequences(shares []cosign.Share) (sequences []uint64) {
	for _, share := range shares {
		sequences = append(sequences, share.Sequence)
	}
	return sequences
}

func TestReconnectedPeerIsSentItsSharesAndAttestationsAgainUnderEitherKey(t *testing.T) {
	const newKeyIndex = 20
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	collector := n.findCollector()
	n.HandlePeerConnect(getSignerKey(newKeyIndex)) // The chain does not know this key yet.
	n.replaceKey(collector, newKeyIndex)
	n.applyBlock()
	n.runAt(1_500)
	expectedSequences := n.listCollectedSequences(collector)
	if len(expectedSequences) == 0 {
		t.Fatalf("signer %d collects no outstanding batch, expected at least one", collector)
	}
	for _, keyIndex := range []int{newKeyIndex, collector, collector} {
		n.HandlePeerConnect(getSignerKey(keyIndex))
		before, content := n.GetCounters(), n.takeContent(keyIndex)
		require.Equal(t, expectedSequences, listSequences(content.Shares))
		require.Equal(t, 1, len(content.Attestations))
		require.Equal(t, before.MessagesSent+1, n.GetCounters().MessagesSent)
		require.Equal(t, before.BytesSent+uint64(len(content.Encode())), n.GetCounters().BytesSent)
	}
}

func TestOnlyDisconnectedPeersThatAreNoOperatorsAreForgotten(t *testing.T) {
	n := newLiveNode(t, 0)
	for range 2 {
		for _, keyIndex := range []int{1, 20, 21} {
			n.HandlePeerConnect(getSignerKey(keyIndex))
		}
		require.Equal(t, 3, len(n.ListPeers()))
		n.HandlePeerDisconnect(getSignerKey(1))
		n.HandlePeerDisconnect(getSignerKey(21))
		n.applyBlock()
		require.Equal(t, 2, len(n.ListPeers()))
	}
}

func TestSharesAreForwardedOnlyThroughConnectedPeersAndOnlyToUnreachableCollectors(t *testing.T) {
	for _, test := range []struct {
		peerCount         int
		modifyPeer        func(*controller.Controller, ledger.PublicKey)
		expectsForwarding bool
	}{
		{1, (*controller.Controller).HandlePeerConnect, true},
		{1, (*controller.Controller).HandlePeerDisconnect, false},
		{9, (*controller.Controller).HandlePeerConnect, false},
	} {
		n := newLiveNode(t, 0)
		for index := range test.peerCount {
			n.HandlePeerConnect(getSignerKey(1 + index))
		}
		test.modifyPeer(n.Controller, getSignerKey(1))
		n.sealRefunds(1)
		n.runAt(0)
		require.Equal(t, test.expectsForwarding, n.GetCounters().Relay.BytesSent > 0)
	}
}

func TestNodeWithASnapshotSignsItsBatchesAndAttestsFromItsHeight(t *testing.T) {
	source, n := newLiveNode(t), newLiveNode(t, 0)
	source.sealRefunds(1)
	source.applyEmptyBlocks(5)
	n.HandlePeerConnect(getSignerKey(source.findCollector()))
	n.ReplaceChain(require.Value(replay.Restore(n.genesis, source.Chain().State().EncodeSnapshot())))
	content := n.takeContent(source.findCollector())
	require.Equal(t, []int{2, 1}, []int{len(content.Shares), len(content.Attestations)})
}

func TestElectedKeyAttestsAndBothKeysHeartbeatDuringAReplacement(t *testing.T) {
	for _, keyIndexes := range [][]int{{20, 0}, {0, 20}} {
		n := newLiveNode(t, keyIndexes...)
		n.applyBlock()
		n.SetPrices(map[protocol.MarketID]uint64{0: 1})
		oldKeyQuery := n.TakeOutput()
		n.replaceKey(0, 20)
		n.answerCalls(oldKeyQuery)
		n.runAt(0)
		transactionCounts := map[ledger.Address]int{}
		for _, transaction := range n.mempool {
			transactionCounts[transaction.Sender]++
		}
		require.Equal(t, map[ledger.Address]int{getSignerKey(0).Address(): 1, getSignerKey(20).Address(): 1}, transactionCounts)
		attestation, _ := n.GetAttestor().SignCheckpoint(n.Chain().Final())
		require.Equal(t, getSignerKey(0), attestation.Key)
	}
}

func TestFourPeersGetAttestationsWithABlockAndTheOthersAfterADelay(t *testing.T) {
	n := newLiveNode(t, 0)
	for index := range 9 {
		n.HandlePeerConnect(getSignerKey(1 + index))
	}
	n.ObserveLedgerHeight(3)
	n.AdvanceTime(2_000)
	n.applyEmptyBlocks(3)
	for _, step := range []struct{ nowMs, ledgerHeight, messageCount uint64 }{{2_000, 3, 4}, {3_000, 4, 0}, {4_499, 4, 0}, {4_500, 4, 5}} {
		n.AdvanceTime(step.nowMs)
		n.ObserveLedgerHeight(step.ledgerHeight)
		require.Equal(t, step.messageCount, uint64(len(n.TakeOutput().Messages)))
	}
}

func TestPeerKeepsItsOwnerAfterAKeyReplacementUntilItDisconnects(t *testing.T) {
	n := newLiveNode(t, 0)
	n.replaceKey(1, 20)
	n.HandlePeerConnect(getSignerKey(20))
	n.replaceKey(1, 21)
	require.Equal(t, n.genesis.Operators[1].Owner, n.ListPeers()[0].Owner)
	n.HandlePeerDisconnect(getSignerKey(20))
	n.applyBlock()
	require.Equal(t, 0, len(n.ListPeers()))
}

func TestReconnectionDiscardsUncomparedAttestations(t *testing.T) {
	n := newLiveNode(t, 0)
	n.receiveAttestations(conflictingCheckpoint, 1)
	n.HandlePeerConnect(getSignerKey(1))
	n.applyEmptyBlocks(3)
	require.Equal(t, controller.AgreementUnknown, n.ListPeers()[0].Agreement)
}

func TestSnapshotThatReplacesAPeersKeyForgetsThePeer(t *testing.T) {
	source, n := newLiveNode(t), newLiveNode(t, 0)
	n.replaceKey(1, 20)
	n.HandlePeerConnect(getSignerKey(20))
	n.HandlePeerDisconnect(getSignerKey(20))
	source.replaceKey(1, 21)
	n.ReplaceChain(source.Chain())
	require.Equal(t, 0, len(n.ListPeers()))
}

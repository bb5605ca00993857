package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Node 0 is stopped, and its key posts the missing signature in the traders' lane, behind another operation.
func TestEveryPostThatCountsAsEvidenceCompletesTheBatch(t *testing.T) {
	for name, blockCount := range map[string]int{"at the head": 1, "waiting for finality": 2} {
		t.Run(name, func(t *testing.T) {
			n := newWarmNetwork(t, 3)
			for _, node := range n.nodes {
				node.config.WaitForFinality = name == "waiting for finality"
			}
			n.restartNodes(n.nodes...)
			n.stopNodes(n.nodes[0])
			n.sealWithdrawals(1)
			n.postOutsideLane(n.SigningKey(0))
			n.requirePayouts(0)
			require.Equal(t, true, n.getLastState().Signers().HasPosted(n.OwnerKey(0).Address()))
			n.produceBlocks(blockCount)
			require.Equal(t, 1, n.countPayouts(1))
		})
	}
}

func TestPostOutsideItsLaneCompletesEveryBatchThatItNames(t *testing.T) {
	n := newWarmNetwork(t, 3)
	n.stopNodes(n.nodes[0])
	for range 3 {
		n.sealWithdrawals(1)
	}
	n.postOutsideLane(n.SigningKey(0))
	n.requirePayouts(0, 3)
}

func (n *testNetwork) postOutsideLane(key *ledger.PrivateKey) {
	var post protocol.PostSignatures
	for _, batch := range n.getLastState().Payouts().Outstanding() {
		post.Signatures = append(post.Signatures,
			protocol.PostedSignature{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: key.Sign(batch.ID)})
	}
	n.submitOperations(key, protocol.WrapOperations(protocol.NoOp{}, post))
}

// Every block is too full for the next batch, so no recovery round follows the invalid post.
func TestCorrectedPostCompletesABatchWithoutARecoveryRound(t *testing.T) {
	n := newLiveNode(t, 0)
	for range 3 {
		n.sealRefunds(ledger.TransfersPerBlockMax)
	}
	lastBatch := n.Chain().State().Payouts().Outstanding()[2]
	postSignature := func(keyIndex int, bitMask byte) {
		posted := protocol.PostedSignature{
			Sequence: lastBatch.Transaction.Sequence, BatchID: lastBatch.ID, Signature: replaytest.SigningKey(keyIndex).Sign(lastBatch.ID),
		}
		posted.Signature[32] ^= bitMask
		operation := protocol.PostSignatures{Signatures: []protocol.PostedSignature{posted}}
		n.mempool = append(n.mempool, n.producer.NewOperations(getSignerKey(keyIndex).Address(), operation))
	}
	roundCount := n.GetCounters().RecoveryRounds
	for keyIndex := 1; keyIndex < 7; keyIndex++ {
		postSignature(keyIndex, 0)
	}
	postSignature(7, 1)
	n.executeOldestBatch()
	postSignature(7, 0)
	n.executeOldestBatch()
	require.Equal(t, roundCount, n.GetCounters().RecoveryRounds)

	n.AdvanceTime(2_000) // The mempool check is due.
	n.TakeOutput()
	n.HandleAccount(n.genesis.Custody.Address, new(ledger.Account))
	n.TakeOutput()
	require.Equal(t, 1, n.GetCounters().BatchesSubmitted)
}

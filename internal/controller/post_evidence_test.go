package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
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
			n.postOutsideLane(0)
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
	n.postOutsideLane(0)
	n.requirePayouts(0, 3)
}

func (n *testNetwork) postOutsideLane(nodeIndex int) {
	var post protocol.PostSignatures
	key := n.SigningKey(nodeIndex)
	for _, batch := range n.getLastState().Payouts().Outstanding() {
		post.Signatures = append(post.Signatures,
			protocol.PostedSignature{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: key.Sign(batch.ID)})
	}
	n.submitOperations(key, protocol.WrapOperations(protocol.NoOp{}, post))
}

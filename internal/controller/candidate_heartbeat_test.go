package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// The new set's threshold needs the candidate with the larger bond, so its relayed heartbeats must show no lag.
func TestCandidateIsSeatedWithoutATransactionOfItsOwn(t *testing.T) {
	t.Parallel()
	const signerCount = 4
	for _, bond := range []uint64{5_000 * workload.Unit, 10_000 * workload.Unit} {
		n := startTestNetwork(t, workload.NewGenesis(1, 1_000*workload.Unit, signerCount, 5_000*workload.Unit))
		key := n.SigningKey(signerCount)
		n.excludedSender = key.Address()
		n.submitLine(workload.Line{Op: workload.OpBond, Node: signerCount, Amount: bond})
		n.produceBlocks(30)
		require.Equal(t, signerCount, len(n.ledger.GetAccount(n.Custody).Authority.Keys))

		n.nodes = append(n.nodes, &testNode{config: controller.Config{Genesis: n.Exchange, Keys: []*ledger.PrivateKey{key}}})
		n.restartNodes(n.nodes[signerCount])
		n.produceBlocks(5)
		require.Equal(t, signerCount+1, len(n.ledger.GetAccount(n.Custody).Authority.Keys))
	}
}

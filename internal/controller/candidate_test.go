package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// The candidate gets a third of the weight, so the price quorum needs its feed from the first block of its seat.
func TestCandidateWhoseTransactionsAreExcludedNeverMakesThePriceStale(t *testing.T) {
	t.Parallel()
	const signerCount = 4
	n := startTestNetwork(t, workload.NewGenesis(1, 1_000*workload.Unit, signerCount, 5_000*workload.Unit))
	key := n.SigningKey(signerCount)
	n.submitLine(workload.Line{Op: workload.OpBond, Node: signerCount, Amount: 10_000 * workload.Unit})
	n.nodes = append(n.nodes, &testNode{config: controller.Config{Genesis: n.Exchange, Keys: []*ledger.PrivateKey{key}}})
	n.restartNodes(n.nodes[signerCount])
	for _, n.excludedSender = range []ledger.Address{key.Address(), {}} {
		for range 40 {
			n.produceBlocks(1)
			if n.nodes[0].GetSettlement().PriceStale {
				t.Fatalf("the price is stale at block %d", n.ledger.Head().Height)
			}
		}
	}
	require.Equal(t, signerCount+1, len(n.ledger.GetAccount(n.Custody).Authority.Keys))
}

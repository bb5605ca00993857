package exchange_test

import (
	"math"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNetwork) newTheft(to ledger.Address, coin string, amount uint64) ledger.IncludedTransaction {
	return n.NewTransaction(n.genesis.Custody.Address, ledger.Operation{Transfer: &ledger.Transfer{To: to, Coin: coin, Amount: amount}})
}

func TestCustodyWatchSeparatesOutstandingBatchesFromOtherTransfers(t *testing.T) {
	network := newPopulatedNetwork(t)
	state, custody := network.chain.State(), network.genesis.Custody.Address
	first, watch := network.newTheft(bob, "COIN", 7), state.WatchCustody()
	executed := watch.ObserveFinalBlock(&ledger.Block{Transactions: []ledger.IncludedTransaction{
		network.NewDeposit(alice, replaytest.Coin, 1, ""), first, network.includeOutstandingBatches()[0],
		network.newTheft(custody, "COIN", 1), network.newTheft(bob, "OTHER", 1), network.NewOperations(custody, protocol.NoOp{}),
		network.newTheft(bob, "USD", 1<<63), network.newTheft(bob, "USD", 1<<63),
	}})
	require.Equal(t, true, slices.Equal(state.Payouts().Outstanding(), executed))
	require.Equal(t, first.ComputeID(replaytest.ChainID), watch.FirstUnsealed.TransactionID)
	require.Equal(t, 6, watch.UnsealedCount)
	require.Equal(t, []uint64{7, math.MaxUint64}, watch.UnsealedAmounts[:2])
	require.Equal(t, 0, len(watch.ObserveFinalBlock(&ledger.Block{Transactions: network.includeOutstandingBatches()})))
}

func TestFirstTheftStaysTheEvidence(t *testing.T) {
	network := newTestNetwork(t, replaytest.NewGenesis(1, 1))
	first := network.newTheft(bob, "COIN", 1)
	first.AuthorityVersion = 9 // No set has this version, so no signer is named.
	network.applyBlock(first)
	require.Equal(t, &event.Theft{Height: 1, TransactionID: first.ComputeID(replaytest.ChainID)},
		network.applyBlock(network.newTheft(bob, "COIN", 2)).Theft)
}

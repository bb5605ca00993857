package node

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNodeHaltedForAnUpgradeReportsWhatLeavesCustody(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	node, owner, signingKey := network.nodes[0], replaytest.OwnerKey(0), replaytest.SigningKey(0)
	const unknownVersion = protocol.SupportedRulesVersion + 1
	network.includeOperations(signingKey, protocol.AnnounceSupport{RulesVersion: unknownVersion})
	network.includeOperations(owner, protocol.Vote{Parameter: protocol.RulesVersion, Value: unknownVersion, ActivationHeight: 4})
	network.produceBlocks(1)
	for _, amount := range []uint64{1_000, 2_500} {
		network.submitTransaction(ledger.Transaction{Sender: network.genesis.Custody.Address, Operations: []ledger.Operation{
			{Transfer: &ledger.Transfer{To: ledger.Address{9}, Coin: "COIN", Amount: amount}},
		}}, signingKey)
		network.produceBlocks(1 + ledger.FinalityDepth)
	}
	node.start()
	require.Equal(t, "upgrade_required", node.waitForHalt().Cause)
	waittest.WaitUntil(t, "the node reports both transactions", func() bool {
		outflow := node.getStatus().Halt.Outflow
		return outflow != nil && outflow.TransactionCount == 2
	})
	outflow := node.getStatus().Halt.Outflow
	require.Equal(t, map[string]string{"COIN": "3.500", "USD": "0.000"}, outflow.Amounts)
	require.Equal(t, 4, outflow.FirstHeight)
	require.Equal(t, []ledger.Address{owner.Address()}, outflow.FirstSigners)
}

func TestFinalityWindowNeverReturnsAnOrphanedBlock(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 0)
	producer, window := replaytest.NewProducer(genesis), finalityWindow{chainID: genesis.ChainID, finalHash: genesis.Start.Hash}
	addNextBlock := func() (*ledger.Block, error) {
		return window.addBlock(require.Value(ledger.DecodeBlock(producer.Produce())))
	}
	for _, forkDepth := range []int{0, 0, 2, 0} {
		producer.Fork(forkDepth)
		require.Equal(t, nil, require.Value(addNextBlock()))
	}
	require.Equal(t, 3, require.Value(addNextBlock()).Branch)
	producer.Produce()
	_, err := addNextBlock()
	require.ErrorContains(t, err, "unknown parent")
}

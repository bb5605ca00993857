package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A derived header has no branch number, so only their timing shows a node that missed the orphans that blocks are a reorg's.
func TestReorgIsNoStallButTwoMissedBlocksAre(t *testing.T) {
	for _, test := range []struct {
		appliesOrphans bool
		intervalMs     uint64
		expected       api.SettlementState
	}{{true, 0, api.SettlementPaying}, {false, 0, api.SettlementPaying}, {false, ledger.DefaultIntervalMs, api.SettlementStalled}} {
		var nowMs uint64
		genesis := replaytest.NewGenesis(4, 1)
		replaytest.ConvertToEVM(genesis)
		node, producer := controller.New(controller.Config{Genesis: genesis}, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
		node.ObserveLedgerHeight(genesis.Start.Height)
		applyBlock := func(encoded []byte) {
			nowMs += test.intervalMs
			node.AdvanceTime(nowMs)
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(encoded))))
			node.TakeOutput()
		}
		trader := replaytest.TraderAddress(0)
		applyBlock(producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
			producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader})))
		if orphan := producer.Produce(); test.appliesOrphans {
			applyBlock(orphan)
		}
		producer.Fork(1)
		applyBlock(producer.Produce())
		applyBlock(producer.Produce())
		require.Equal(t, test.expected, node.GetSettlement().State)
		test.intervalMs = ledger.DefaultIntervalMs
		for range ledger.FinalityDepth + 1 {
			applyBlock(producer.Produce())
		}
		require.Equal(t, api.SettlementStalled, node.GetSettlement().State)
	}
}

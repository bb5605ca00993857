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

// A derived header has no branch number. So a node that missed the orphans reports a stall, which is the known issue EVM-20.
func TestReorgIsNoStallForANodeThatAppliedTheOrphanedBlocks(t *testing.T) {
	for appliesOrphans, expected := range map[bool]string{true: string(api.SettlementPaying), false: string(api.SettlementStalled)} {
		genesis := replaytest.NewGenesis(4, 1)
		replaytest.ConvertToEVM(genesis)
		node, producer := controller.New(controller.Config{Genesis: genesis}, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
		node.ObserveLedgerHeight(genesis.Start.Height)
		applyBlock := func(encoded []byte) {
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(encoded))))
			node.TakeOutput()
		}
		trader := replaytest.TraderAddress(0)
		applyBlock(producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
			producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader})))
		if orphan := producer.Produce(); appliesOrphans {
			applyBlock(orphan)
		}
		producer.Fork(1)
		applyBlock(producer.Produce())
		applyBlock(producer.Produce())
		require.Equal(t, expected, string(node.GetSettlement().State))
		for range ledger.FinalityDepth + 1 {
			applyBlock(producer.Produce())
		}
		require.Equal(t, api.SettlementStalled, node.GetSettlement().State)
	}
}

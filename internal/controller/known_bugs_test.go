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

func TestExpectedFailureSnapshotAboveTheSavedHeadsHidesNoLostBlock(t *testing.T) {
	const keptHeight = 5
	restartFromSnapshot := func(t *testing.T, snapshotHeight uint64) controller.State {
		n := newTestNetwork(t, 1)
		n.produceBlocks(20)
		node, chain := n.nodes[0], require.Value(replay.New(n.Exchange))
		node.config.SavedHeads = node.GetHeads()
		n.resumeLedger(keptHeight)
		for range 30 {
			n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
		}
		for _, block := range n.blocks[1 : snapshotHeight+1] {
			require.Value(chain.Apply(block.Encoded))
		}
		n.connectNode(node, n.Exchange)
		node.ReplaceChain(require.Value(replay.Restore(n.Exchange, chain.State().EncodeSnapshot())))
		node.engine.Restart(node.GetDeliveryView())
		node.nextHeight = snapshotHeight + 1
		n.deliverBlocks()
		return node.GetStatus().State
	}
	t.Run("below", func(t *testing.T) { require.Equal(t, controller.Halted, restartFromSnapshot(t, keptHeight)) })
	t.Run("above", func(t *testing.T) {
		require.ExpectedFailure(t, "REPLICA-14", restartFromSnapshot(t, 25) == controller.Live)
	})
}

func TestExpectedFailureEVMNodesAgreeAboutAStallAtOneBlock(t *testing.T) {
	getStateAfterMissedBlocks := func(lastIntervalMs uint64) api.SettlementState {
		genesis, trader, nowMs := replaytest.NewGenesis(4, 1), replaytest.TraderAddress(0), uint64(0)
		replaytest.ConvertToEVM(genesis)
		node, producer := controller.New(controller.Config{Genesis: genesis}, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
		node.ObserveLedgerHeight(genesis.Start.Height)
		first := producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
			producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader}))
		blocks := [][]byte{first, producer.Produce(), producer.Produce()}
		for index, intervalMs := range []uint64{ledger.DefaultIntervalMs, ledger.DefaultIntervalMs, lastIntervalMs} {
			nowMs += intervalMs
			node.AdvanceTime(nowMs)
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(blocks[index]))))
			node.TakeOutput()
		}
		return node.GetSettlement().State
	}
	require.Equal(t, api.SettlementStalled, getStateAfterMissedBlocks(ledger.DefaultIntervalMs))
	require.ExpectedFailure(t, "RECORD-302", getStateAfterMissedBlocks(ledger.DefaultIntervalMs/3) == api.SettlementPaying)
}

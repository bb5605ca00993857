package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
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

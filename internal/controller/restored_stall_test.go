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

func TestRestoredNodeReportsAStallThatPrecedesItsSnapshot(t *testing.T) {
	for _, missedCount := range []int{4, 8} {
		continuous, restored := getSettlementsAfterRestore(t, replaytest.NewGenesis(4, 1), missedCount, false)
		require.Equal(t, [2]api.SettlementState{api.SettlementStalled, api.SettlementStalled}, [2]api.SettlementState{continuous.State, restored.State})
	}
}

func TestRestoredNodeHasTheSameSettlementOnAnEVMChain(t *testing.T) {
	for missedCount := range 6 {
		genesis := replaytest.NewGenesis(4, 1)
		replaytest.ConvertToEVM(genesis)
		continuous, restored := getSettlementsAfterRestore(t, genesis, missedCount, false)
		require.Equal(t, continuous, restored)
	}
}

func TestForkAtTheSnapshotIsNoStallOnARestoredNode(t *testing.T) {
	continuous, restored := getSettlementsAfterRestore(t, replaytest.NewGenesis(4, 1), 1, true)
	require.Equal(t, api.SettlementPaying, continuous.State)
	require.Equal(t, continuous, restored)
}

func TestExpectedFailureRestoredNodeReportsAStallThatStartsAtItsSnapshot(t *testing.T) {
	continuous, restored := getSettlementsAfterRestore(t, replaytest.NewGenesis(4, 1), 1, false)
	require.Equal(t, api.SettlementStalled, continuous.State)
	require.ExpectedFailure(t, "TABLE-700", restored.State == api.SettlementPaying)
}

// getSettlementsAfterRestore returns the settlement of a controller that has applied every block, and of one restored at the
// final block. That block is the missedCount-th to miss a batch. With hasFork, the first of those starts a branch.
func getSettlementsAfterRestore(t *testing.T, genesis *protocol.Genesis, missedCount int, hasFork bool) (continuous, restored api.Settlement) {
	startNode := func(chain *replay.Chain) *scriptedNode {
		n := &scriptedNode{Controller: controller.New(controller.Config{Genesis: genesis}, chain), t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}
		n.ObserveLedgerHeight(chain.Head().Height)
		n.runAt(0)
		return n
	}
	n, trader := startNode(require.Value(replay.New(genesis))), replaytest.TraderAddress(0)
	// After this fork, no header has the branch of a zero header.
	n.applyBlock()
	n.producer.Fork(1)
	n.applyEmptyBlocks(8)
	// These heartbeats lag by two blocks, which only an EVM chain excuses.
	lagging, _ := n.GetCheckpoint(n.Chain().Final().Height - 2)
	n.mempool = n.producer.NewHeartbeats(lagging)
	n.applyBlock(n.producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
		n.producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader}))
	if hasFork {
		n.producer.Produce()
		n.producer.Fork(1)
	}
	n.applyEmptyBlocks(missedCount)
	other := startNode(require.Value(replay.Restore(genesis, n.Chain().State().EncodeSnapshot())))
	for _, encoded := range n.applyEmptyBlocks(ledger.FinalityDepth) {
		require.NoError(t, other.applyEncoded(encoded))
	}
	return n.GetChainSettlement(), other.GetChainSettlement()
}

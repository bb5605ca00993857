package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// resumeLedger continues the chain in epoch 1 after the block at height. It delivers nothing.
func (n *testNetwork) resumeLedger(height uint64) {
	n.blocks = n.blocks[:height+1]
	n.restartLedger()
	n.ledger.SetBranchMin(ledger.ComputeFirstBranch(1))
	n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
	for _, node := range n.nodes {
		node.nextHeight = min(node.nextHeight, max(height+1, node.engine.GetHeights().Final+1))
	}
}

func (n *testNetwork) requireAtLedgerHead(nodes ...*testNode) {
	n.t.Helper()
	for _, node := range nodes {
		status, head := node.GetStatus(), n.ledger.Head()
		if status.State != controller.Live || status.Head.BlockHash != head.Hash || status.LedgerHeight != head.Height {
			n.t.Fatalf("the status is %+v with the halt %+v, expected a live node at %+v", status, status.Halt, head)
		}
	}
}

func (n *testNetwork) requireLossHalt(nodes ...*testNode) {
	n.t.Helper()
	for _, node := range nodes {
		halt := node.GetStatus().Halt
		if halt == nil || halt.Reason != controller.HaltFinalFork || len(halt.Headers) != 4 {
			n.t.Fatalf("the halt is %+v, expected a final fork with 4 headers", halt)
		}
		final := require.Value(ledger.VerifyHeader(halt.Headers[0], n.ChainID, n.Producer.PublicKey()))
		later := require.Value(ledger.VerifyHeader(halt.Headers[3], n.ChainID, n.Producer.PublicKey()))
		if later.GetEpoch() <= final.GetEpoch() || later.Height > final.Height {
			n.t.Fatalf("the header %+v does not replace the final block %+v", later, final)
		}
	}
}

func TestNewEpochThatKeepsTheFinalBlocksHaltsNobody(t *testing.T) {
	for _, lostCount := range []uint64{0, 1, ledger.FinalityDepth} {
		t.Run(fmt.Sprint(lostCount, " blocks replaced"), func(t *testing.T) {
			n := newTestNetwork(t, 3) // Every batch needs all nodes.
			n.produceBlocks(10)
			n.nodes[0].ledgerLink = linkRefusing
			n.resumeLedger(n.ledger.Head().Height - lostCount)
			n.produceBlocks(ledger.FinalityDepth + 8)
			n.sealWithdrawals(1)
			n.requirePayouts(1)
			n.finishInterval()
			n.requireAtLedgerHead(n.nodes...)
		})
	}
}

func TestStartingNodeSignsNothingBetweenALaterEpochsHeightAndItsHeader(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.produceBlocks(10)
	node := n.nodes[0]
	starting := controller.New(node.config, node.Chain())
	starting.OpenStartHeight()
	starting.ObserveLedgerHead(1, 3)
	starting.FixStartHeight()
	starting.TakeOutput()
	require.Equal(t, controller.Syncing, starting.GetStatus().State)
}

func TestLaterEpochAtTheFinalHeightHaltsEveryNodeThatSeesIt(t *testing.T) {
	n := newTestNetwork(t, 3)
	n.produceBlocks(10)
	n.nodes[0].ledgerLink = linkRefusing
	n.resumeLedger(ledger.ComputeFinalHeight(n.ledger.Head().Height) - 1)
	n.deliverBlocks()
	n.requireLossHalt(n.nodes[1:]...)
	require.Equal(t, controller.Live, n.nodes[0].GetStatus().State)
	n.restartNodes(n.nodes[1]) // Its status shows the new epoch to the node without a link.
	n.finishInterval()
	n.requireLossHalt(n.nodes[0])
}

// NODE-82: the peers have no ledger link. Their heads and attestations arrive before the ledger's first answer.
func TestEmptiedNodeFollowsTheLedgerBesideAThresholdOfPeersOnLostBlocks(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.produceBlocks(20)
	for _, node := range n.nodes {
		node.ledgerLink = linkRefusing
	}
	n.resumeLedger(5)
	emptied := n.nodes[0]
	n.nowMs += 10_000 // The peers send their attestations at once.
	n.restartNodes(emptied)
	emptied.ObserveLedgerHeight(emptied.engine.GetHeights().Signed)
	require.Equal(t, []uint64{21, 19}, []uint64{emptied.GetStatus().LedgerHeight, emptied.ListPeers()[0].Latest.Height})
	emptied.ledgerLink = linkWorking
	n.produceBlocks(1)
	n.requireAtLedgerHead(emptied)
	n.produceBlocks(20)
	n.requireAtLedgerHead(emptied)
	require.Equal(t, 0, emptied.replayCount)
}

// NODE-82: nothing but the setting tells the emptied node that its only peer has lost blocks.
func TestEpochMinKeepsANodeWithoutALedgerFromAPeerOnLostBlocks(t *testing.T) {
	for _, epochMin := range []uint64{0, 1} {
		t.Run(fmt.Sprint("epoch_min ", epochMin), func(t *testing.T) {
			n := newTestNetwork(t, 2)
			n.produceBlocks(20)
			for _, node := range n.nodes {
				node.ledgerLink = linkRefusing
			}
			n.resumeLedger(5)
			emptied := n.nodes[0]
			emptied.config.EpochMin = epochMin
			n.restartNodes(emptied)
			for range 20 {
				n.finishInterval()
			}
			emptied.ledgerLink = linkWorking
			n.produceBlocks(1)
			if epochMin == 0 {
				n.requireLossHalt(emptied)
			} else {
				n.requireAtLedgerHead(emptied)
			}
		})
	}
}

func TestRestartedNodeHaltsWhetherItsSnapshotOrOnlyItsSavedHeadsHaveALostBlock(t *testing.T) {
	const keptHeight = 5
	for _, snapshotHeight := range []uint64{keptHeight - 2, keptHeight, keptHeight + 1} {
		t.Run(fmt.Sprint("snapshot of block ", snapshotHeight), func(t *testing.T) {
			n := newTestNetwork(t, 1)
			n.produceBlocks(20)
			node, chain := n.nodes[0], require.Value(replay.New(n.Exchange))
			for _, block := range n.blocks[1 : snapshotHeight+1] {
				require.Value(chain.Apply(block.Encoded))
			}
			node.config.SavedHeads = node.GetHeads()
			n.resumeLedger(keptHeight)
			n.connectNode(node, n.Exchange)
			node.ReplaceChain(require.Value(replay.Restore(n.Exchange, chain.State().EncodeSnapshot())))
			node.engine.Restart(node.GetDeliveryView())
			node.nextHeight = snapshotHeight + 1
			n.deliverBlocks()
			n.requireLossHalt(node)
			require.Equal(t, node.config.SavedHeads.Headers, node.GetHeads().Headers)
		})
	}
}

func TestRestartedNodeHaltsOnlyIfItsSavedFinalBlockDiffersInTheSameEpoch(t *testing.T) {
	for replacedCount, expected := range map[uint64]controller.State{ledger.FinalityDepth: controller.Live, ledger.FinalityDepth + 1: controller.Halted} {
		t.Run(fmt.Sprint(replacedCount, " blocks replaced"), func(t *testing.T) {
			n := newTestNetwork(t, 1)
			n.produceBlocks(20)
			node := n.nodes[0]
			node.config.SavedHeads = node.GetHeads()
			n.blocks = n.blocks[:n.ledger.Head().Height-replacedCount+1]
			n.restartLedger()
			n.ledger.SetBranchMin(1)
			for range 5 {
				n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
			}
			n.restartNodes(node)
			n.produceBlocks(1)
			require.Equal(t, expected, node.GetStatus().State)
		})
	}
}

func TestReplayLowersNoReportedHead(t *testing.T) {
	n := newLiveNode(t, 0)
	blocks := n.applyEmptyBlocks(5)
	expected := n.GetHeads().Headers
	n.ReplaceChain(require.Value(replay.New(n.genesis)))
	require.NoError(t, n.applyEncoded(blocks[0]))
	require.Equal(t, expected, n.GetResumptionView().Heads.Headers)
}

// The node without a link first sees the new epoch above its own head, so no single header proves the loss.
func TestNodeOnLostBlocksHaltsWithoutAHeartbeatBehindPeersThatHavePassedIt(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.produceBlocks(10)
	outdated, emptied := n.nodes[0], n.nodes[1]
	outdated.ledgerLink, emptied.ledgerLink = linkRefusing, linkRefusing
	n.resumeLedger(3)
	for range 20 {
		n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
	}
	emptied.config.EpochMin = 1
	n.restartNodes(emptied)
	outdated.SetPrices(map[protocol.MarketID]uint64{0: 1})
	before := outdated.GetCounters()
	emptied.ledgerLink = linkWorking
	n.produceBlocks(5)
	n.requireAtLedgerHead(emptied)
	if halt := outdated.GetStatus().Halt; halt == nil || halt.Reason != controller.HaltFinalFork {
		t.Errorf("the halt is %+v, expected a final fork", halt)
	}
	require.Equal(t, before.HeartbeatsSent, outdated.GetCounters().HeartbeatsSent)
}

func TestHeartbeatWaitsForABlockOfTheLedgersEpoch(t *testing.T) {
	n := newLiveNode(t, 0)
	sentCount := n.GetCounters().HeartbeatsSent
	n.SetPrices(map[protocol.MarketID]uint64{0: 1})
	n.ObserveLedgerHead(1, 5)
	n.runAt(0)
	require.Equal(t, sentCount, n.GetCounters().HeartbeatsSent)
}

package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// newRelayedNetwork returns a network whose node 0 has reached the ledger through node 1 for some blocks.
func newRelayedNetwork(t *testing.T) (*testNetwork, *testNode) {
	n := newWarmNetwork(t, 3)
	node := n.nodes[0]
	require.Equal(t, false, node.GetStatus().IsRelayed)
	node.ledgerLink = linkSilent
	n.produceBlocks(3)
	require.Equal(t, true, node.GetStatus().IsRelayed)
	return n, node
}

func TestRelayedNodeReplacesASourceThatDropsItsHeartbeats(t *testing.T) {
	n, node := newRelayedNetwork(t)
	n.nodes[1].areRequestsLost = true
	node.SetPrices(map[protocol.MarketID]uint64{0: 7})
	n.produceBlocks(6)
	require.Equal(t, 7, n.getOperator(0).Feed[0])
}

func TestCallThroughASilentSourceTimesOut(t *testing.T) {
	n, node := newRelayedNetwork(t)
	n.cutLinks(linkSilent, func(a, b int) bool { return a == 0 && b == 1 })
	node.SetPrices(map[protocol.MarketID]uint64{0: 7})
	n.deliverBlocks()
	n.produceBlocks(15)
	require.Equal(t, 7, n.getOperator(0).Feed[0])
}

func TestRelayedNodeLearnsTheLedgerHeightBeforeItAppliesTheBlock(t *testing.T) {
	n := newWarmNetwork(t, 2)
	node := n.nodes[0]
	node.ledgerLink = linkSilent
	node.blockDelayMs = 2 * blockIntervalMs
	n.produceBlocks(1)
	n.finishInterval()
	require.Equal(t, n.ledger.Head().Height, node.GetStatus().LedgerHeight)

	node.ObserveLedgerHeight(n.ledger.Head().Height)
	require.Equal(t, true, node.GetStatus().IsRelayed)
	node.ledgerLink = linkWorking
	n.deliverBlocks()
	require.Equal(t, false, node.GetStatus().IsRelayed)
}

// newPartitionWithRelayedNodes returns 10 nodes with an unpaid batch, of which the first 6 have just lost the ledger.
// A partition keeps the collectors below the threshold, so every signature must be posted.
func newPartitionWithRelayedNodes(t *testing.T) *testNetwork {
	n := newWarmNetwork(t, 10)
	n.cutLinks(linkRefusing, func(a, b int) bool { return a%2 != b%2 })
	n.sealWithdrawals(1)
	n.finishInterval()
	n.nowMs--
	for _, node := range n.nodes[:6] {
		node.ledgerLink = linkRefusing
	}
	return n
}

// The nodes learn the height of a fork's tip from the ledger, and lose that link before its blocks arrive.
func TestNodesThatLoseTheLedgerAfterAForksHeightPostInTheSameInterval(t *testing.T) {
	n := newPartitionWithRelayedNodes(t)
	for _, node := range n.nodes[:6] {
		node.AdvanceTime(n.nowMs)
		node.ObserveLedgerHeight(n.ledger.Head().Height + 1)
	}
	n.produceFork(2, ledgerapi.ForkReorder)
	n.requirePayouts(0, 1)
}

func TestPostGoesThroughPeersAsSoonAsTheLedgerRefusesTheConnection(t *testing.T) {
	n := newWarmNetwork(t, 10)
	n.cutLinks(linkRefusing, func(a, b int) bool { return a%2 != b%2 })
	n.sealWithdrawals(1)
	for _, node := range n.nodes[:6] {
		node.ledgerLink = linkRefusing
	}
	n.requirePayouts(0, 1)
}

func TestMirrorThatReportsHeightsButRefusesStreamsDelaysNoPayout(t *testing.T) {
	n := newWarmNetwork(t, 10)
	for _, node := range n.nodes[:4] {
		node.ledgerLink, node.seesHeights = linkRefusing, true
	}
	n.requireLatency(8, 1, 1)
}

// Earlier batches fill the block after the restart, so that block misses no batch.
func TestRelayedNodeRepeatsALostPostOnceAfterAFullBlock(t *testing.T) {
	report := delivery.Report{Routes: []delivery.Route{{Key: getSignerKey(1)}}}
	for name, reportBeforeBlock := range map[string]delivery.Report{"relayed before the block": report, "relayed after the block": {}} {
		t.Run(name, func(t *testing.T) {
			n := newLiveNode(t, 0)
			n.HandleDeliveryReport(reportBeforeBlock)
			n.sealRefunds(ledger.TransfersPerBlockMax)
			n.sealRefunds(ledger.TransfersPerBlockMax / 2)
			n.runAt(0)
			require.Equal(t, 2, n.GetCounters().SignaturesPosted)

			n.mempool = nil
			n.executeOldestBatch()
			n.runAt(0)
			n.HandleDeliveryReport(report)
			n.runAt(0)
			require.Equal(t, 3, n.GetCounters().SignaturesPosted)
			n.runAt(2_999)
			require.Equal(t, 4, n.GetCounters().SignaturesPosted) // Only that of the forced batch follows.
		})
	}
}

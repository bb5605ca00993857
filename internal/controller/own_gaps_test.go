package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNetwork) getBondPrice() uint64 { return n.getLastState().Signers().Prices()[0] }

// placeLowAsk lets the default feed fall from 4 to 0.1.
func (n *testNetwork) placeLowAsk() {
	n.submitLine(workload.Line{Op: workload.OpOrder, ID: 1, Side: protocol.Sell, Price: 100, Quantity: 500 * workload.Unit})
}

// SIGNER-1: no node has a peer, and each call to the ledger takes a block.
func TestNodeThatPostsInEveryBlockSendsHeartbeats(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.cutLinks(linkRefusing, func(a, b int) bool { return a != b })
	for _, node := range n.nodes {
		node.defersCalls = true
	}
	sentCount := n.nodes[0].GetCounters().HeartbeatsSent
	for range 60 {
		n.sealWithdrawals(1)
		for _, node := range n.nodes {
			for _, output := range node.deferredCalls {
				n.callLedger(node, output)
			}
			node.deferredCalls = nil
		}
		n.deliverBlocks()
	}
	if sentCount = n.nodes[0].GetCounters().HeartbeatsSent - sentCount; sentCount < 5 {
		t.Errorf("the node sent %d heartbeats in six heartbeat intervals", sentCount)
	}
}

// requirePriceOutlastsRestart stops three of four nodes for downBlocks, restarts them in sourceState, and requires their configured price for 25 blocks.
func requirePriceOutlastsRestart(t *testing.T, downBlocks int, sourceState controller.PriceSourceState) *testNetwork {
	n := startTestNetwork(t, workload.NewGenesis(2, 1_000*workload.Unit, 4, 5_000*workload.Unit))
	for _, node := range n.nodes {
		node.SetPrices(map[protocol.MarketID]uint64{0: 4_000})
	}
	n.placeLowAsk()
	n.produceBlocks(50)
	n.stopNodes(n.nodes[:3]...)
	n.produceBlocks(downBlocks)
	for _, node := range n.nodes[:3] {
		n.connectNode(node, n.Exchange)
		node.SetPriceSourceState(sourceState)
	}
	for range 25 {
		n.produceBlocks(1)
		require.Equal(t, 4_000, n.getBondPrice())
	}
	return n
}

// SIGNER-6.
func TestRestartedNodeReportsNoOtherPriceUntilItsSourceAnswers(t *testing.T) {
	for _, downBlocks := range []int{0, 50} {
		n := requirePriceOutlastsRestart(t, downBlocks, controller.PriceSourceUnanswered)
		require.Equal(t, downBlocks > 0, n.getLastState().Signers().IsPriceStale())
		for _, node := range n.nodes[:3] {
			node.SetPriceSourceState(controller.PriceSourceSettled)
		}
		if n.produceBlocks(12); n.getBondPrice() >= 4_000 {
			t.Errorf("the price is %d although the source is settled without one", n.getBondPrice())
		}
	}
}

// SIGNER-30: a report that abstains marks no price as configured.
func TestNodeThatHasAbstainedRemembersItsConfiguredMarkets(t *testing.T) {
	requirePriceOutlastsRestart(t, 50, controller.PriceSourceStarting)
}

// SIGNER-2.
func TestPriceStepsArePunctualInTheFastProfile(t *testing.T) {
	t.Parallel()
	genesis := workload.NewGenesis(2, 1_000*workload.Unit, 4, 5_000*workload.Unit)
	genesis.Profile = ledger.ProfileFast
	n := startTestNetwork(t, genesis)
	n.placeLowAsk()
	var stepHeights []uint64
	for price := n.getBondPrice(); len(stepHeights) < 4; price = n.getBondPrice() {
		if n.produceBlocks(1); n.getBondPrice() != price {
			stepHeights = append(stepHeights, n.ledger.Head().Height)
		}
	}
	for index := range stepHeights[1:] {
		require.Equal(t, 120, stepHeights[index+1]-stepHeights[index])
	}
}

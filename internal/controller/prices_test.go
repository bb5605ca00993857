package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The node is live during the 45 blocks, live and far behind the ledger, or still syncing.
func TestHeartbeatReportsTheFeedOfTheAppliedBlocks(t *testing.T) {
	for _, ledgerHeights := range [][]uint64{{0}, {0, 1_000}, {45}} {
		n := newSyncingNode(t, 0)
		for _, height := range ledgerHeights {
			n.ObserveLedgerHeight(height)
			n.runAt(0)
		}
		ask := protocol.PlaceOrder{Side: protocol.Sell, Price: 3_500, Quantity: 1_000}
		n.applyBlock(n.producer.NewOperations(replaytest.TraderAddress(0), ask))
		n.applyEmptyBlocks(44)
		n.ObserveLedgerHeight(2_000)
		n.runAt(0)
		n.applyBlock()
		operator, _ := n.Chain().State().Signers().FindOperatorByKey(getSignerKey(0))
		require.Equal(t, ask.Price, operator.Feed[replaytest.KALCoin])
	}
}

// The heartbeat is built before the pause in which the feed normally samples the head.
func TestReportedPriceTakesAStepInEachHeartbeatInterval(t *testing.T) {
	n := newTestNetwork(t, 7)
	initialPrice := n.Exchange.Markets[0].InitialPrice
	n.submitOperations(n.TraderKey(0), protocol.WrapOperations(protocol.PlaceOrder{Side: protocol.Sell, Price: initialPrice / 10, Quantity: 100 * workload.Unit}))
	n.produceBlocks(91) // 21 blocks for the ask to count, and seven steps of 10.
	require.Equal(t, initialPrice/10, n.nodes[0].Chain().State().Signers().Prices()[0])
}

func TestExpiryOfStoppedNodesFeedsAllowsNoSecondStepInTenBlocks(t *testing.T) {
	t.Parallel()
	for firstStopped := range 6 {
		n := startTestNetwork(t, workload.NewGenesis(1, 1_000*workload.Unit, 7, 5_000*workload.Unit))
		n.submitOperations(n.TraderKey(0), protocol.WrapOperations(protocol.PlaceOrder{Side: protocol.Sell, Price: 40, Quantity: 100 * workload.Unit}))
		n.produceBlocks(15)
		n.stopNodes(n.nodes[firstStopped : firstStopped+2]...)
		var prices []uint64
		for index := range 80 {
			n.produceBlocks(1)
			prices = append(prices, n.listRunningNodes()[0].Chain().State().Signers().Prices()[0])
			if earlier := prices[max(0, index-10)]; prices[index]*100 < earlier*70 {
				t.Fatalf("without nodes %d and %d, the price fell from %d to %d in 10 blocks", firstStopped, firstStopped+1, earlier, prices[index])
			}
		}
		require.Equal(t, true, prices[79] < prices[0]/4)
	}
}

func TestAbstentionAllowsNoSecondStepInTenBlocks(t *testing.T) {
	t.Parallel()
	for abstainerIndex := range 5 {
		n := startTestNetwork(t, workload.NewGenesis(1, 1_000*workload.Unit, 5, 5_000*workload.Unit))
		n.submitOperations(n.TraderKey(0), protocol.WrapOperations(protocol.PlaceOrder{Side: protocol.Sell, Price: 40, Quantity: 100 * workload.Unit}))
		var prices []uint64
		for index := range 61 {
			n.produceBlocks(1)
			prices = append(prices, n.nodes[0].Chain().State().Signers().Prices()[0])
			if earlier := prices[max(0, index-10)]; prices[index]*100 < earlier*70 {
				t.Fatalf("after node %d abstained, the price fell from %d to %d in 10 blocks", abstainerIndex, earlier, prices[index])
			}
			if prices[index] < prices[0] {
				n.nodes[abstainerIndex].SetPrices(map[protocol.MarketID]uint64{0: 0})
			}
		}
		require.Equal(t, true, prices[60] < prices[0]/4) // Four steps, so the abstention delayed none beyond its interval.
	}
}

func TestPriceStepsCauseExtraHeartbeatsOnlyUntilThePriceArrives(t *testing.T) {
	n := newTestNetwork(t, 5)
	countHeartbeats := func(blockCount int) uint64 {
		earlierCount := n.nodes[0].GetCounters().HeartbeatsSent
		n.produceBlocks(blockCount)
		return n.nodes[0].GetCounters().HeartbeatsSent - earlierCount
	}
	askPrice := n.Exchange.Markets[0].InitialPrice / 10
	n.submitOperations(n.TraderKey(0), protocol.WrapOperations(protocol.PlaceOrder{Side: protocol.Sell, Price: askPrice, Quantity: 100 * workload.Unit}))
	if count := countHeartbeats(100); count > 10+6 {
		t.Errorf("a fall of seven steps caused %d heartbeats in 100 blocks, expected at most 16", count)
	}
	require.Equal(t, 5, countHeartbeats(50))
}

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

package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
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

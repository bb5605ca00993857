package server

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

var sellerWithdrawal = protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: seller}

// expectPromises checks NextUpdateMs of the first update of a wait until finality, and of a heartbeat after it.
func expectPromises(t *testing.T, server *Server, waits []transactionWait, expectedFirstMs, expectedSecondMs int64) {
	t.Helper()
	for index := range waits {
		waits[index].mayHaveChanged.Store(true)
	}
	w := &waiter{server: server, waits: waits, until: api.StageFinal}
	for _, expectedMs := range []int64{expectedFirstMs, expectedSecondMs} {
		summary := require.Value(w.refreshWaits(newClientContext(t, "client")))
		require.Equal(t, expectedMs, summary.computeUpdateInterval(0, 2*time.Second).Milliseconds())
		require.Equal(t, 20*time.Second, summary.computeUpdateInterval(time.Hour, 2*time.Second))
		w.takeUpdate(0)
	}
}

func TestOrderInMempoolSkipsOneHeartbeatButWithdrawalNone(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	ctx := newClientContext(t, "client")
	encoded := [][]byte{signSellerOperation(0, newOrder(1, protocol.Sell, 4_000, 1_000)).Encode(), signSellerOperation(1, sellerWithdrawal).Encode()}
	receipts := require.Value(n.server.forwardTransactions(ctx, encoded, true))
	n.server.waitForResult(ctx, receipts[1])
	expectPromises(t, n.server, newReceiptWaits(receipts[:1]), 3800, 2000)
	expectPromises(t, n.server, newReceiptWaits(receipts), 2000, 2000)
}

func TestUpdatePromisesLongSilenceOnlyIfNothingButFinalityIsAwaited(t *testing.T) {
	n := startTestNode(t, withGatewayRole)
	noOp, withdrawal := n.NewOperations(buyer, protocol.NoOp{}), n.NewOperations(seller, sellerWithdrawal)
	newWaits := func() []transactionWait {
		n.waitForCompleteHistory()
		return []transactionWait{{id: computeID(noOp)}, {id: computeID(withdrawal)}}
	}
	n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 9000, ""), withdrawal, noOp)
	expectPromises(t, n.server, newWaits()[:1], 8000, 8000)
	expectPromises(t, n.server, newWaits(), 2000, 2000)
	n.publishBlock(n.GetOutstandingBatches()...)
	expectPromises(t, n.server, newWaits(), 8000, 8000)
}

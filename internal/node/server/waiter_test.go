package server

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newClientContext(t *testing.T, key string) context.Context {
	return context.WithValue(t.Context(), clientContextKey{}, client{key: key})
}

func TestWaitsOfOneClientReportOutcomesAtBoundedRate(t *testing.T) {
	n := startTestNode(t, withGatewayRole, func(options *Options) { options.RequestsPerSecondMax = 1 })
	large := n.NewOperations(seller, slices.Repeat([]protocol.Operation{protocol.CancelOrder{ID: 1}}, ledger.OperationsMax)...)
	n.publishBlock(large)
	n.waitForCompleteHistory()
	newWaiter := func() *waiter {
		w := &waiter{server: n.server, waits: make([]transactionWait, 3), until: api.StageIncluded}
		for index := range w.waits {
			w.waits[index].id = computeID(large)
			w.waits[index].mayHaveChanged.Store(true)
		}
		return w
	}
	expectStages := func(w *waiter, clientKey string, expected ...api.Stage) {
		t.Helper()
		require.Value(w.refreshWaits(newClientContext(t, clientKey)))
		require.Equal(t, expected, []api.Stage{w.waits[0].stage, w.waits[1].stage, w.waits[2].stage})
	}
	limited := newWaiter()
	expectStages(limited, "limited", api.StageIncluded, api.StageMempool, api.StageMempool)
	expectStages(newWaiter(), "limited", api.StageMempool, api.StageMempool, api.StageMempool)
	// The postponed outcome follows without another change of the transaction, once there is rate for it.
	expectStages(limited, "other", api.StageIncluded, api.StageIncluded, api.StageMempool)
}

func TestOpenRequestDoesNotKeepRefusedTransactionInMemory(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	unsigned := signSellerOperation(0, protocol.NoOp{})
	unsigned.Signatures = nil
	ctx := newClientContext(t, "client")
	receipts := require.Value(n.server.forwardTransactions(ctx, [][]byte{unsigned.Encode(), signSellerOperation(1, protocol.NoOp{}).Encode()}, true))
	refused := weak.Make(receipts[0].GetTransaction())
	w := &waiter{server: n.server, waits: newReceiptWaits(receipts), until: api.StageFinal}
	w.waits[0].mayHaveChanged.Store(true)
	require.Equal(t, false, require.Value(w.refreshWaits(ctx)).isDone)
	runtime.GC()
	require.Equal(t, true, refused.Value() == nil)
	runtime.KeepAlive(w)
}

func TestWaitFollowsRefundOfOrderThatItsOwnBlockEvicted(t *testing.T) {
	n := startTestNode(t, withGatewayRole)
	transactions := []ledger.IncludedTransaction{
		n.NewDeposit(buyer, replaytest.Coin, 4_000_000, ""), n.NewOperations(buyer, newOrder(7, protocol.Buy, 4_000, 1_000_000)),
	}
	for operator := range historytest.OperatorCount {
		transactions = append(transactions, n.NewOperations(replaytest.OwnerKey(operator).Address(), protocol.PriceFeed{Prices: []uint64{100, 0, 0, 0, 0, 0}}))
	}
	expectStage := func(expected api.Stage) {
		t.Helper()
		n.waitForCompleteHistory()
		progress := getJSON[api.SubmissionUpdate](n, "/v1/submissions/%s?until=included", computeID(transactions[1])).Transactions[0]
		require.Equal(t, expected, progress.Stage)
		require.Equal(t, expected == api.StagePaid, hasReached(&progress, api.StagePaid))
	}
	n.publishBlock(transactions...)
	expectStage(api.StageIncluded)
	n.publishBlock(n.GetOutstandingBatches()...)
	expectStage(api.StagePaid)
}

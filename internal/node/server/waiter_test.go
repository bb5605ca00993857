package server

import (
	"context"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newClientContext(t testing.TB, key string) context.Context {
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

func TestWaitsAreLimitedForEachClientAndReleased(t *testing.T) {
	n := startTestNode(t, withGatewayRole, func(options *Options) { options.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")} })
	included := n.NewOperations(seller, protocol.CancelOrder{ID: 1})
	n.publishBlock(included)
	n.waitForCompleteHistory()
	sendWait := func(address string) testResponse {
		return n.sendRequest(http.MethodGet, api.SubmissionsPath+"/"+computeID(included).String()+"?until=included", "", "X-Forwarded-For", address)
	}
	const limitedAddress = "192.0.2.1"
	for range waitsPerClientMax - 1 {
		require.Value(n.server.limits.admitWait(client{key: limitedAddress}))
	}
	require.Equal(t, http.StatusOK, sendWait(limitedAddress).statusCode)
	require.Value(n.server.limits.admitWait(client{key: limitedAddress}))
	n.expectRefusal(sendWait(limitedAddress), http.StatusTooManyRequests, api.CodeRateLimited, "too many waiting requests")
	require.Equal(t, http.StatusOK, sendWait("192.0.2.2").statusCode)
	require.Equal(t, 0, n.server.limits.heldConnections.Load())
	n.status.Store(&NodeStatus{State: api.StateSyncing})
	n.expectRefusal(sendWait("192.0.2.2"), http.StatusServiceUnavailable, api.CodeSyncing, "syncing")
}

func TestWaitsReportLedgersAnswers(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	ctx, admitted := newClientContext(t, "client"), signSellerOperation(0, protocol.NoOp{})
	encoded := [][]byte{admitted.Encode(), signSellerOperation(0, protocol.CancelOrder{ID: 1}).Encode()}
	receipts := require.Value(n.server.forwardTransactions(ctx, encoded, true))
	n.server.waitForResult(ctx, receipts[1])
	require.Equal(t, api.StageMempool, require.Value(n.server.findProgress(ctx, &transactionWait{id: admitted.ComputeID()})).Stage)
	require.Equal(t, ledger.SubmitSequenceConflict, require.Value(n.server.findProgress(ctx, &newReceiptWaits(receipts)[1])).Refusal.Code)
}

func TestWaitFollowsWithdrawalThatOnlyHistoryHas(t *testing.T) {
	n := startTestNode(t) // A signer indexes no block before its first client.
	withdrawal := n.NewOperations(seller, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: seller})
	n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 9000, ""), withdrawal)
	n.waitForCompleteHistory()
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicTransactionPrefix + computeID(withdrawal).String()})
	require.Equal(t, api.MessageSubscribed, stream.readMessage().Type)
	require.Equal(t, api.StageIncluded, stream.readMessage().Transaction.Stage)
	n.publishBlock(n.GetOutstandingBatches()...)
	waittest.WaitUntil(t, "the payment is reported", func() bool { return stream.readMessage().Transaction.Stage == api.StagePaid })
	require.Equal(t, 0, n.server.gateway.Outcomes.FindHeight(computeID(withdrawal)))
}

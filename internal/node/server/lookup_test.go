package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNode) getOutcomes(transaction ledger.IncludedTransaction) []api.OperationOutcome {
	n.t.Helper()
	return getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transaction)).Operations
}

func TestWithdrawalIsTrackedFromQueueToPayment(t *testing.T) {
	n := startTestNode(t)
	withdraw := protocol.Withdraw{Asset: replaytest.Coin, Amount: 10, To: seller}
	withdrawal := n.NewOperations(buyer, withdraw)
	fullBatch := n.NewOperations(buyer, slices.Repeat([]protocol.Operation{withdraw}, ledger.TransfersPerBlockMax)...)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""), fullBatch, withdrawal)
	expected := api.Payout{
		ID: protocol.ComputePayoutID(replaytest.ChainID, computeID(withdrawal), 0), Kind: "withdrawal", Owner: buyer, To: seller,
		Asset: "COIN", Amount: "0.010", Status: api.PayoutQueued, QueuePosition: 501,
		Cause: api.Inclusion{Height: 1, TimestampMs: n.Events[0].Source.TimestampMs, TransactionID: computeID(withdrawal)},
	}
	expectPayout := func() {
		t.Helper()
		require.Equal(t, expected, *n.getOutcomes(withdrawal)[0].Payout)
		require.Equal(t, expected, getJSON[api.PayoutLookup](n, "/v1/payouts/%s", expected.ID).Payout)
		require.Equal(t, expected, getJSON[api.Page[api.Payout]](n, "/v1/accounts/%s/payouts", buyer).Items[0])
		if expected.Status != api.PayoutPaid {
			require.Equal(t, expected, getJSON[api.Queue](n, "/v1/queue?limit=1000").Next[expected.QueuePosition-1])
		}
	}
	expectPayout()
	queue := getJSON[api.Queue](n, "/v1/queue")
	require.Equal(t, true, queue.History.Complete)
	require.Equal(t, []int{500, 1, 2, 1}, []int{queue.SealedCount, queue.WithdrawalCount, queue.DrainBlocks, len(queue.Batches)})

	sealed := n.publishBlock(n.GetOutstandingBatches()...).Sealed[0]
	expected.Status, expected.QueuePosition, expected.BatchID = api.PayoutSealed, 1, sealed.ID
	expectPayout()

	n.publishBlock(replaytest.IncludeBatch(sealed))
	n.Fork(1)
	n.publishBlock()
	expected.Cause.Final = true
	expectPayout()

	paying := n.publishBlock(replaytest.IncludeBatch(sealed))
	expected.Status, expected.QueuePosition = api.PayoutPaid, 0
	expected.Payment = &api.Inclusion{Height: 4, TimestampMs: paying.Source.TimestampMs, TransactionID: sealed.ID}
	expectPayout()
	require.Equal(t, expected, *n.getOutcomes(replaytest.IncludeBatch(sealed))[0].Payout)
}

func TestRefundedDepositNamesReasonAndRefund(t *testing.T) {
	n := startTestNode(t)
	deposit := n.NewDeposit(buyer, replaytest.USD, 2_500, "by 5 KAL")
	n.publishBlock(deposit)
	batch := n.publishBlock(n.GetOutstandingBatches()...).Executed[0]
	outcome := n.getOutcomes(deposit)[0]
	require.Equal(t,

		[]string{"deposit", "unreadable_memo", api.DepositRefunded, "deposit_refund", "2.500"}, []string{outcome.Kind, outcome.Reason.Code, outcome.Deposit.Status, outcome.Payout.Kind, outcome.Payout.Amount})

	require.Equal(t, outcome.Payout.ID, outcome.Deposit.RefundID)
	if !strings.Contains(outcome.Summary, outcome.Reason.Explanation) || !strings.Contains(outcome.Summary, batch.ID.String()) {
		t.Errorf("summary %q lacks the reason or the paying transaction", outcome.Summary)
	}
}

func TestEvictedOrderNamesItsRefund(t *testing.T) {
	n := startTestNode(t)
	placement := n.NewOperations(buyer, newOrder(7, protocol.Buy, 4_000, 1_000_000))
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 4_000_000, ""), placement)
	limit := getJSON[api.Limit](n, "/v1/limit")
	require.Equal(t, []string{"10000.000", "1000.000", "2500.000", "4000.000"}, []string{limit.Limit, limit.HeldValue, limit.AccountLimit, limit.Assets[0].Held})

	var feeds []ledger.IncludedTransaction
	for operator := range historytest.OperatorCount {
		feeds = append(feeds,
			n.NewOperations(replaytest.OwnerKey(operator).Address(), protocol.PriceFeed{Prices: []uint64{100, 0, 0, 0, 0, 0}}))
	}
	n.publishBlock(feeds...)
	lookup := getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/7", buyer)
	require.Equal(t,

		[]string{api.OrderCancelled, "evicted", "limit_refund", api.PayoutSealed, "4000.000"}, []string{lookup.Order.Status, lookup.Order.Reason.Code, lookup.Refund.Kind, lookup.Refund.Status, lookup.Refund.Amount})

	require.Equal(t, "The reference price of KAL/COIN fell from 4.000 to 0.100.", lookup.Eviction.Cause)
	require.Equal(t, lookup.Refund, n.getOutcomes(placement)[0].Payout)
	samples := getJSON[api.Page[api.LimitSample]](n, "/v1/limit/history").Items
	require.Equal(t, []string{"0.000", "1000.000"}, []string{samples[0].HeldValue, samples[1].HeldValue})
}

func TestReusedOrderIDResolvesToEachTransactionsOwnOrder(t *testing.T) {
	n := startTestNode(t)
	first := n.NewOperations(seller, newOrder(1, protocol.Sell, 5_000, 1_000))
	second := n.NewOperations(seller, protocol.ReplaceOrder{ID: 1, Order: newOrder(1, protocol.Sell, 6_000, 1_000)})
	n.publishBlock(first, second, n.NewOperations(seller, newOrder(1, protocol.Sell, 7_000, 1_000)))
	require.Equal(t, "replaced", n.getOutcomes(first)[0].Order.Reason.Code)
	require.Equal(t, api.OrderOpen, n.getOutcomes(second)[0].Order.Status)

	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 6_000, ""),
		n.NewOperations(buyer, newOrder(1, protocol.Buy, 6_000, 1_000)))
	lateReplacement := n.NewOperations(seller, protocol.ReplaceOrder{ID: 1, Order: newOrder(1, protocol.Sell, 8_000, 1_000)})
	n.publishBlock(lateReplacement)
	require.Equal(t, "unknown_order", n.getOutcomes(lateReplacement)[0].Reason.Code)
	require.Equal(t, api.OrderFilled, n.getOutcomes(second)[0].Order.Status)
	require.Equal(t, api.OrderFilled, getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/1", seller).Order.Status)
}

func TestCancellationNamesItsOrder(t *testing.T) {
	n := startTestNode(t)
	cancellations := n.NewOperations(seller, protocol.CancelOrder{ID: 2}, protocol.CancelAll{Market: replaytest.KALCoin})
	n.publishBlock(n.NewOperations(
		seller,
		newOrder(
			1,
			protocol.Sell,
			5_000,
			1_000,
		),
		newOrder(2, protocol.Sell, 5_100, 1_000),
		newOrder(3, protocol.Sell, 5_200, 1_000),
	), cancellations)
	outcomes := n.getOutcomes(cancellations)
	require.Equal(t, []string{
		"Order 2 (sell 1.000 KAL/COIN at 5.100) was cancelled in block 1 (not yet final), with 0.000 filled. The owner cancelled the order.",
		"All open orders in KAL/COIN were cancelled. This covers 2 orders of account " + seller.String() + ".",
	}, []string{outcomes[0].Summary, outcomes[1].Summary})

}

func TestEveryOperationOfTransactionHasOutcome(t *testing.T) {
	n := startTestNode(t)
	trading := n.NewOperations(buyer, newOrder(9, protocol.Buy, 4_000, 1_000), protocol.PlaceOrder{Market: 99},
		protocol.TransferToken{Asset: replaytest.ORE, Amount: 1_500, To: seller}, protocol.Unbond{})
	trading.Operations = append(trading.Operations, ledger.Operation{Data: []byte("text")})
	operating := n.NewOperations(replaytest.OwnerKey(0).Address(),
		protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 25, ActivationHeight: 500}, protocol.ClaimFees{})
	n.publishBlock(trading, operating)
	var actual []string
	outcomes := append(n.getOutcomes(trading), n.getOutcomes(operating)...)
	for _, outcome := range outcomes {
		if outcome.Reason != nil {
			outcome.Status += " " + outcome.Reason.Code
		}
		actual = append(actual, outcome.Kind+" "+outcome.Status)
	}
	require.Equal(t, []string{
		"place_order rejected insufficient_balance", "place_order rejected unknown_market", "transfer_token applied",
		"unbond rejected not_operator", "malformed rejected malformed_operation", "vote applied", "claim_fees rejected no_fees",
	}, actual)

	require.Equal(t, []api.TokenTransfer{*outcomes[2].TokenTransfer}, getJSON[api.Page[api.TokenTransfer]](n, "/v1/accounts/%s/transfers", seller).Items)

	require.Equal(t, api.OrderRejected, getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/9", buyer).Order.Status)
}

func TestLedgerExplainsTransactionThatHistoryLacks(t *testing.T) {
	n := startTestNode(t)
	wallet := n.NewTransaction(buyer, ledger.Operation{Transfer: &ledger.Transfer{To: seller, Coin: "COIN", Amount: 1}})
	id := computeID(wallet)
	n.expectError("/v1/transactions/"+id.String(), http.StatusNotFound, api.CodeNotFound, "does not exist as of block 0")
	for _, status := range []ledgerapi.TransactionStatus{{State: ledgerapi.StatePending}, {State: ledgerapi.StateIncluded, Height: 1}} {
		n.ledger.statuses.Store(id, status)
		require.Equal(t, api.TransactionPending, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", id).Status)
	}
	n.publishBlock(wallet)
	n.publishBlock()
	n.publishBlock()
	require.Equal(t, "The transaction is in block 1 (final) and had no effect on the exchange. It sent 0.001 COIN to "+seller.String()+
		", which is not the custody account.", getJSON[api.TransactionLookup](n, "/v1/transactions/%s", id).Summary)
}

func TestAbsenceIsNotClaimedDuringBackfill(t *testing.T) {
	n := startTestNode(t)
	n.backfillMutex.Lock()
	deposit := n.NewDeposit(buyer, replaytest.Coin, 5_000, "withdraw 1 COIN")
	unpaid := n.ApplyBlock(deposit).Queued[0]
	for range 299 {
		n.ApplyBlock()
	}
	n.publishBlock()
	n.publishBlock()

	page := getJSON[api.Page[api.Deposit]](n, "/v1/accounts/%s/deposits", buyer)
	require.Equal(t, api.Coverage{Missing: []api.HeightRange{{From: 1, To: 300}}, RetainedFrom: 1}, *page.History)
	n.expectError("/v1/transactions/"+computeID(deposit).String(), http.StatusServiceUnavailable,
		api.CodeHistoryUnavailable, "backfilling")
	n.expectError("/v1/blocks/1", http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "backfill block 1")
	require.Equal(t, n.Events[299].Checkpoint, getJSON[api.Block](n, "/v1/blocks/300").Checkpoint)
	require.Equal(t, api.PayoutSealed, getJSON[api.PayoutLookup](n, "/v1/payouts/%s", unpaid.ID).Payout.Status)

	n.backfillMutex.Unlock()
	n.waitForCompleteHistory()
	require.Equal(t, "5.000", n.getOutcomes(deposit)[0].Deposit.Amount)
}

func TestBatchLookupSelectsOnePayout(t *testing.T) {
	n := startTestNode(t)
	withdrawal := protocol.Withdraw{Asset: replaytest.Coin, Amount: 1000, To: buyer}
	batch := n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 5000, ""), n.NewOperations(buyer, withdrawal, withdrawal, withdrawal)).Sealed[0]
	n.publishBlock(n.GetOutstandingBatches()...)
	require.Equal(t, 3, len(getJSON[api.TransactionLookup](n, "/v1/transactions/%s", batch.ID).Operations))
	outcomes := getJSON[api.TransactionLookup](n, "/v1/transactions/%s?payout_id=%s", batch.ID, batch.Payouts[2].ID).Operations
	require.Equal(t, []any{1, 2, batch.Payouts[2].ID}, []any{len(outcomes), outcomes[0].Index, outcomes[0].Payout.ID})
}

func TestStaleNodeReportsNoOrderOrPayoutAsAbsent(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock()
	n.waitForCompleteHistory()
	paths := []string{"/v1/accounts/" + ledger.Address{1}.String() + "/orders/7", "/v1/payouts/" + protocol.PayoutID{1}.String()}
	for _, path := range paths {
		n.expectError(path, http.StatusNotFound, api.CodeNotFound, "does not exist")
	}
	stale := n.GetStatus()
	stale.IsLedgerUnreachable = true
	n.status.Store(&stale)
	for _, path := range paths {
		n.expectError(path, http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "is stale")
	}
	// The ledger confirms the absence of a transaction.
	n.expectError("/v1/transactions/"+ledger.Hash{1}.String(), http.StatusNotFound, api.CodeNotFound, "does not exist")
}

func TestStaleNodeOnAnEVMChainReportsNoTransactionAsAbsent(t *testing.T) {
	n := startTestNode(t, func(options *Options) {
		options.Genesis = new(*options.Genesis)
		options.Genesis.ChainID = "eip155-1337-0000000000000000000000000000000000000001"
	})
	n.publishBlock()
	n.waitForCompleteHistory()
	path := "/v1/transactions/" + ledger.Hash{1}.String()
	n.expectError(path, http.StatusNotFound, api.CodeNotFound, "does not exist")
	stale := n.GetStatus()
	stale.IsLedgerUnreachable = true
	n.status.Store(&stale)
	n.expectError(path, http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "is stale")
}

func TestBackfillingNodeReportsNoClosedOrderThatAMissingBlockMaySupersede(t *testing.T) {
	source := startTestNode(t)
	source.publishBlock(source.NewOperations(seller, newOrder(7, protocol.Sell, 4_100, 1_000), protocol.CancelOrder{ID: 7}))
	for range 10 {
		source.publishBlock()
	}
	n := newTestNode(t, source.Network)
	n.options.Ledger = truncatedLedger{n.ledger, 8}
	n.startServer()
	n.publishBlock(n.NewOperations(seller, newOrder(8, protocol.Sell, 4_100, 1_000), protocol.CancelOrder{ID: 8}, newOrder(9, protocol.Sell, 4_100, 1_000)))
	path := "/v1/accounts/" + seller.String() + "/orders/"
	require.Equal(t, api.OrderCancelled, getJSON[api.OrderLookup](n, "%s8", path).Order.Status)
	require.Equal(t, api.OrderOpen, getJSON[api.OrderLookup](n, "%s9?details=true", path).Order.Status)
	waittest.WaitUntil(t, "the backfill has restored order 7", func() bool {
		n.publishBlock()
		return len(getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?status=closed", seller).Items) == 2
	})
	n.expectError(path+"7", http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "backfilling")
}

// truncatedLedger streams no block above lastHeight.
type truncatedLedger struct {
	Ledger
	lastHeight uint64
}

func (l truncatedLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	height := fromHeight
	_ = l.Ledger.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error { // Only ctx ends the stream.
		if height++; height > l.lastHeight+1 {
			return context.Canceled
		}
		return handle(update)
	})
	<-ctx.Done()
	return ctx.Err()
}

func TestSwitchKeepsTheOrderCountOfItsOwnOperation(t *testing.T) {
	n := startTestNode(t)
	newSwitch := func() ledger.IncludedTransaction {
		return n.NewOperations(seller, protocol.ScheduleCancelAll{Height: 100})
	}
	firstSwitch, firstOrder, secondSwitch := newSwitch(), n.NewOperations(seller, newOrder(1, protocol.Sell, 5_000, 1_000)), newSwitch()
	n.publishBlock(firstSwitch, firstOrder, secondSwitch)
	n.publishBlock(n.NewOperations(seller, newOrder(2, protocol.Sell, 5_100, 1_000)))
	require.Equal(t, []int{0, 1}, []int{*n.getOutcomes(firstSwitch)[0].OrderCount, *n.getOutcomes(secondSwitch)[0].OrderCount})
}

func TestQueueIsRefusedWhileTheNodeCannotTellItsSettlement(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock()
	n.waitForCompleteHistory()
	stalled := api.Settlement{State: api.SettlementStalled}
	n.status.Store(&NodeStatus{State: api.StateLive, Settlement: stalled, ChainSettlement: &api.Settlement{}})
	n.expectError("/v1/queue", http.StatusServiceUnavailable, api.CodeSyncing, "why a batch is late")
	n.status.Store(&NodeStatus{State: api.StateLive, Settlement: stalled, ChainSettlement: &stalled})
	require.Equal(t, stalled, getJSON[api.Queue](n, "/v1/queue").Settlement)
}

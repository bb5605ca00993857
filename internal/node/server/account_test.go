package server

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func expectPeriodToFilterList[T any](n *testNode, getHeight func(T) uint64, pathFormat string, arguments ...any) {
	n.t.Helper()
	expected := slices.DeleteFunc(getAllPages[T](n, pathFormat+"&limit=1000", arguments...), func(item T) bool {
		return getHeight(item) < 12 || getHeight(item) > 49
	})
	if len(expected) < 3 {
		n.t.Fatalf("%s has %d items in the period, expected several", pathFormat, len(expected))
	}
	pathFormat += "&limit=2&" + n.formatPeriod(12, 49)
	require.Equal(n.t, expected, getAllPages[T](n, pathFormat, arguments...))
	slices.Reverse(expected)
	require.Equal(n.t, expected, getAllPages[T](n, pathFormat+"&sort=oldest", arguments...))
}

func TestListsHonourPeriodInBothOrders(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.HistoryBytesMax = 2 << 20 })
	n.publishRandomBlocks(rand.New(rand.NewPCG(2, 0)), 50)
	getCauseHeight := func(payout api.Payout) uint64 { return payout.Cause.Height }
	expectPeriodToFilterList(n, func(block api.Block) uint64 { return block.Height }, "/v1/blocks?")
	expectPeriodToFilterList(n, func(trade api.Trade) uint64 { return trade.Height }, "/v1/markets/KAL-COIN/trades?")
	expectPeriodToFilterList(n, func(fill api.Fill) uint64 { return fill.Height }, "/v1/accounts/%s/fills?", buyer)
	expectPeriodToFilterList(n, func(order api.Order) uint64 { return order.Closed.Height }, "/v1/accounts/%s/orders?status=closed", buyer)
	expectPeriodToFilterList(n, getCauseHeight, "/v1/accounts/%s/payouts?", buyer)
	expectPeriodToFilterList(n, getCauseHeight, "/v1/accounts/%s/payouts?role=recipient", buyer)
	for _, payout := range getAllPages[api.Payout](n, "/v1/accounts/%s/payouts?role=recipient", buyer) {
		require.Equal(t, true, payout.To == buyer && payout.Owner != buyer)
	}

	candles := getAllPages[api.Candle](n, "/v1/markets/KAL-COIN/candles?")
	slices.Reverse(candles)
	require.Equal(t, candles, getAllPages[api.Candle](n, "/v1/markets/KAL-COIN/candles?sort=oldest&limit=1"))
	require.Equal(t, 0, len(getAllPages[api.Candle](n, "/v1/markets/KAL-COIN/candles?to_ms=0")))
	require.Equal(t, 0, len(getAllPages[api.Fill](n, "/v1/accounts/%s/fills?from_ms=1&to_ms=2", buyer)))
	n.expectError("/v1/blocks?from_ms=2&to_ms=1", http.StatusBadRequest, api.CodeInvalidRequest, "at most to_ms")
	n.expectError("/v1/accounts/"+buyer.String()+"/orders?from_ms=1", http.StatusBadRequest, api.CodeInvalidRequest, "status=closed")
}

func TestOrderDetailsSumItsFills(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""),
		n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 1_000), newOrder(2, protocol.Sell, 4_100, 3_000)))
	placed := n.publishBlock(n.NewOperations(buyer, newOrder(7, protocol.Buy, 4_200, 5_000), newOrder(8, protocol.Buy, 3_000, 1_000)))
	n.publishBlock()
	page := getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true", buyer)
	order := page.Items[1]
	fee := n.Genesis.FormatAmount(replaytest.KAL, placed.Trades[0].Taker.Fee+placed.Trades[1].Taker.Fee)
	require.Equal(t, []string{"16.300", "4.075", fee, "KAL"}, []string{order.FilledValue, order.AveragePrice, order.Fee, order.FeeAsset})
	require.Equal(t, &api.Inclusion{Height: 2, TimestampMs: placed.Source.TimestampMs}, order.Placed)
	require.Equal(t, order, getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/7?details=true", buyer).Order)
	require.Equal(t, "", page.Items[0].AveragePrice)

	closed := getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?status=closed&details=true", seller).Items[0]
	require.Equal(t, []any{"4.100", uint64(1)}, []any{closed.AveragePrice, closed.Placed.Height})
	require.Equal(t, 2, *getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?limit=1", buyer).TotalCount)
	require.Equal(t, 0, *getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?market=ORE-COIN", buyer).TotalCount)
}

func TestFinalOrderNamesLaterFillThatIsNotFinal(t *testing.T) {
	n := startTestNode(t)
	placement := n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000))
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""), placement)
	for id := range uint64(2) {
		n.publishBlock(n.NewOperations(buyer, newOrder(id, protocol.Buy, 4_000, 1_000)))
	}
	lookup := getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(placement))
	require.Equal(t, "The transaction is in block 1 (final). Order 1 (sell 5.000 KAL/COIN at 4.000) is open, with 2.000 filled. "+
		"Its last fill is in block 3 (not yet final).", lookup.Summary)
	listed := getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true", seller).Items[0]
	require.Equal(t, lookup.Operations[0].Order.LastFill, listed.LastFill)
}

func TestDelegatedOperationsBelongToTheAccount(t *testing.T) {
	n, key, ungrantedKey := startTestNode(t), replaytest.TraderAddress(2), replaytest.TraderAddress(3)
	delegate := func(operation protocol.Operation) protocol.Delegated {
		return protocol.Delegated{Account: seller, Operation: operation}
	}
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicAccountPrefix + seller.String()})
	stream.readMessage()
	trading := n.NewOperations(key, delegate(newOrder(1, protocol.Sell, 4_100, 1_000)), delegate(newOrder(2, protocol.Sell, 4_100, 0)),
		delegate(protocol.ScheduleCancelAll{Height: 50}))
	n.publishBlock(n.NewOperations(seller, protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}), trading,
		n.NewOperations(ungrantedKey, delegate(newOrder(3, protocol.Sell, 4_100, 1_000))))

	controls := getJSON[api.Controls](n, "/v1/accounts/%s/controls", seller)
	require.Equal(t, []api.TradeKey{{Key: key, ExpiryHeight: 90}}, controls.TradeKeys)
	require.Equal(t, 50, controls.CancelAllHeight)
	outcome := n.getOutcomes(trading)[0]
	require.Equal(t, []any{"place_order", seller, api.OrderOpen}, []any{outcome.Kind, outcome.Account, outcome.Order.Status})

	rejections := getAllPages[api.Rejection](n, "/v1/accounts/%s/rejections?", seller)
	require.Equal(t, []any{1, key}, []any{len(rejections), rejections[0].TradeKey})
	require.Equal(t, rejections, getAllPages[api.Rejection](n, "/v1/accounts/%s/rejections?", key))
	events := stream.readMessage().Account
	require.Equal(t, rejections, events.Rejections)
	require.Equal(t, 2, len(events.Orders))
	require.Equal(t, api.OrderRejected, getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/2", seller).Order.Status)
	n.expectError("/v1/accounts/"+seller.String()+"/orders/3", http.StatusNotFound, api.CodeNotFound, "does not exist")
}

func TestRejectionDoesNotReportAnOpenOrderWithItsIDAsRejected(t *testing.T) {
	n, key := startTestNode(t), replaytest.TraderAddress(2)
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicAccountPrefix + seller.String()})
	stream.readMessage()
	n.publishBlock(n.NewOperations(seller, newOrder(7, protocol.Sell, 4_100, 1_000), protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}))
	stream.readMessage()
	invalid := newOrder(7, protocol.Sell, 4_100, 0)
	n.publishBlock(n.NewOperations(seller, invalid, protocol.ReplaceOrder{ID: 5, Order: newOrder(7, protocol.Sell, 4_200, 1_000)}),
		n.NewOperations(key, protocol.Delegated{Account: seller, Operation: invalid}))
	events := stream.readMessage().Account
	require.Equal(t, []int{3, 0}, []int{len(events.Rejections), len(events.Orders)})
	require.Equal(t, 0, len(getAllPages[api.Order](n, "/v1/accounts/%s/orders?status=closed&", seller)))
}

func TestTradeKeyFilterKeepsAnOrderThatAnotherKeyHasAmended(t *testing.T) {
	n, key, otherKey := startTestNode(t), replaytest.TraderAddress(2), replaytest.TraderAddress(3)
	n.publishBlock(n.NewOperations(seller, protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}, protocol.GrantTradeKey{Key: otherKey, ExpiryHeight: 90}))
	n.publishBlock(n.NewOperations(key, protocol.Delegated{Account: seller, Operation: newOrder(1, protocol.Sell, 4_100, 1_000)}))
	amendedHeight := n.publishBlock(n.NewOperations(otherKey,
		protocol.Delegated{Account: seller, Operation: newAmendment(1, 2_000)},
		protocol.Delegated{Account: seller, Operation: newOrder(2, protocol.Sell, 4_100, 1_000)})).Height
	orders := getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true&trade_key=%s", seller, key).Items
	require.Equal(t, 1, len(orders))
	require.Equal(t, []uint64{1, amendedHeight}, []uint64{orders[0].ID, orders[0].Placed.Height})
}

func TestTradeKeyFilterOmitsOnlyOrdersThatTheKeyCannotHavePlaced(t *testing.T) {
	n, key, otherKey := startTestNode(t), replaytest.TraderAddress(2), replaytest.TraderAddress(3)
	placeWith := func(sender ledger.Address, id uint64) ledger.IncludedTransaction {
		return n.NewOperations(sender, protocol.Delegated{Account: seller, Operation: newOrder(id, protocol.Sell, 4_100, 1_000)})
	}
	n.publishBlock(n.NewOperations(seller, protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}, protocol.GrantTradeKey{Key: otherKey, ExpiryHeight: 90},
		newOrder(1, protocol.Sell, 4_100, 1_000)))
	n.publishBlock(placeWith(key, 2))
	n.publishBlock(placeWith(otherKey, 3))
	n.publishBlock(placeWith(otherKey, 4), placeWith(key, 5))
	for tradeKey, expectedIDs := range map[ledger.Address][]uint64{key: {5, 4, 2, 1}, otherKey: {5, 4, 3, 1}, seller: {5, 4, 3, 2, 1}} {
		var ids []uint64
		for _, order := range getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true&trade_key=%s", seller, tradeKey).Items {
			ids = append(ids, order.ID)
		}
		require.Equal(t, expectedIDs, ids)
	}
}

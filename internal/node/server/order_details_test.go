package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDetailsOfAnAmendedOrderCoverItsEarlierFills(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""))
	buyOneToken := func() { n.publishBlock(n.NewOperations(buyer, newOrder(9, protocol.Buy, 6_000, 1_000))) }
	// The first order with the id fills whole, so its fill is not the amended order's.
	for _, quantity := range []uint64{1_000, 5_000} {
		n.publishBlock(n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, quantity)))
		buyOneToken()
	}
	n.publishBlock(n.NewOperations(seller, protocol.ReplaceOrder{ID: 1, Order: newOrder(1, protocol.Sell, 5_000, 0), Keeps: protocol.KeepAllTerms}))
	buyOneToken()
	order := getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/1?details=true", seller).Order
	require.Equal(t, []string{"5.000", "2.000", "9.000", "4.500"}, []string{order.Quantity, order.Filled, order.FilledValue, order.AveragePrice})
}

func TestClosedOrdersCountEachFillOfAnAmendedOrderOnce(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""))
	placement := n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000))
	n.publishBlock(placement, n.NewOperations(buyer, newOrder(9, protocol.Buy, 4_000, 2_000)))
	n.publishBlock(n.NewOperations(seller, protocol.ReplaceOrder{ID: 1, Order: newOrder(1, protocol.Sell, 5_000, 0), Keeps: protocol.KeepAllTerms}))
	n.publishBlock(n.NewOperations(buyer, newOrder(9, protocol.Buy, 5_000, 3_000)))
	var filledQuantities []string
	for _, order := range getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?status=closed", seller).Items {
		filledQuantities = append(filledQuantities, order.Filled)
	}
	require.Equal(t, []string{"5.000"}, filledQuantities)
	require.Equal(t, "2.000", n.getOutcomes(placement)[0].Order.Filled)
}

package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLookupOfALadderListsEachQuote(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewOperations(seller, newOrder(1, protocol.Sell, 5_000, 2_000), newOrder(2, protocol.Sell, 9_000, 1_000)))
	ladder := n.NewOperations(seller, protocol.ReplaceLadder{
		FirstID: 10, Asks: []protocol.Quote{{Price: 5_000, Quantity: 1_000}, {Price: 6_000, Quantity: 1_000}, {Price: 7_000, Quantity: 1 << 50}},
	})
	n.publishBlock(ladder)
	lookup := getJSON[api.TransactionLookup](n, "/v1/transactions/%s?min_height=%d", ladder.ComputeID(n.server.options.Genesis.ChainID), n.Height())
	outcome := lookup.Operations[0]
	require.Equal(t, []api.QuoteOutcome{
		{OrderID: 1, Side: "sell", Price: "5.000", Quantity: "1.000", Status: "reduced"},
		{OrderID: 11, Side: "sell", Price: "6.000", Quantity: "1.000", Status: "placed"},
		{
			OrderID: 12, Side: "sell", Price: "7.000", Quantity: "1125899906842.624", Status: "rejected",
			Reason: render.ExplainReason(protocol.ReasonInsufficientBalance),
		},
	}, outcome.Quotes)
	require.Equal(t, new(1), outcome.OrderCount)
}

package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestFillBelowAGapIsNoLastFill(t *testing.T) {
	source := startTestNode(t)
	source.publishBlock(source.NewDeposit(buyer, replaytest.Coin, 50_000, ""), source.NewOperations(seller, newOrder(7, protocol.Sell, 4_000, 5_000)))
	for orderID := range uint64(2) {
		source.publishBlock(source.NewOperations(buyer, newOrder(1+orderID, protocol.Buy, 4_000, 1_000)))
		for range 10 {
			source.publishBlock()
		}
	}
	n := newTestNode(t, source.Network)
	n.options.Ledger = truncatedLedger{n.ledger, 8}
	n.startServer()
	waittest.WaitUntil(t, "the backfill has restored the first fill", func() bool {
		n.publishBlock()
		return len(getJSON[api.Page[api.Fill]](n, "/v1/accounts/%s/fills", seller).Items) == 1
	})
	getLastFill := func() *api.Inclusion {
		return getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/7?details=true", seller).Order.LastFill
	}
	require.Equal(t, nil, getLastFill())
	block := n.publishBlock(n.NewOperations(buyer, newOrder(3, protocol.Buy, 4_000, 1_000)))
	require.Equal(t, block.Height, getLastFill().Height)
}

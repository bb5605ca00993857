package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestTickerOpensAtThePriceOf24HoursAgo(t *testing.T) {
	for _, idleDays := range []int64{2, 100} {
		n := startTestNode(t)
		requirePrices := func(open, last, low string) {
			t.Helper()
			ticker := getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Items[0]
			require.Equal(t, []string{open, last, low}, []string{ticker.Open, ticker.Last, ticker.Low})
		}
		n.publishTrade()
		n.ClockOffsetMs = idleDays * int64(history.Day)
		for range 20 {
			n.publishBlock()
		}
		requirePrices("4.100", "4.100", "")
		n.publishBlock(n.NewOperations(seller, newOrder(3, protocol.Sell, 3_900, 1_000)))
		requirePrices("4.100", "3.900", "3.900")
	}
}

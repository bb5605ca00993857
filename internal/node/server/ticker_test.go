package server

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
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

func TestTickerOpensAtADailyCloseOnceItsMinuteIsDeleted(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.HistoryBytesMax = 16 << 10 }) // Each block closes a segment.
	n.publishTrade()
	n.ClockOffsetMs = 100 * int64(history.Day)
	for range 7 { // No order trades in the pause after such a gap.
		n.publishBlock()
	}
	n.publishBlock(n.NewOperations(seller, newOrder(3, protocol.Sell, 3_900, 1_000)))
	for range 2 * ledger.FinalityDepth {
		n.publishBlock()
	}
	waittest.WaitUntil(t, "the first trade's minute is deleted", func() (isDeleted bool) {
		query := history.CandleQuery{Interval: history.Minute, BeforeMs: math.MaxUint64, CountMax: 2}
		err := n.server.history.Read(func(view *history.View) { isDeleted = len(view.ListCandles(query)) == 1 })
		return err == nil && isDeleted
	})
	ticker := getJSON[api.Page[api.Ticker]](n, "/v1/tickers?min_height=%d", n.Height()).Items[0]
	require.Equal(t, []string{"4.100", "3.900"}, []string{ticker.Open, ticker.Last})
}

func TestNodeWithoutTradingHistoryReportsNoVolumeAsComplete(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.OmitsTradingHistory = true })
	n.publishTrade()
	for _, path := range []string{"/v1/tickers?", "/v1/markets/KAL-COIN/candles?interval=1m&", "/v1/markets/KAL-COIN/trades?"} {
		if page := getJSON[api.Page[any]](n, "%smin_height=%d", path, n.Height()); page.History.Complete {
			t.Errorf("%s reports a complete history", path)
		}
	}
}

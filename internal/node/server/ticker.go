package server

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// tickerMinutes is the number of one-minute candles in a ticker, the current one included.
const tickerMinutes = 24 * 60

func (s *Server) listTickers(ctx context.Context, input *HeightInput) (api.Page[api.Ticker], error) {
	return s.readTickers(ctx, input.MinHeight, &s.tickers, protocol.MarketsMax)
}

// readTickers computes those of the first marketCountMax markets once for each block, unless a backfill may still change them.
func (s *Server) readTickers(ctx context.Context, minHeight uint64, cache *atomic.Pointer[api.Page[api.Ticker]], marketCountMax int) (api.Page[api.Ticker], error) {
	page, err := readHistory(ctx, s, minHeight, func(r *historyReader) (api.Page[api.Ticker], error) {
		if cached := cache.Load(); cached != nil && cached.AsOf == r.asOf && cached.History.Complete {
			return *cached, nil
		}
		page := api.Page[api.Ticker]{AsOf: r.asOf, History: new(r.view.GetCoverage())}
		for market := range protocol.MarketID(min(len(r.Markets), marketCountMax)) {
			page.Items = append(page.Items, r.computeTicker(market))
		}
		return page, nil
	})
	if err == nil {
		cache.Store(&page)
	}
	return page, err
}

func (r *historyReader) computeTicker(market protocol.MarketID) api.Ticker {
	var best render.Depth
	var referencePrice uint64
	r.readState(func(state *exchange.State) {
		best, referencePrice = render.CopyDepth(state, market, 1), state.Signers().Prices()[market]
	})
	nowMs := r.view.Head().TimestampMs
	startMs := history.Minute.GetOpenTimeMs(nowMs)
	startMs -= min(startMs, (tickerMinutes-1)*uint64(history.Minute))
	query := history.CandleQuery{Market: market, Interval: history.Minute, FromMs: startMs, BeforeMs: math.MaxUint64, CountMax: tickerMinutes}
	var day history.Candle
	for _, candle := range r.view.ListCandles(query) {
		day.Merge(candle)
	}
	summary := r.RenderCandle(market, day)
	ticker := api.Ticker{
		Market: r.FormatMarket(market), TimestampMs: nowMs, ReferencePrice: r.FormatPrice(market, referencePrice),
		High: summary.High, Low: summary.Low, Volume: summary.Volume, CoinVolume: summary.CoinVolume, TradeCount: summary.TradeCount,
	}
	startPrice := r.findPriceAt(market, startMs)
	ticker.Open, ticker.Last = cmp.Or(startPrice, summary.Open), cmp.Or(summary.Close, startPrice)
	if bids := best[protocol.Buy]; len(bids) > 0 {
		ticker.Bid = r.FormatPrice(market, bids[0].Price)
	}
	if asks := best[protocol.Sell]; len(asks) > 0 {
		ticker.Ask = r.FormatPrice(market, asks[0].Price)
	}
	return ticker
}

// findPriceAt returns the price of the last trade before timeMs, the start of a minute, or "" if there is none.
func (r *historyReader) findPriceAt(market protocol.MarketID, timeMs uint64) string {
	// The store prunes minutes long before days.
	for _, interval := range []history.Interval{history.Minute, history.Day} {
		query := history.CandleQuery{Market: market, Interval: interval, BeforeMs: interval.GetOpenTimeMs(timeMs), CountMax: 1}
		if candles := r.view.ListCandles(query); len(candles) > 0 {
			return r.FormatPrice(market, candles[0].Close)
		}
	}
	return ""
}

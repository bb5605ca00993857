package server

import (
	"context"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/stream"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// newValueReader implements stream.ValueSource.
func (s *Server) newValueReader(subject stream.Subject) stream.ValueReader {
	if subject.IsAccountValue() {
		return s.newAccountValueReader(subject)
	}
	return func(ctx context.Context) (value stream.Value, err error) {
		switch subject.Prefix {
		case api.TopicStatus:
			status := s.renderStatus()
			value.Content.Status, value.AsOf = &status, status.AsOf
		case api.TopicRules:
			value.Content, value.AsOf, err = s.readRules()
		case api.TopicCandlesPrefix:
			value, err = s.readEarlierCandles(ctx, subject.Market, history.Intervals[subject.Selector])
		default:
			value.Content, value.AsOf, err = s.readOverview(ctx, subject.Market)
		}
		return value, err
	}
}

// publishValues runs one of the hub's publishers until ctx ends, and restarts it after a panic.
func (s *Server) publishValues(ctx context.Context, publish func(context.Context, stream.ValueSource)) {
	for !panics.CatchAndLog(s.options.Logger, "publish stream values", func() { publish(ctx, s.newValueReader) }) {
		wait.Sleep(ctx, defaultWaitTimeout)
	}
}

// recordsPerCandle is the work of rendering, encoding and comparing a candle of a topic.
const recordsPerCandle = 2

// readEarlierCandles omits the newest candle, so that its result changes only once in each interval.
func (s *Server) readEarlierCandles(ctx context.Context, market protocol.MarketID, interval history.Interval) (stream.Value, error) {
	return readHistory(ctx, s, 0, func(r *historyReader) (stream.Value, error) {
		candles := r.view.ListCandles(
			history.CandleQuery{Market: market, Interval: interval, BeforeMs: math.MaxUint64, CountMax: 1 + api.StreamCandleCount})
		r.renderedCount += recordsPerCandle * len(candles)
		earlier := render.MapList(candles[min(1, len(candles)):], func(candle history.Candle) api.Candle { return r.RenderCandle(market, candle) })
		return stream.Value{Content: api.StreamMessage{Candles: earlier, Coverage: r.getIncompleteCoverage()}, AsOf: r.asOf}, nil
	})
}

func (s *Server) readRules() (api.StreamMessage, api.AsOf, error) {
	registry, asOf, err := readState(s, 0, (*exchange.State).Signers)
	if err != nil {
		return api.StreamMessage{}, asOf, err
	}
	rules := &api.Rules{
		Parameters: render.FormatParameters(registry.Parameters()), Markets: s.newRenderer(asOf).RenderMarkets(registry), AssetCount: len(registry.Catalog().Assets),
	}
	return api.StreamMessage{Rules: rules}, asOf, nil
}

func (s *Server) readOverview(ctx context.Context, market protocol.MarketID) (message api.StreamMessage, asOf api.AsOf, err error) {
	tickers, err := s.readTickers(ctx, 0, &s.primaryTickers, s.options.Genesis.CountPrimaryMarkets())
	if err != nil {
		return message, asOf, err
	}
	message.Overview, err = readHistory(ctx, s, 0, func(r *historyReader) (*api.Overview, error) {
		if r.asOf.BlockHash != tickers.BlockHash {
			return nil, newBehindError(tickers.Height, r.asOf.Height)
		}
		newest := history.PageQuery{Before: history.Position{Height: r.asOf.Height + 1}, CountMax: api.OverviewTradeCount}
		overview := &api.Overview{
			Tickers: tickers.Items, Candles: make(map[string]api.Candle),
			Trades: render.MapList(r.view.ListTrades(market, newest, nil).Records, r.RenderTrade),
		}
		if int(market) >= len(tickers.Items) {
			overview.Tickers = append(slices.Clip(tickers.Items), r.computeTicker(market))
		}
		// The tickers come from an earlier view, and a backfill may have ended since.
		if overview.History = r.getIncompleteCoverage(); !tickers.History.Complete {
			overview.History = tickers.History
		}
		for name, interval := range history.Intervals {
			query := history.CandleQuery{Market: market, Interval: interval, BeforeMs: math.MaxUint64, CountMax: 1}
			for _, candle := range r.view.ListCandles(query) {
				overview.Candles[name] = r.RenderCandle(market, candle)
			}
		}
		return overview, nil
	})
	return message, tickers.AsOf, err
}

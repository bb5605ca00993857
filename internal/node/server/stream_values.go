package server

import (
	"context"
	"math"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// readStreamValue implements stream.ValueReader.
func (s *Server) readStreamValue(ctx context.Context, prefix string, market protocol.MarketID) (api.StreamMessage, api.AsOf, error) {
	switch prefix {
	case api.TopicStatus:
		status := s.renderStatus()
		return api.StreamMessage{Status: &status}, status.AsOf, nil
	case api.TopicRules:
		return s.readRules()
	default:
		return s.readOverview(ctx, market)
	}
}

func (s *Server) readRules() (api.StreamMessage, api.AsOf, error) {
	registry, asOf, err := readState(s, 0, (*exchange.State).Signers)
	if err != nil {
		return api.StreamMessage{}, asOf, err
	}
	rules := &api.Rules{Parameters: render.FormatParameters(registry.Parameters())}
	for market := range protocol.MarketID(len(s.options.Genesis.Markets)) {
		rules.Markets = append(rules.Markets, s.newRenderer(asOf).RenderMarket(market, registry))
	}
	return api.StreamMessage{Rules: rules}, asOf, nil
}

func (s *Server) readOverview(ctx context.Context, market protocol.MarketID) (message api.StreamMessage, asOf api.AsOf, err error) {
	tickers, err := s.listTickers(ctx, new(HeightInput))
	if err != nil {
		return message, asOf, err
	}
	message.Overview, err = readHistory(s, 0, func(r *historyReader) (*api.Overview, error) {
		if r.asOf.BlockHash != tickers.BlockHash {
			return nil, newBehindError(tickers.Height, r.asOf.Height)
		}
		newest := history.PageQuery{Before: history.Position{Height: r.asOf.Height + 1}, CountMax: api.OverviewTradeCount}
		overview := &api.Overview{
			Tickers: tickers.Items, Candles: make(map[string]api.Candle),
			Trades: render.MapList(r.view.ListTrades(market, newest, nil).Records, r.RenderTrade),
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

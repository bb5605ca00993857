package server

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
)

func (s *Server) registerMarketRoutes() {
	const tag = "Markets"
	registerOperation(s, tag, s.listMarkets,
		operation{fromState, "GET /v1/markets", "list-markets", "Markets with their sizes and fees"})
	registerOperation(s, tag, s.getBook,
		operation{fromState, "GET /v1/markets/{market}/book", "get-book", "The best price levels"})
	registerOperation(s, tag, s.listTrades,
		operation{fromHistory, "GET /v1/markets/{market}/trades", "list-trades", "Trades, newest first"})
	registerOperation(s, tag, s.listCandles,
		operation{fromHistory, "GET /v1/markets/{market}/candles", "list-candles", "Candles, newest first"})
	registerOperation(s, tag, s.getSwapQuote,
		operation{fromState, "GET /v1/swap-quote", "get-swap-quote", "What a swap of one asset for another would receive"})
	registerOperation(s, tag, s.listTickers,
		operation{fromHistory, "GET /v1/tickers", "list-tickers", "The last 24 hours of every market"})
}

func (s *Server) listMarkets(_ context.Context, input *HeightInput) (api.Page[api.Market], error) {
	registry, asOf, err := readState(s, input.MinHeight, (*exchange.State).Signers)
	page := api.Page[api.Market]{AsOf: asOf}
	if err != nil {
		return page, err
	}
	page.Items = s.newRenderer(asOf).RenderMarkets(registry)
	return page, nil
}

type tradesInput struct {
	ListInput
	MarketInput
}

func (s *Server) listTrades(ctx context.Context, input *tradesInput) (api.Page[api.Trade], error) {
	market, err := s.parseMarket(input.Market)
	if err != nil {
		return api.Page[api.Trade]{}, err
	}
	return listHistory(ctx, s, &input.ListInput, history.ClassTrades, render.Renderer.RenderTrade,
		func(view *history.View, query history.PageQuery) history.Page[history.Trade] {
			return view.ListTrades(market, query, nil)
		})
}

type candlesInput struct {
	ListInput
	MarketInput
	Interval string `query:"interval" default:"1m" enum:"1m,5m,15m,1h,4h,1d"`
}

func (s *Server) listCandles(ctx context.Context, input *candlesInput) (api.Page[api.Candle], error) {
	market, err := s.parseMarket(input.Market)
	if err != nil {
		return api.Page[api.Candle]{}, err
	}
	query := history.CandleQuery{
		Market: market, Interval: history.Intervals[input.Interval], FromMs: input.FromMs, BeforeMs: input.ToMs + 1,
		CountMax: input.Limit + 1, IsAscending: input.isAscending(),
	}
	if query.IsAscending {
		query.FromMs = max(query.FromMs, input.Cursor.key)
	} else if input.Cursor.isSet {
		query.BeforeMs = min(query.BeforeMs, input.Cursor.key+1)
	}
	return readHistorySince(ctx, s, input.startStatus, input.MinHeight, func(r *historyReader) (api.Page[api.Candle], error) {
		if err := r.checkCursor(input.Cursor, uint64(input.Cursor.index)); err != nil {
			return api.Page[api.Candle]{}, err
		}
		candles := r.view.ListCandles(query)
		page := api.Page[api.Candle]{AsOf: r.asOf, History: new(r.view.GetCoverage())}
		if len(candles) > input.Limit {
			page.NextCursor, candles = r.formatCandleCursor(candles[input.Limit].OpenTimeMs, query.Interval), candles[:input.Limit]
		} else {
			// Only the last page can be short because of retention, and finding its height takes a search.
			page.History = new(r.view.GetCandleCoverage(history.Intervals[input.Interval]))
		}
		page.Items = render.MapList(candles, func(candle history.Candle) api.Candle { return r.RenderCandle(market, candle) })
		return page, nil
	})
}

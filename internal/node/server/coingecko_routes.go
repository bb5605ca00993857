package server

import (
	"cmp"
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// CoinGecko's value 0 asks for everything, which these bound.
	coinGeckoDepthMax  = 2000
	coinGeckoTradesMax = 1000

	msPerSecond = 1000
	// unixSecondsMax is in the year 5138, and as milliseconds in 1973, so no time of a trade is ambiguous.
	unixSecondsMax = 99_999_999_999
)

func (s *Server) registerCoinGeckoRoutes() {
	const tag, prefix = "CoinGecko", "GET /v1/coingecko/"
	registerOperation(s, tag, s.listCoinGeckoPairs,
		operation{fromState, prefix + "pairs", "list-coingecko-pairs", "Markets"})
	registerOperation(s, tag, s.listCoinGeckoTickers,
		operation{fromHistory, prefix + "tickers", "list-coingecko-tickers", "The last 24 hours"})
	registerOperation(s, tag, s.getCoinGeckoBook,
		operation{fromHistory, prefix + "orderbook", "get-coingecko-book", "Price levels"})
	registerOperation(s, tag, s.listCoinGeckoTrades,
		operation{fromHistory, prefix + "historical_trades", "list-coingecko-trades", "Trades, newest first"})
}

func (s *Server) getCoinGeckoPair(market protocol.Market) api.CoinGeckoPair {
	token, coin := s.getCatalog().Assets[market.Token].Symbol, s.getCatalog().Assets[market.Coin].Symbol
	return api.CoinGeckoPair{TickerID: token + "_" + coin, PoolID: token + "_" + coin, Base: token, Target: coin}
}

func (s *Server) listCoinGeckoPairs(context.Context, *struct{}) ([]api.CoinGeckoPair, error) {
	return render.MapList(s.getCatalog().Markets, s.getCoinGeckoPair), nil
}

func (s *Server) listCoinGeckoTickers(ctx context.Context, input *HeightInput) (tickers []api.CoinGeckoTicker, err error) {
	page, err := s.listTickers(ctx, input)
	for market, ticker := range page.Items {
		pair := s.getCoinGeckoPair(s.getCatalog().Markets[market])
		tickers = append(tickers, api.CoinGeckoTicker{
			AsOf:           page.AsOf,
			History:        *page.History,
			TickerID:       pair.TickerID,
			PoolID:         pair.PoolID,
			BaseCurrency:   pair.Base,
			TargetCurrency: pair.Target,
			LastPrice:      ticker.Last,
			BaseVolume:     ticker.Volume,
			TargetVolume:   ticker.CoinVolume,
			Bid:            ticker.Bid,
			Ask:            ticker.Ask,
			High:           ticker.High,
			Low:            ticker.Low,
		})
	}
	return tickers, err
}

type coinGeckoBookInput struct {
	HeightInput
	TickerID string `query:"ticker_id" required:"true" example:"KAL_COIN"`
	Depth    int    `query:"depth" default:"100" minimum:"0" maximum:"2000" doc:"Levels on both sides together; 0 means the maximum."`
}

func (i *coinGeckoBookInput) getDepthPerSide() int {
	return (cmp.Or(i.Depth, coinGeckoDepthMax) + 1) / 2
}
func (i *coinGeckoBookInput) getExtraCost() int { return i.getDepthPerSide() / itemsPerCost }

func (s *Server) getCoinGeckoBook(ctx context.Context, input *coinGeckoBookInput) (api.CoinGeckoBook, error) {
	market, err := s.parseMarket(input.TickerID)
	if err != nil {
		return api.CoinGeckoBook{}, err
	}
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.CoinGeckoBook, error) {
		var depth render.Depth
		r.readState(func(state *exchange.State) { depth = render.CopyDepth(state, market, input.getDepthPerSide()) })
		return api.CoinGeckoBook{
			AsOf: r.asOf, TickerID: s.getCoinGeckoPair(r.Markets[market]).TickerID,
			TimestampMs: r.view.Head().TimestampMs, Levels: r.RenderLevels(market, depth),
		}, nil
	})
}

// The pages of one search for trades stay within costMax.
const (
	costTradesPage     = 10
	tradesPageCountMax = 16
)

type coinGeckoTradesInput struct {
	HeightInput
	TickerID  string `query:"ticker_id" required:"true" example:"KAL_COIN"`
	Type      string `query:"type" enum:"buy,sell" doc:"Only trades whose taker had this side."`
	Limit     int    `query:"limit" default:"200" minimum:"0" maximum:"1000" doc:"0 means the maximum."`
	StartTime uint64 `query:"start_time" maximum:"99999999999999" doc:"Unix milliseconds, inclusive. A value of at most 11 digits is in seconds."`
	EndTime   uint64 `query:"end_time" maximum:"99999999999999" doc:"Unix milliseconds, inclusive. A value of at most 11 digits is in seconds."`
}

func (i *coinGeckoTradesInput) getExtraCost() int {
	return cmp.Or(i.Limit, coinGeckoTradesMax) / itemsPerCost
}

func (s *Server) listCoinGeckoTrades(ctx context.Context, input *coinGeckoTradesInput) (api.CoinGeckoTrades, error) {
	market, err := s.parseMarket(input.TickerID)
	if err != nil {
		return api.CoinGeckoTrades{}, err
	}
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.CoinGeckoTrades, error) {
		records, err := input.findTrades(r, getClient(ctx), market, tradesPageCountMax)
		if err != nil {
			return api.CoinGeckoTrades{}, err
		}
		bySide := [2][]api.CoinGeckoTrade{{}, {}}
		for _, record := range records {
			trade := r.RenderTrade(record)
			bySide[record.TakerSide] = append(bySide[record.TakerSide], api.CoinGeckoTrade{
				TradeID: trade.ID, Price: trade.Price, BaseVolume: trade.Quantity, TargetVolume: trade.Value,
				TimestampMs: trade.TimestampMs, Type: trade.TakerSide,
			})
		}
		return api.CoinGeckoTrades{
			AsOf:    r.asOf,
			History: r.view.GetCoverage(history.ClassTrades),
			Buy:     bySide[protocol.Buy],
			Sell:    bySide[protocol.Sell],
		}, nil
	})
}

// convertCoinGeckoTime returns the first millisecond of the second or millisecond that value names, and the first after it.
func convertCoinGeckoTime(value uint64) (startMs, endMs uint64) {
	if value > unixSecondsMax {
		return value, value + 1
	}
	return value * msPerSecond, (value + 1) * msPerSecond
}

// findTrades returns the newest trades that match i. The route has no cursor, so it is an error if pageCountMax pages leave the list short.
func (i *coinGeckoTradesInput) findTrades(r *historyReader, sender client, market protocol.MarketID, pageCountMax int) (trades []history.Trade, err error) {
	query := history.PageQuery{Before: history.Newest, CountMax: cmp.Or(i.Limit, coinGeckoTradesMax)}
	startMs, _ := convertCoinGeckoTime(i.StartTime)
	if _, beforeMs := convertCoinGeckoTime(i.EndTime); i.EndTime > 0 {
		query.Before = history.Position{Height: r.view.FindFirstHeightAt(history.ClassTrades, beforeMs)}
	}
	for pageCount := 1; err == nil; pageCount++ {
		var oldestMs uint64
		page := r.view.ListTrades(market, query, func(trade *history.Trade) bool {
			oldestMs = trade.TimestampMs
			return trade.TimestampMs >= startMs && (i.Type == "" || i.Type == trade.TakerSide.String())
		})
		trades, query.CountMax = append(trades, page.Records...), query.CountMax-len(page.Records)
		if page.Next == nil || query.CountMax == 0 || oldestMs < startMs {
			return trades, nil
		}
		if pageCount == pageCountMax {
			return nil, render.NewError(api.CodeTooLarge, "the search for query.type %q found %d trades and stopped at the time %d; "+
				"lower query.limit, or narrow query.start_time and query.end_time", i.Type, len(trades), oldestMs)
		}
		query.Advance(*page.Next)
		err = r.server.limits.chargeClient(sender, costTradesPage)
	}
	return nil, err
}

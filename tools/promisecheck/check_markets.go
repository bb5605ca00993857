package main

import (
	"math"
	"sort"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

var candleIntervalsMs = map[string]uint64{"1m": 60e3, "5m": 300e3, "15m": 900e3, "1h": 3600e3, "4h": 14400e3, "1d": 86400e3}

// candle is an api.Candle in base units.
type candle struct {
	OpenTimeMs, TradeCount                     uint64
	Open, High, Low, Close, Volume, CoinVolume int64
}

func parseCandle(c api.Candle) candle {
	return candle{c.OpenTimeMs, c.TradeCount, parseUnits(c.Open), parseUnits(c.High), parseUnits(c.Low), parseUnits(c.Close), parseUnits(c.Volume), parseUnits(c.CoinVolume)}
}

// computeCandles returns the oldest first.
func computeCandles(trades []api.Trade, intervalMs uint64) (candles []candle) {
	for _, trade := range trades {
		openTimeMs, price := trade.TimestampMs-trade.TimestampMs%max(intervalMs, 1), parseUnits(trade.Price)
		if len(candles) == 0 || candles[len(candles)-1].OpenTimeMs != openTimeMs {
			candles = append(candles, candle{OpenTimeMs: openTimeMs, Open: price, Low: price})
		}
		last := &candles[len(candles)-1]
		last.High, last.Low, last.Close, last.TradeCount = max(last.High, price), min(last.Low, price), price, last.TradeCount+1
		last.Volume, last.CoinVolume = last.Volume+parseUnits(trade.Quantity), last.CoinVolume+parseUnits(trade.Value)
	}
	return candles
}

func (a answer) listCandles(market, interval string) []candle {
	return computeCandles(a.state.trades[market], candleIntervalsMs[interval])
}

func (a answer) compareTickers(tickers []api.Ticker) {
	minuteMs := candleIntervalsMs["1m"]
	startMs := a.state.TimestampMs/minuteMs*minuteMs + minuteMs - candleIntervalsMs["1d"]
	for _, t := range tickers {
		trades := a.state.trades[t.Market]
		olderCount := sort.Search(len(trades), func(index int) bool { return trades[index].TimestampMs >= startMs })
		day := append(computeCandles(trades[olderCount:], math.MaxUint64), candle{})[0]
		if olderCount > 0 {
			day.Open, day.Close = parseUnits(trades[olderCount-1].Price), parseUnits(trades[len(trades)-1].Price)
		}
		actual := parseCandle(api.Candle{Open: t.Open, High: t.High, Low: t.Low, Close: t.Last, Volume: t.Volume, CoinVolume: t.CoinVolume, TradeCount: t.TradeCount})
		a.compareValues("tickers", []any{actual, parseUnits(t.Bid), parseUnits(t.Ask), t.TimestampMs},
			[]any{day, a.state.getBestPrice(t.Market, protocol.Buy.String()), a.state.getBestPrice(t.Market, protocol.Sell.String()), a.state.TimestampMs})
	}
}

func (a answer) compareOverview(market string, overview *api.Overview) {
	a.compareTickers(overview.Tickers)
	a.compareValues("trades", overview.Trades, listNewest(a.state.trades[market], api.OverviewTradeCount))
	for interval, newest := range overview.Candles {
		a.compareValues("candles", []candle{parseCandle(newest)}, listNewest(a.listCandles(market, interval), 1))
	}
}

// compareBook requires that actual has exactly the best levelCountMax levels of each side.
func (a answer) compareBook(market string, actual depth, levelCountMax int) {
	sides := map[bool][]level{}
	for key, quantity := range actual {
		sides[key.isBid] = append(sides[key.isBid], level{parseUnits(key.price), parseUnits(quantity)})
	}
	for isBid, side := range map[bool]string{true: protocol.Buy.String(), false: protocol.Sell.String()} {
		a.compareValues("book_sides", sortLevels(side, sides[isBid]), truncateList(a.state.getBook(market, side), levelCountMax))
	}
}

// compareSwapQuote walks the book's levels. Each fill is rounded, and a buy takes whole lots, so it allows one part in a thousand and roundingUnitsMax.
func (a answer) compareSwapQuote(quote *api.SwapQuote) {
	const roundingUnitsMax = 60
	for _, leg := range quote.Legs {
		token, _ := splitMarket(leg.Market)
		isBuy, scale, unspent, expected := leg.Side == protocol.Buy.String(), a.getScale(token), parseUnits(leg.Spent), int64(0)
		for _, best := range a.state.getBook(leg.Market, map[bool]protocol.Side{true: protocol.Sell, false: protocol.Buy}[isBuy].String()) {
			available, price, unit := best.Quantity, best.Price, scale
			if isBuy {
				available, price, unit = best.Quantity*best.Price/scale, scale, best.Price
			}
			spent := min(available, unspent)
			unspent, expected = unspent-spent, expected+spent*price/unit
		}
		a.evidence["swap_quotes"]++
		difference := parseUnits(leg.Received) + parseUnits(leg.Fee) - expected
		a.require(max(difference, -difference) <= roundingUnitsMax+expected/1000, "%s: wrong swap quote %+v, expected %d units before the fee", a.source, leg, expected)
	}
}

package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	minuteMs = 60_000
	// tradePagesMax bounds the pages that one request reads, most of which it skips.
	tradePagesMax = 100
	// timeMsMax is the end of the year 9999, which is the last time that a node accepts.
	timeMsMax = 253_402_300_799_999
)

var intervalsMs = map[string]uint64{
	"1m": minuteMs, "5m": 5 * minuteMs, "15m": 15 * minuteMs, "1h": 60 * minuteMs, "4h": 240 * minuteMs, "1d": 1440 * minuteMs,
}

// parseQuery reads the parameters of a list. idName names the one with its least id.
func (c *Connector) parseQuery(values parameters, idName string) (query account.Query, err error) {
	market, err := c.findMarket(values["symbol"])
	if err != nil {
		return query, err
	}
	var idErr, startErr, endErr, limitErr error
	query.Market = market.Symbol
	query.FromID, idErr = values.parseInteger(idName)
	query.FromMs, startErr = values.parseInteger("startTime")
	query.ToMs, endErr = values.parseInteger("endTime")
	query.CountMax, limitErr = values.parseLimit(listSizeDefault)
	if limit, err := values.parseInteger("limit"); err == nil && limit != nil {
		query.ExtendedCountMax = int(min(*limit, extendedListSizeMax))
	}
	return query, cmp.Or(idErr, startErr, endErr, limitErr)
}

// getPeriod returns the bounds of query for a client.PageRequest, to which 0 means none.
func getPeriod(query account.Query) (fromMs, toMs uint64) {
	return *cmp.Or(query.FromMs, new(uint64)), min(max(*cmp.Or(query.ToMs, new(uint64(timeMsMax))), 1), timeMsMax)
}

// readHistory is readCurrent for a list that must have no gap. If nodes is the client of all nodes and its list has one, it asks the others.
func readHistory[T any](
	ctx context.Context, c *Connector, nodes *client.Client, read func(*client.Client) (*api.Page[T], error),
) (*api.Page[T], error) {
	return readCurrent(ctx, func() (*api.Page[T], error) {
		page, err := read(nodes)
		if err == nil && !isComplete(page.History) && nodes == c.nodes {
			if selected := c.account.SelectCompleteHistory(ctx); selected != nodes {
				page, err = read(selected)
			}
		}
		if err == nil && !isComplete(page.History) {
			err = fmt.Errorf("%w that has restored its history", client.ErrUnavailable)
		}
		return page, err
	})
}

func isComplete(coverage *api.Coverage) bool { return coverage == nil || coverage.Complete }

// selectHistory returns the client for query. One with a bound may reach records that only some nodes retain.
func (c *Connector) selectHistory(ctx context.Context, query account.Query) *client.Client {
	if cmp.Or(query.FromID, query.FromMs, query.ToMs) == nil {
		return c.nodes
	}
	return c.account.SelectHistory(ctx, 0)
}

func (c *Connector) readTradePage(ctx context.Context, nodes *client.Client, market string, request client.PageRequest) (*api.Page[api.Trade], error) {
	return readHistory(ctx, c, nodes, func(nodes *client.Client) (*api.Page[api.Trade], error) {
		return nodes.ListTrades(ctx, market, request)
	})
}

// findTradeTime returns the last time up to which all trades of market have a lower id than id. A node lists trades only by time, so
// this is a bisection.
func (c *Connector) findTradeTime(ctx context.Context, nodes *client.Client, market string, id uint64) (uint64, error) {
	// The result is from lowMs to highMs.
	lowMs, highMs := uint64(0), uint64(timeMsMax)
	for middleMs := highMs; lowMs < highMs; middleMs = highMs - (highMs-lowMs)/2 {
		page, err := c.readTradePage(ctx, nodes, market, client.PageRequest{Limit: 1, ToMs: middleMs})
		switch {
		case err != nil:
			return 0, err
		case len(page.Items) > 0 && page.Items[0].ID >= id:
			highMs = max(min(page.Items[0].TimestampMs, middleMs), 1) - 1
		default:
			lowMs = middleMs
		}
	}
	return lowMs, nil
}

// readFinalTrades returns the public trades that values select, oldest first.
func (c *Connector) readFinalTrades(ctx context.Context, values parameters) ([]api.Trade, error) {
	query, err := c.parseQuery(values, "fromId")
	if err != nil {
		return nil, err
	}
	request := client.PageRequest{Limit: query.CountMax, IsOldestFirst: query.FromID != nil || query.FromMs != nil}
	request.FromMs, request.ToMs = getPeriod(query)
	nodes := c.selectHistory(ctx, query)
	if query.FromID != nil {
		timeMs, err := c.findTradeTime(ctx, nodes, query.Market, *query.FromID)
		if err != nil {
			return nil, err
		}
		request.FromMs = max(request.FromMs, timeMs+1)
	}
	return c.collectFinalTrades(ctx, nodes, query, request)
}

func (c *Connector) collectFinalTrades(ctx context.Context, nodes *client.Client, query account.Query, request client.PageRequest) (trades []api.Trade, err error) {
	fromID, finalHeight := *cmp.Or(query.FromID, new(uint64)), uint64(0)
	isFull := func(next *api.Trade) bool {
		isSameTime := len(trades) > 0 && (next == nil || next.TimestampMs == trades[len(trades)-1].TimestampMs)
		return len(trades) >= query.CountMax && (!isSameTime || len(trades) >= query.ExtendedCountMax)
	}
	for pageCount := 0; !isFull(nil) && request.FromMs <= request.ToMs; pageCount++ {
		if pageCount == tradePagesMax {
			return nil, errors.New("the market's blocks have too many trades to reach the selected ones")
		}
		page, err := c.readTradePage(ctx, nodes, query.Market, request)
		if err != nil {
			return nil, err
		}
		// One bound for all pages leaves no gap where a block becomes final between two of them.
		finalHeight = cmp.Or(finalHeight, page.FinalHeight)
		for _, trade := range page.Items {
			if isFull(&trade) {
				page.NextCursor = ""
				break
			} else if trade.Height <= finalHeight && trade.ID >= fromID {
				trades = append(trades, trade)
			}
		}
		if page.NextCursor == "" || (request.IsOldestFirst && len(page.Items) > 0 && page.Items[len(page.Items)-1].Height > finalHeight) {
			break
		}
		request.Cursor, request.Limit = page.NextCursor, listSizeMax
	}
	if !request.IsOldestFirst {
		slices.Reverse(trades)
	}
	return trades, nil
}

func isBuyerMaker(trade *api.Trade) bool { return trade.TakerSide == protocol.Sell.String() }

func (c *Connector) listTrades(ctx context.Context, values parameters) (any, error) {
	trades, err := c.readFinalTrades(ctx, values)
	return mapList(trades, func(trade *api.Trade) object {
		return object{
			"id": trade.ID, "price": trade.Price, "qty": trade.Quantity, "quoteQty": trade.Value, "time": trade.TimestampMs,
			"isBuyerMaker": isBuyerMaker(trade), "isBestMatch": true,
		}
	}), err
}

// formatAggregateTrade makes each trade an aggregate of its own.
func formatAggregateTrade(trade *api.Trade) object {
	return object{
		"a": trade.ID, "f": trade.ID, "l": trade.ID, "p": trade.Price, "q": trade.Quantity, "T": trade.TimestampMs, "m": isBuyerMaker(trade), "M": true,
	}
}

func (c *Connector) listAggregateTrades(ctx context.Context, values parameters) (any, error) {
	trades, err := c.readFinalTrades(ctx, values)
	return mapList(trades, formatAggregateTrade), err
}

func (c *Connector) listKlines(ctx context.Context, values parameters) (any, error) {
	query, err := c.parseQuery(values, "")
	if err != nil {
		return nil, err
	}
	intervalMs, isKnown := intervalsMs[values["interval"]]
	if !isKnown {
		return nil, newError(codeBadInterval, "Invalid interval.").withDetail("expected 1m, 5m, 15m, 1h, 4h or 1d")
	}
	if timeZone := values["timeZone"]; strings.Trim(timeZone, "+-0:") != "" {
		return nil, newError(codeBadParameter, "Parameter 'timeZone' is %.40q, expected 0.", timeZone)
	}
	nodes := c.selectHistory(ctx, query)
	readCandles := func(request client.PageRequest) (*api.Page[api.Candle], error) {
		return readHistory(ctx, c, nodes, func(nodes *client.Client) (*api.Page[api.Candle], error) {
			return nodes.ListCandles(ctx, query.Market, values["interval"], request)
		})
	}
	fromMs, toMs := getPeriod(query)
	toMs = min(toMs, getTimeMs())
	if fromMs > toMs {
		return []any{}, nil
	}
	if query.FromMs != nil {
		first, err := readCandles(client.PageRequest{Limit: 1, IsOldestFirst: true})
		if err != nil || len(first.Items) == 0 {
			return []any{}, err
		}
		fromMs = max((fromMs+intervalMs-1)/intervalMs*intervalMs, first.Items[0].OpenTimeMs)
		toMs = min(toMs, fromMs+uint64(query.CountMax-1)*intervalMs)
	}
	// If the period's first interval has no trades, this page reaches the candle before it.
	page, err := readCandles(client.PageRequest{Limit: query.CountMax, ToMs: max(toMs, 1)})
	if err != nil {
		return nil, err
	}
	return mapList(fillCandles(page.Items, intervalMs, fromMs, toMs, query.CountMax), func(candle *api.Candle) []any {
		// The exchange does not record the volumes of the takers who buy.
		return []any{
			candle.OpenTimeMs, candle.Open, candle.High, candle.Low, candle.Close, candle.Volume,
			candle.OpenTimeMs + intervalMs - 1, candle.CoinVolume, candle.TradeCount, "0", "0", "0",
		}
	}), nil
}

// fillCandles returns, oldest first, a candle for each of the last countMax intervals that open from fromMs to toMs. One without
// trades repeats the previous close, as on Binance. traded is newest first, and ends at toMs.
func fillCandles(traded []api.Candle, intervalMs, fromMs, toMs uint64, countMax int) (candles []api.Candle) {
	for openMs := toMs / intervalMs * intervalMs; len(traded) > 0 && len(candles) < countMax && openMs >= fromMs; openMs -= intervalMs {
		candle := traded[0]
		if candle.OpenTimeMs >= openMs {
			traded = traded[1:]
		} else {
			candle = api.Candle{OpenTimeMs: openMs, Open: candle.Close, High: candle.Close, Low: candle.Close, Close: candle.Close, Volume: "0", CoinVolume: "0"}
		}
		candles = append(candles, candle)
	}
	slices.Reverse(candles)
	return candles
}

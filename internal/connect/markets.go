package connect

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	basisPointDecimals = 4
	// bookReadsMax bounds the concurrent reads of one request.
	bookReadsMax   = 8
	readRetryDelay = 250 * time.Millisecond
	// selfTradeMode is Binance's name for the exchange's rule: the resting order is cancelled.
	selfTradeMode = "EXPIRE_MAKER"
)

// formatSymbol converts "KAL/COIN" to "KALCOIN".
func formatSymbol(market string) string { return strings.Replace(market, "/", "", 1) }

func hasSymbol(market *api.Market, symbol string) bool {
	coin, hasToken := strings.CutPrefix(symbol, market.Token)
	return hasToken && coin == market.Coin
}

// findMarket returns the oldest market with a symbol such as "KALCOIN". Only such a market is served.
func (c *Connector) findMarket(symbol string) (*api.Market, error) {
	if symbol == "" {
		return nil, newMissingError("symbol")
	}
	markets := c.account.GetMarkets()
	for index := range markets {
		if hasSymbol(&markets[index], symbol) {
			return &markets[index], nil
		}
	}
	return nil, newError(codeBadSymbol, "Invalid symbol.")
}

// selectMarkets returns the markets of the parameter symbol or symbols, or else all.
func (c *Connector) selectMarkets(values parameters) (markets []api.Market, err error) {
	var symbols []string
	switch {
	case values["symbol"] != "":
		symbols = []string{values["symbol"]}
	case values["symbols"] == "":
		symbols = mapList(c.account.GetMarkets(), func(market *api.Market) string { return formatSymbol(market.Symbol) })
	case json.Unmarshal([]byte(values["symbols"]), &symbols) != nil:
		return nil, newError(codeIllegalCharacter, `Parameter 'symbols' is %.40q, expected a list such as ["KALCOIN"].`, values["symbols"])
	}
	for _, symbol := range symbols {
		market, err := c.findMarket(symbol)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(markets, func(selected api.Market) bool { return selected.ID == market.ID }) {
			markets = append(markets, *market)
		}
	}
	return markets, nil
}

func formatMarket(market *api.Market) object {
	status, tokenDecimals, coinDecimals := "TRADING", protocol.CountDecimals(market.LotSize), protocol.CountDecimals(market.TickSize)
	if market.Halted {
		status = "HALT"
	}
	return object{
		"symbol": formatSymbol(market.Symbol), "status": status, "baseAsset": market.Token, "quoteAsset": market.Coin,
		"baseAssetPrecision": tokenDecimals, "baseCommissionPrecision": tokenDecimals,
		"quotePrecision": coinDecimals, "quoteAssetPrecision": coinDecimals, "quoteCommissionPrecision": coinDecimals,
		"orderTypes": orderTypes, "isSpotTradingAllowed": true, "isMarginTradingAllowed": false, "cancelReplaceAllowed": true,
		"icebergAllowed": false, "ocoAllowed": false, "otoAllowed": false, "quoteOrderQtyMarketAllowed": false, "allowTrailingStop": false,
		"permissions": []string{}, "permissionSets": [][]string{{"SPOT"}},
		"defaultSelfTradePreventionMode": selfTradeMode, "allowedSelfTradePreventionModes": []string{selfTradeMode},
		"filters": []object{
			{"filterType": "PRICE_FILTER", "tickSize": market.TickSize, "minPrice": market.TickSize, "maxPrice": protocol.FormatAmount(protocol.AmountMax, coinDecimals)},
			{"filterType": "LOT_SIZE", "stepSize": market.LotSize, "minQty": market.LotSize, "maxQty": protocol.FormatAmount(protocol.AmountMax, tokenDecimals)},
			{"filterType": "NOTIONAL", "minNotional": market.OrderValueMin, "applyMinToMarket": true},
		},
	}
}

func (c *Connector) getExchangeInfo(_ context.Context, values parameters) (any, error) {
	markets, err := c.selectMarkets(values)
	return object{
		"timezone": "UTC", "serverTime": getTimeMs(), "rateLimits": []object{}, "exchangeFilters": []object{}, "symbols": mapList(markets, formatMarket),
	}, err
}

// getFees returns the highest maker and taker fee of any market, in basis points.
func (c *Connector) getFees() (maker, taker uint64) {
	for _, market := range c.account.GetMarkets() {
		maker, taker = max(maker, market.MakerFeeBasisPoints), max(taker, market.TakerFeeBasisPoints)
	}
	return maker, taker
}

func formatFeeRate(basisPoints uint64) string {
	return protocol.FormatAmount(basisPoints, basisPointDecimals)
}

func (c *Connector) listTradeFees(_ context.Context, values parameters) (any, error) {
	markets, err := c.selectMarkets(values)
	return mapList(markets, func(market *api.Market) object {
		return object{
			"symbol":          formatSymbol(market.Symbol),
			"makerCommission": formatFeeRate(market.MakerFeeBasisPoints), "takerCommission": formatFeeRate(market.TakerFeeBasisPoints),
		}
	}), err
}

// readCurrent repeats read while no node answers, or only a stale one.
func readCurrent[T interface{ GetAsOf() api.AsOf }](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		result, err := read()
		if err == nil && result.GetAsOf().Stale {
			err = fmt.Errorf("%w that is current, and one is at block %d", client.ErrUnavailable, result.GetAsOf().Height)
		}
		if !errors.Is(err, client.ErrUnavailable) || !wait.Sleep(ctx, readRetryDelay) {
			return result, err
		}
	}
}

// selectShape returns the only item if values names one symbol, and otherwise the list.
func selectShape(values parameters, items []object) any {
	if values["symbol"] != "" && len(items) == 1 {
		return items[0]
	}
	return items
}

func (c *Connector) listTickers(ctx context.Context, values parameters, format func(*api.Ticker) object) (any, error) {
	markets, err := c.selectMarkets(values)
	if err != nil {
		return nil, err
	}
	page, err := readHistory(ctx, c, c.nodes, func(nodes *client.Client) (*api.Page[api.Ticker], error) { return nodes.ListTickers(ctx) })
	if err != nil {
		return nil, err
	}
	tickers := slices.DeleteFunc(page.Items, func(ticker api.Ticker) bool {
		return !slices.ContainsFunc(markets, func(market api.Market) bool { return market.Symbol == ticker.Market })
	})
	return selectShape(values, mapList(tickers, format)), nil
}

// formatPrice returns Binance's form of a price that may be absent.
func formatPrice(price string) string { return cmp.Or(price, "0") }

func getDayStartMs(ticker *api.Ticker) uint64 {
	return ticker.TimestampMs - min(ticker.TimestampMs, intervalsMs["1d"])
}

func (c *Connector) listDayTickers(ctx context.Context, values parameters) (any, error) {
	return c.listTickers(ctx, values, func(ticker *api.Ticker) object {
		return object{
			"symbol": formatSymbol(ticker.Market), "lastPrice": formatPrice(ticker.Last), "bidPrice": formatPrice(ticker.Bid), "askPrice": formatPrice(ticker.Ask),
			"openPrice": formatPrice(ticker.Open), "highPrice": formatPrice(ticker.High), "lowPrice": formatPrice(ticker.Low),
			"volume": ticker.Volume, "quoteVolume": ticker.CoinVolume, "count": ticker.TradeCount,
			"openTime": getDayStartMs(ticker), "closeTime": ticker.TimestampMs,
		}
	})
}

func (c *Connector) listPriceTickers(ctx context.Context, values parameters) (any, error) {
	return c.listTickers(ctx, values, func(ticker *api.Ticker) object {
		return object{"symbol": formatSymbol(ticker.Market), "price": formatPrice(ticker.Last)}
	})
}

// getBestLevel returns zeros for an empty side.
func getBestLevel(levels []api.Level) api.Level {
	if len(levels) == 0 {
		return api.Level{"0", "0"}
	}
	return levels[0]
}

func (c *Connector) listBookTickers(ctx context.Context, values parameters) (any, error) {
	markets, err := c.selectMarkets(values)
	if err != nil {
		return nil, err
	}
	tickers := make([]object, len(markets))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(bookReadsMax)
	for index, market := range markets {
		readers.Go(func() error {
			book, err := readCurrent(ctx, func() (*api.Book, error) { return c.nodes.GetBook(ctx, market.Symbol, 1) })
			if err != nil {
				return err
			}
			bid, ask := getBestLevel(book.Bids), getBestLevel(book.Asks)
			tickers[index] = object{
				"symbol": formatSymbol(market.Symbol), "bidPrice": bid.Price(), "bidQty": bid.Quantity(), "askPrice": ask.Price(), "askQty": ask.Quantity(),
			}
			return nil
		})
	}
	err = readers.Wait()
	return selectShape(values, tickers), err
}

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrMarketHalted means that the operators have halted an order's market. Cancels still work.
var ErrMarketHalted = errors.New("the operators have halted the market")

// ErrMarketClosed means that an order's market has not opened yet, or is delisted.
var ErrMarketClosed = errors.New("the market is closed")

func checkMarketOpen(market *api.Market) error {
	switch market.Status {
	case api.MarketScheduled:
		return fmt.Errorf("%w: %s opens in block %d", ErrMarketClosed, market.Symbol, market.OpeningHeight)
	case api.MarketDelisted:
		return fmt.Errorf("%w: %s is delisted", ErrMarketClosed, market.Symbol)
	default:
		return nil
	}
}

// GetMarketRules returns the rules in force in an existing market. Votes change them, whereas the catalog keeps
// earlier values.
func (t *Trader) GetMarketRules(ctx context.Context, id protocol.MarketID) (protocol.MarketRules, error) {
	markets, err := t.getRetryingClient().ListMarkets(ctx)
	if err != nil {
		return protocol.MarketRules{}, err
	}
	index := slices.IndexFunc(markets.Items, func(market api.Market) bool { return protocol.MarketID(market.ID) == id })
	if index < 0 || int(id) >= len(t.Catalog().Markets) {
		return protocol.MarketRules{}, fmt.Errorf("node returned no rules of market %d", id)
	}
	return t.parseMarketRules(id, &markets.Items[index])
}

func (t *Trader) parseMarketRules(id protocol.MarketID, market *api.Market) (protocol.MarketRules, error) {
	catalog := t.Catalog()
	tickSize, tickErr := catalog.ParseAmount(catalog.Markets[id].Coin, market.TickSize)
	lotSize, lotErr := catalog.ParseAmount(catalog.Markets[id].Token, market.LotSize)
	valueMin, valueErr := catalog.ParseAmount(catalog.Markets[id].Coin, market.OrderValueMin)
	if errors.Join(tickErr, lotErr, valueErr) != nil || tickSize == 0 || lotSize == 0 {
		return protocol.MarketRules{}, fmt.Errorf("node returned no valid rules of market %d", id)
	}
	return protocol.MarketRules{IsHalted: market.Halted, TickSize: tickSize, LotSize: lotSize, OrderValueMin: valueMin}, nil
}

package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/protocol"
)

// ErrMarketHalted means that the operators have halted an order's market. Cancels still work.
var ErrMarketHalted = errors.New("the operators have halted the market")

// GetMarketRules returns the rules in force in an existing market. Votes change them, whereas the catalog keeps
// the values of the genesis.
func (t *Trader) GetMarketRules(ctx context.Context, id protocol.MarketID) (protocol.MarketRules, error) {
	markets, err := t.Client().ListMarkets(ctx)
	if err != nil {
		return protocol.MarketRules{}, err
	}
	catalog := &t.network.Catalog
	for _, market := range markets.Items {
		if protocol.MarketID(market.ID) != id {
			continue
		}
		tickSize, tickErr := catalog.ParseAmount(catalog.Markets[id].Coin, market.TickSize)
		lotSize, lotErr := catalog.ParseAmount(catalog.Markets[id].Token, market.LotSize)
		valueMin, valueErr := catalog.ParseAmount(catalog.Markets[id].Coin, market.OrderValueMin)
		if errors.Join(tickErr, lotErr, valueErr) == nil && tickSize > 0 && lotSize > 0 {
			return protocol.MarketRules{IsHalted: market.Halted, TickSize: tickSize, LotSize: lotSize, OrderValueMin: valueMin}, nil
		}
	}
	return protocol.MarketRules{}, fmt.Errorf("node returned no valid rules of market %d", id)
}

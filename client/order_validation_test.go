package client

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestChangedMarketRulesApplyOnlyToTheTermsThatAReplacementChanges(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		state := preflight{Preflight: &api.Preflight{Market: &api.MarketQuote{Market: api.Market{TickSize: "0.01", LotSize: "1", OrderValueMin: "50"}}}}
		validate := func(price, triggerPrice, quantity, remaining string) error {
			replaced := &api.Order{Price: "4.105", TriggerPrice: "4.205", Remaining: remaining}
			_, err := f.validateOrder(Order{Price: price, TriggerPrice: triggerPrice, Quantity: quantity, AllowFarPrice: true, replaced: replaced}, 0, replacementOrder, state)
			return err
		}
		require.NoError(t, validate("4.105", "4.205", "8.2", "10.5"))
		require.ErrorContains(t, validate("4.106", "", "20", "30"), "multiple of 0.010")
		require.ErrorContains(t, validate("4.105", "4.206", "20", "30"), "multiple of 0.010")
		require.ErrorContains(t, validate("4.105", "", "20.5", "30"), "multiple of 1.000")
		require.ErrorContains(t, validate("4.105", "", "8", "30"), "minimum order value")
		require.ErrorContains(t, validate("4.11", "", "8", "10"), "minimum order value")
	})
}

func TestSwapRouteMustLeadThroughItsMiddleAsset(t *testing.T) {
	catalog, quote := new(protocol.NewDefaultCatalog()), &api.SwapQuote{Legs: make([]api.SwapLeg, 2)}
	quote.Legs[0].Market, quote.Legs[1].Market = "ORE/COIN", "ASH/COIN"
	from, to := require.Value(catalog.FindAsset("ORE")), require.Value(catalog.FindAsset("ASH"))
	require.Value(parseRoute(catalog, quote, from, to, "coin"))
	_, err := parseRoute(catalog, quote, from, to, "USD")
	require.ErrorContains(t, err, `do not lead through "USD"`)
}

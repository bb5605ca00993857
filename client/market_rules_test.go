package client_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestConnectedTraderFollowsVotedMarketRules(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 1)
	trader := network.NewTrader(0, client.TraderOptions{})
	operator := require.Value(network.NewClient().NewTrader(t.Context(), network.Network.OwnerKey(0),
		client.TraderOptions{Confirmation: client.ConfirmSubmitted}))
	defer operator.Close()
	activateRules := func(rules protocol.MarketRules) {
		height := require.Value(network.Ledger.GetInfo(t.Context())).Head.Height
		sizes := protocol.MarketVote{Rules: rules, ActivationHeight: height + 5}
		sizes.Rules.IsHalted = false
		require.Value(operator.Execute(t.Context(), sizes, protocol.NewHaltVote(0, rules.IsHalted, sizes.ActivationHeight)))
		network.StepUntil("the rules are in force", func() bool { return require.Value(trader.GetMarketRules(t.Context(), 0)) == rules })
	}
	placeAsk := func(price string) (err error) {
		order := client.Order{ID: 1, Market: "KAL/COIN", Side: protocol.Sell, Price: price, Quantity: "1"}
		network.StepDuring(func() { _, err = trader.PlaceOrder(t.Context(), order) })
		return err
	}
	activateRules(protocol.MarketRules{IsHalted: true, TickSize: 1, LotSize: 1, OrderValueMin: 1})
	require.Equal(t, true, errors.Is(placeAsk("4.1"), client.ErrMarketHalted))
	activateRules(protocol.MarketRules{TickSize: 100, LotSize: 1, OrderValueMin: 1})
	require.ErrorContains(t, placeAsk("4.15"), "not a positive multiple of 0.100 COIN")
	require.NoError(t, placeAsk("4.1"))

	// The remainder of 1 KAL is not a multiple of the new lot size.
	activateRules(protocol.MarketRules{TickSize: 100, LotSize: 300, OrderValueMin: 1})
	replaceAsk := func(change client.OrderChange) (err error) {
		network.StepDuring(func() { _, err = trader.ReplaceOrder(t.Context(), 1, change) })
		return err
	}
	require.NoError(t, replaceAsk(client.OrderChange{Price: "4.2"}))
	require.ErrorContains(t, replaceAsk(client.OrderChange{Quantity: "2"}), "not a positive multiple of 0.300 KAL")
}

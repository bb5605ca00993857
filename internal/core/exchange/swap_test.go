package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var coinToUSD = []protocol.MarketID{replaytest.KALCoin, replaytest.KALUSD}

// newSwapNetwork has lots of 0.1 KAL, asks of 10 KAL at 4 and 4.1 COIN, and a bid of 15 KAL at 1 USD.
func newSwapNetwork(t *testing.T) *testNetwork {
	genesis := newAmendmentGenesis(5)
	genesis.Markets[replaytest.KALCoin].LotSize, genesis.Markets[replaytest.KALUSD].LotSize = 100, 100
	network, bid := newTestNetwork(t, genesis), newLimitOrder(3, protocol.Buy, 1_000, 15*unit)
	bid.Market = replaytest.KALUSD
	network.applyValid(network.NewOperations(maker, newLimitOrder(1, protocol.Sell, 4_000, 10*unit), newLimitOrder(2, protocol.Sell, 4_100, 10*unit), bid))
	return network
}

func TestSwapReceivesItsQuoteAndLeavesRemaindersInTheBalance(t *testing.T) {
	network := newSwapNetwork(t)
	// 50 COIN buy 12.4 KAL for 49.84. The fee leaves 12.376, of which 12.3 sell for 12.3 USD, less the fee.
	legs, _ := network.chain.State().QuoteSwap(holder, replaytest.Coin, 50*unit, coinToUSD)
	require.Equal(t, []uint64{49_840, 12_376, 12_300, 12_276}, []uint64{legs[0].Spent, legs[0].Received, legs[1].Spent, legs[1].Received})
	network.applyValid(network.NewOperations(holder, protocol.GrantTradeKey{Key: adversary, ExpiryHeight: 9}))
	block := network.applyBlock(network.NewOperations(adversary, protocol.Delegated{
		Account: holder, Operation: protocol.Swap{Asset: replaytest.Coin, Amount: 50 * unit, Minimum: 12_276, Markets: coinToUSD},
	}))
	require.Equal(t, event.SwapResult{Spent: 49_840, Received: 12_276, Remainder: 76}, block.Swaps[0].SwapResult)
	const initial = replaytest.TokenBalance
	require.Equal(t, [][2]uint64{{initial - 49_840}, {initial + 76}, {initial + 12_276}},
		[][2]uint64{network.getBalance(holder, replaytest.Coin), network.getBalance(holder, replaytest.KAL), network.getBalance(holder, replaytest.USD)})
}

func TestSwapWhoseSecondLegFailsFillsNothing(t *testing.T) {
	for reason, swap := range map[protocol.Reason]protocol.Swap{
		protocol.ReasonMinimumNotMet:       {Amount: 50 * unit, Minimum: 12_277, Markets: coinToUSD},
		protocol.ReasonNotFilled:           {Amount: 70 * unit, Minimum: 1, Markets: coinToUSD},
		protocol.ReasonBelowMinimum:        {Amount: 399, Minimum: 1, Markets: coinToUSD},
		protocol.ReasonNoLiquidity:         {Asset: replaytest.KAL, Amount: unit, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALUSD, replaytest.ASHUSD}},
		protocol.ReasonInvalidRoute:        {Amount: unit, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALCoin, replaytest.ASHUSD}},
		protocol.ReasonUnknownMarket:       {Amount: unit, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALCoin, 99}},
		protocol.ReasonInvalidAmount:       {Amount: unit, Markets: coinToUSD},
		protocol.ReasonInsufficientBalance: {Amount: replaytest.TokenBalance + 1, Minimum: 1, Markets: coinToUSD},
		protocol.ReasonMatchingPaused:      {Amount: unit, Minimum: 1, Markets: coinToUSD},
	} {
		network := newSwapNetwork(t)
		if reason == protocol.ReasonMatchingPaused {
			network.ClockOffsetMs = ledger.MinuteMs
		}
		block := network.applyBlock(network.NewOperations(holder, swap))
		require.Equal(t, []any{reason, 0, 0}, []any{block.Rejections[0].Reason, len(block.Trades), len(block.Orders)})
	}
}

func TestFailedSwapsBoundOnlyTheirOwnAccount(t *testing.T) {
	network := newTestNetwork(t, newAmendmentGenesis(5))
	network.applyValid(network.repeatOperations(maker, exchange.SwapOrdersMax+1, func(id uint64) protocol.Operation {
		return newLimitOrder(id, protocol.Sell, 4_000, unit)
	})...)
	newSwap := func(orderCount uint64) protocol.Swap {
		return protocol.Swap{Amount: orderCount * 4_000, Minimum: 1, Markets: coinToUSD[:1]}
	}
	for _, sharedBudget := range []int{1_000_000, 1} {
		network.chain.State().SetWorkLimits(sharedBudget)
		failures := slices.Repeat([]protocol.Operation{newSwap(exchange.SwapOrdersMax + 1)}, exchange.FillOrKillOrdersMax/exchange.SwapOrdersMax)
		block := network.applyBlock(
			network.NewOperations(adversary, append(failures, newSwap(exchange.FillOrKillOrdersMin+1), newSwap(1))...),
			network.NewOperations(holder, newSwap(exchange.SwapOrdersMax)))
		require.Equal(t, []int{len(failures) + 1, 2, exchange.SwapOrdersMax + 1}, []int{len(block.Rejections), len(block.Swaps), len(block.Trades)})
		network.Fork(1)
	}
}

package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// produceObstructedBlocks samples each block as if it had deferred a cancel in market, which would take
// over 100,000 orders for each block.
func (n *testNetwork) produceObstructedBlocks(market protocol.MarketID, count int) {
	for range count {
		n.produceBlocks(1)
		n.head.HasDeferredCancels[market] = true
		n.feed.AddBlock(n.head, n.chain.State())
	}
}

func TestSustainedObstructionMakesThePriceStaleUntilItEnds(t *testing.T) {
	n := startVersionedNetwork(t, 2)
	n.produceBlocks(100)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceObstructedBlocks(kalCoin, 24)
	require.Equal(t, false, n.chain.State().Signers().IsPriceStale())
	n.produceObstructedBlocks(kalCoin, 1)
	require.Equal(t, true, n.chain.State().Signers().IsPriceStale())
	n.expectPrices(4_000, 1_000)
	n.produceBlocks(WindowBlocks + stepBlocks)
	require.Equal(t, false, n.chain.State().Signers().IsPriceStale())
	n.expectPrices(2_000, 500)
}

func TestFeedAbstainsOnlyIfObstructedBlocksCouldDecideAFall(t *testing.T) {
	for _, test := range []struct {
		obstructedCount, quotedCount int
		askPrice, expectedPrice      uint64
	}{
		{20, 21, 4_000, 4_000}, {21, 20, 4_000, 0}, {10, 10, 3_000, 4_000}, {10, 11, 3_000, 0}, {20, 20, 3_000, 0}, {20, 21, 3_000, 3_000},
	} {
		n := startVersionedNetwork(t, 2)
		n.replaceQuotes(kalCoin, 0, test.askPrice)
		n.produceObstructedBlocks(kalCoin, test.obstructedCount)
		n.produceBlocks(test.quotedCount)
		if price := n.feed.ComputePrices(new(CrossRates), n.head.Exposure.Prices, 0)[kalCoin]; price != test.expectedPrice {
			t.Errorf("%+v: the feed reports %d", test, price)
		}
	}
}

func TestExpiredOrdersThatHideAnAskObstructOnlyTheirMarket(t *testing.T) {
	const expiringCount = 110_000 // More than one block and the next block's takers remove.
	n := startVersionedNetwork(t, 2)
	n.replaceQuotes(kalUSD, 0, 2_000*unit)
	expiring := make([]protocol.Operation, expiringCount)
	for index := range expiring {
		order := n.newOrder(kalUSD, protocol.Sell, 1_000*unit, 1)
		order.ExpiryHeight = n.Height() + 2
		expiring[index] = order
	}
	n.sendTransaction(1, expiring...)
	for _, expected := range []bool{false, true, false} {
		n.produceBlocks(1)
		stored, _ := n.feed.findSample(n.Height())
		require.Equal(t, [protocol.MarketsMax]bool{kalUSD: expected}, stored.isObstructed)
	}
}

func TestCancelledQuoteDoesNotStandUntilItsDeferredClosure(t *testing.T) {
	const fillerCount = 120_000 // More than one block closes by cancel-all.
	n := startVersionedNetwork(t, 2)
	n.replaceQuotes(kalUSD, 0, 250)
	filler := make([]protocol.Operation, fillerCount)
	for index := range filler {
		filler[index] = n.newOrder(kalUSD, protocol.Sell, 1_000*unit, 1)
	}
	n.sendTransaction(0, filler...)
	n.produceBlocks(2)
	n.sendTransaction(0, protocol.CancelAll{Market: kalUSD})
	n.sendTransaction(0, n.newOrder(kalUSD, protocol.Sell, 250, askDepth))
	n.produceBlocks(1)
	for height, expected := range map[uint64]uint64{n.Height() - 1: 250, n.Height(): unbounded.high} {
		if stored, _ := n.feed.findSample(height); stored.spreads[kalUSD].high != expected {
			t.Errorf("the standing ask of block %d is %d, expected %d", height, stored.spreads[kalUSD].high, expected)
		}
	}
}

func TestVoidOrdersKeepTakersFromAQuote(t *testing.T) {
	for name, obstruct := range obstructions {
		t.Run(name, func(t *testing.T) {
			fillCount, _ := startVersionedNetwork(t, 2).takeObstructedAsk(obstruct)
			require.Equal(t, 0, fillCount)
		})
	}
}

func TestFeedStopsAbstainingAtTheActivationOfVersion3(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, traderCount)
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = 2, WindowBlocks
	n := startNetwork(t, genesis)
	for _, operator := range genesis.Operators {
		n.pending = append(n.pending,
			n.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: 3}),
			n.NewOperations(operator.Owner, protocol.Vote{Parameter: protocol.RulesVersion, Value: 3, ActivationHeight: 2 * WindowBlocks}))
	}
	n.produceObstructedBlocks(kalCoin, 2*WindowBlocks-1)
	require.Equal(t, 0, n.feed.ComputePrices(new(CrossRates), n.head.Exposure.Prices, 0)[kalCoin])
	n.produceBlocks(1)
	require.Equal(t, 4_000, n.feed.ComputePrices(new(CrossRates), n.head.Exposure.Prices, 0)[kalCoin])
}

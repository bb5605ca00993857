package pricefeed

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

// convergenceBlocks is enough for a fall of 90% or a rise of 5%.
const convergenceBlocks = 130

var (
	genesisPrices = [2]uint64{kalCoin: 4_000, kalUSD: 1_000}
	distantQuotes = priceRange{low: 1, high: 1_000 * unit}
)

// runForEachActiveMarket runs test once with each of the two KAL markets as the one that has a market maker.
func runForEachActiveMarket(t *testing.T, test func(n *testNetwork, active, idle protocol.MarketID)) {
	for _, markets := range [][2]protocol.MarketID{{kalCoin, kalUSD}, {kalUSD, kalCoin}} {
		t.Run(fmt.Sprint("market ", markets[0]), func(t *testing.T) { test(startFundedNetwork(t), markets[0], markets[1]) })
	}
}

func TestDistantQuotesDoNotPinAPrice(t *testing.T) {
	runForEachActiveMarket(t, func(n *testNetwork, active, idle protocol.MarketID) {
		n.replaceQuotes(idle, distantQuotes.low, distantQuotes.high)
		n.produceBlocks(WindowBlocks)
		n.replaceQuotes(active, genesisPrices[active]/10-1, genesisPrices[active]/10)
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(400, 100)
	})
}

func TestTemporaryQuotesInAnIdleMarketLeaveNoDrift(t *testing.T) {
	runForEachActiveMarket(t, func(n *testNetwork, active, idle protocol.MarketID) {
		risenPrice := genesisPrices[active] * 105 / 100
		for _, idleQuotes := range []struct{ duringRise, duringFall priceRange }{
			{duringRise: distantQuotes},
			{duringFall: distantQuotes},
			{duringRise: priceRange{low: distantQuotes.low, high: genesisPrices[idle]}},
			{duringFall: priceRange{low: genesisPrices[idle] * 105 / 100, high: distantQuotes.high}},
		} {
			n.replaceQuotes(active, risenPrice, risenPrice+1)
			n.replaceQuotes(idle, idleQuotes.duringRise.low, idleQuotes.duringRise.high)
			n.produceBlocks(convergenceBlocks)
			n.replaceQuotes(active, genesisPrices[active]-1, genesisPrices[active])
			n.replaceQuotes(idle, idleQuotes.duringFall.low, idleQuotes.duringFall.high)
			n.produceBlocks(convergenceBlocks)
			n.replaceQuotes(idle, 0, 0)
			n.produceBlocks(WindowBlocks)
			n.expectPrices(4_000, 1_000)
		}
	})
}

func TestNarrowQuotesThatLeaveJustAfterAFallDoNotChangeTheCrossRate(t *testing.T) {
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 995, 1_005)
	n.produceBlocks(WindowBlocks)
	n.replaceQuotes(kalCoin, 2_990, 3_000)
	n.produceBlocks(stepBlocks)
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(3_000, 750)
}

func TestIdleMarketFollowsAtTheLastQuotedCrossRate(t *testing.T) {
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 495, 500)
	n.produceBlocks(WindowBlocks)
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(4_000, 500)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 250)
}

func TestFallInBothMarketsCountsOnce(t *testing.T) {
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 0, 500)
	n.produceBlocks(convergenceBlocks)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 500)
}

func TestConfiguredPriceOutsideTheSpreadMovesTheIdleMarketOnce(t *testing.T) {
	for configuredPrice, expected := range map[uint64]uint64{4_250: 1_002, 3_500: 997} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalCoin: configuredPrice}
		n.replaceQuotes(kalCoin, 3_990, 4_010)
		n.produceBlocks(3 * convergenceBlocks)
		n.expectPrices(configuredPrice, expected)
	}
}

func TestPriceStaysWhenItIsNoLongerConfigured(t *testing.T) {
	for _, coinQuotes := range []priceRange{{3_990, 4_010}, {}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
		if coinQuotes.low == 0 {
			n.configuredPrices[kalCoin] = 4_000
		}
		n.replaceQuotes(kalCoin, coinQuotes.low, coinQuotes.high)
		n.produceBlocks(WindowBlocks)
		n.configuredPrices = nil
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(4_000, 500)
	}
}

func TestRestartWhileABidHoldsAPriceChangesNothing(t *testing.T) {
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 2_990, 3_000)
	n.replaceQuotes(kalUSD, 1_000, 0)
	n.produceBlocks(convergenceBlocks)
	n.feed = New(n.feed.catalog, n.feed.CrossRates())
	for range WindowBlocks {
		n.produceBlocks(1)
		n.expectPrices(3_000, 1_000)
	}
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(WindowBlocks)
	n.expectPrices(3_000, 750)
}

func TestConfiguredPriceOutsideTheQuotesDoesNotChangeTheCrossRate(t *testing.T) {
	for configuredPrice, expected := range map[uint64]uint64{2_000: 997, 8_000: 1_002} {
		n := startFundedNetwork(t)
		n.replaceQuotes(kalCoin, 3_990, 4_010)
		n.replaceQuotes(kalUSD, 990, 1_010)
		n.configuredPrices = map[protocol.MarketID]uint64{kalCoin: configuredPrice}
		n.produceBlocks(2 * WindowBlocks)
		n.replaceQuotes(kalUSD, 0, 0)
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(configuredPrice, expected)
	}
}

func TestPriceStaysWhenItIsNoLongerConfiguredBesideAThinSourceMarket(t *testing.T) {
	for _, coinQuotes := range []priceRange{{low: 3_990}, {}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
		n.replaceQuotes(kalCoin, coinQuotes.low, coinQuotes.high)
		n.produceBlocks(WindowBlocks)
		n.configuredPrices = nil
		if coinQuotes.low == 0 {
			n.feed = New(n.feed.catalog, n.feed.CrossRates())
		}
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(4_000, 500)
	}
}

func TestRepeatedQuoteInAConfiguredMarketMovesTheIdleOneOnce(t *testing.T) {
	for expected, quotes := range map[uint64]priceRange{2_800: {high: 700}, 4_200: {low: 1_050}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
		for range 3 {
			n.replaceQuotes(kalUSD, quotes.low, quotes.high)
			n.produceBlocks(convergenceBlocks)
			n.replaceQuotes(kalUSD, 0, 0)
			n.produceBlocks(2 * WindowBlocks)
			n.expectPrices(expected, 1_000)
			// A restarted node samples blocks before its price URL has answered.
			n.feed, n.configuredPrices = New(n.feed.catalog, n.feed.CrossRates()), nil
			n.produceBlocks(2)
			n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
		}
	}
}

func TestIdleSourceMarketFollowsTheQuotesOfAConfiguredMarket(t *testing.T) {
	n := startFundedNetwork(t)
	n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
	n.replaceQuotes(kalUSD, 495, 500)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 500)
}

func TestResetKeepsTheCrossRateOfAPriceThatABidHolds(t *testing.T) {
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 2_990, 3_000)
	n.replaceQuotes(kalUSD, 1_000, 0)
	n.produceBlocks(convergenceBlocks)
	n.feed.ResetCrossRates(MarketFlags{})
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(WindowBlocks)
	n.expectPrices(3_000, 750)
}

func TestResetOfAnOutdatedCrossRateMovesNoPrice(t *testing.T) {
	for name, test := range map[string]struct{ outdatedPrice, bidPrice, askPrice uint64 }{
		"ask above the price": {outdatedPrice: 1_400, askPrice: 1_300},
		"ask at the price":    {outdatedPrice: 1_400, askPrice: 1_000},
		"bid below the price": {outdatedPrice: 700, bidPrice: 800},
		"bid at the price":    {outdatedPrice: 700, bidPrice: 1_000},
	} {
		t.Run(name, func(t *testing.T) {
			n := startFundedNetwork(t)
			n.replaceQuotes(kalUSD, test.bidPrice, test.askPrice)
			n.produceBlocks(WindowBlocks)
			n.feed.crossRates[kalUSD].Price = test.outdatedPrice
			n.feed.ResetCrossRates(MarketFlags{})
			n.replaceQuotes(kalUSD, 0, 0)
			n.produceBlocks(WindowBlocks)
			n.expectPrices(4_000, 1_000)
		})
	}
}

func TestResetAfterASnapshotLoadWaitsForAMajorityOfTheWindow(t *testing.T) {
	for expected, bidPrice := range map[uint64]uint64{750: 1_000, 1_000: 900} {
		n := startFundedNetwork(t)
		n.feed = New(n.feed.catalog, CrossRates{kalUSD: {Price: 750, SourcePrice: 4_000}})
		n.produceBlocks(3)
		n.feed.ResetCrossRates(MarketFlags{})
		n.feed = New(n.feed.catalog, n.feed.CrossRates())
		n.replaceQuotes(kalCoin, 0, 4_000)
		n.replaceQuotes(kalUSD, bidPrice, 0)
		for range WindowBlocks {
			n.produceBlocks(1)
			n.expectPrices(4_000, 1_000)
		}
		n.replaceQuotes(kalUSD, 0, 0)
		n.produceBlocks(WindowBlocks)
		n.expectPrices(4_000, expected)
	}
}

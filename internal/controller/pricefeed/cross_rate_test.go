package pricefeed

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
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
	t.Parallel()
	runForEachActiveMarket(t, func(n *testNetwork, active, idle protocol.MarketID) {
		n.replaceQuotes(idle, distantQuotes.low, distantQuotes.high)
		n.produceBlocks(WindowSamples)
		n.replaceQuotes(active, genesisPrices[active]/10-1, genesisPrices[active]/10)
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(400, 100)
	})
}

func TestTemporaryQuotesInAnIdleMarketLeaveNoDrift(t *testing.T) {
	t.Parallel()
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
			n.produceBlocks(WindowSamples)
			n.expectPrices(4_000, 1_000)
		}
	})
}

func TestNarrowQuotesThatLeaveJustAfterAFallDoNotChangeTheCrossRate(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 995, 1_005)
	n.produceBlocks(WindowSamples)
	n.replaceQuotes(kalCoin, 2_990, 3_000)
	n.produceBlocks(stepBlocks)
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(3_000, 750)
}

func TestIdleMarketFollowsAtTheLastQuotedCrossRate(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 495, 500)
	n.produceBlocks(WindowSamples)
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(4_000, 500)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 250)
}

func TestFallInBothMarketsCountsOnce(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 3_990, 4_010)
	n.replaceQuotes(kalUSD, 0, 500)
	n.produceBlocks(convergenceBlocks)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 500)
}

func TestConfiguredPriceOutsideTheSpreadMovesTheIdleMarketOnce(t *testing.T) {
	t.Parallel()
	for configuredPrice, expected := range map[uint64]uint64{4_250: 1_002, 3_500: 997} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalCoin: configuredPrice}
		n.replaceQuotes(kalCoin, 3_990, 4_010)
		n.produceBlocks(3 * convergenceBlocks)
		n.expectPrices(configuredPrice, expected)
	}
}

func TestPriceStaysWhenItIsNoLongerConfigured(t *testing.T) {
	t.Parallel()
	for _, coinQuotes := range []priceRange{{3_990, 4_010}, {}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
		if coinQuotes.low == 0 {
			n.configuredPrices[kalCoin] = 4_000
		}
		n.replaceQuotes(kalCoin, coinQuotes.low, coinQuotes.high)
		n.produceBlocks(WindowSamples)
		n.configuredPrices = nil
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(4_000, 500)
	}
}

func TestRestartWhileABidHoldsAPriceChangesNothing(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.replaceQuotes(kalCoin, 2_990, 3_000)
	n.replaceQuotes(kalUSD, 1_000, 0)
	n.produceBlocks(convergenceBlocks)
	n.feed = New(n.chain.Genesis())
	for range WindowSamples {
		n.produceBlocks(1)
		n.expectPrices(3_000, 1_000)
	}
	n.replaceQuotes(kalUSD, 0, 0)
	n.produceBlocks(WindowSamples)
	n.expectPrices(3_000, 750)
}

func TestConfiguredPriceOutsideTheQuotesDoesNotChangeTheCrossRate(t *testing.T) {
	t.Parallel()
	for configuredPrice, expected := range map[uint64]uint64{2_000: 997, 8_000: 1_002} {
		n := startFundedNetwork(t)
		n.replaceQuotes(kalCoin, 3_990, 4_010)
		n.replaceQuotes(kalUSD, 990, 1_010)
		n.configuredPrices = map[protocol.MarketID]uint64{kalCoin: configuredPrice}
		n.produceBlocks(2 * WindowSamples)
		n.replaceQuotes(kalUSD, 0, 0)
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(configuredPrice, expected)
	}
}

func TestPriceStaysWhenItIsNoLongerConfiguredBesideAThinSourceMarket(t *testing.T) {
	t.Parallel()
	for _, coinQuotes := range []priceRange{{low: 3_990}, {}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
		n.replaceQuotes(kalCoin, coinQuotes.low, coinQuotes.high)
		n.produceBlocks(WindowSamples)
		n.configuredPrices = nil
		if coinQuotes.low == 0 {
			n.feed = New(n.chain.Genesis())
		}
		n.produceBlocks(convergenceBlocks)
		n.expectPrices(4_000, 500)
	}
}

func TestRepeatedQuoteInAConfiguredMarketMovesTheIdleOneOnce(t *testing.T) {
	t.Parallel()
	for expected, quotes := range map[uint64]priceRange{2_800: {high: 700}, 4_200: {low: 1_050}} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
		for range 3 {
			n.replaceQuotes(kalUSD, quotes.low, quotes.high)
			n.produceBlocks(convergenceBlocks)
			n.replaceQuotes(kalUSD, 0, 0)
			n.produceBlocks(2 * WindowSamples)
			n.expectPrices(expected, 1_000)
			// A restarted node samples blocks before its price URL has answered.
			n.feed, n.configuredPrices = New(n.chain.Genesis()), nil
			n.produceBlocks(2)
			n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
		}
	}
}

func TestIdleSourceMarketFollowsTheQuotesOfAConfiguredMarket(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 500}
	n.replaceQuotes(kalUSD, 495, 500)
	n.produceBlocks(convergenceBlocks)
	n.expectPrices(2_000, 500)
}

func (n *testNetwork) computeUSDReport(index int) uint64 {
	operator, rates := n.computeCrossRates(index)
	return n.feed.ComputePrices(&rates, n.head.Exposure.Prices, operator.FeedHeight)[kalUSD]
}

func TestSignerAdoptsACrossRateThatChangedDuringItsDowntime(t *testing.T) {
	t.Parallel()
	for _, blocksBeforeStop := range []int{0, WindowSamples} {
		n := startFundedNetwork(t)
		n.produceBlocks(blocksBeforeStop)
		n.isDown = map[int]bool{7: true, 8: true, 9: true}
		n.replaceQuotes(kalCoin, 3_990, 4_010)
		n.replaceQuotes(kalUSD, 690, 700)
		n.produceBlocks(WindowSamples)
		n.replaceQuotes(kalUSD, 0, 0)
		n.produceBlocks(2 * WindowSamples)
		for index := range operatorCount {
			require.Equal(t, 700, n.computeUSDReport(index))
		}
	}
}

func TestPriceStaysIfSignersClearItOneAtATime(t *testing.T) {
	t.Parallel()
	for _, price := range []uint64{700, 1_400} {
		n := startFundedNetwork(t)
		n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: price}
		n.produceBlocks(stepBlocks)
		for n.unconfiguredCount = 1; n.unconfiguredCount <= operatorCount; n.unconfiguredCount++ {
			n.produceBlocks(WindowSamples)
			n.expectPrices(4_000, price)
		}
	}
}

func TestFalseCrossRatesOfLessThanAQuorumChangeNoOtherReport(t *testing.T) {
	t.Parallel()
	for _, pair := range []protocol.PricePair{{}, {Price: 1, SourcePrice: math.MaxUint64}, {Price: math.MaxUint64, SourcePrice: 1}} {
		n := startFundedNetwork(t)
		n.produceBlocks(WindowSamples)
		n.isDown = map[int]bool{}
		falseRates := slices.Repeat([]protocol.CrossRate{{PricePair: pair, Quoted: pair}}, len(n.feed.catalog.Markets))
		for index := 4; index < operatorCount; index++ {
			n.isDown[index] = true
			sender := n.chain.Genesis().Operators[index].SigningKey.Address()
			n.pending = append(n.pending, n.NewOperations(sender, protocol.SetCrossRates{Rates: falseRates}))
		}
		n.produceBlocks(1)
		require.Equal(t, 0, len(n.head.Rejections))
		require.Equal(t, 1_000, n.computeUSDReport(0))
	}
}

func TestPriceThatIsClearedDuringATrendFollowsIt(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
	for askPrice := uint64(4_000); askPrice > 2_000; askPrice -= 10 {
		if askPrice == 3_500 {
			n.configuredPrices = nil
		}
		n.replaceQuotes(kalCoin, 0, askPrice)
		n.produceBlocks(1)
	}
	// KAL/COIN has fallen by 40% since, of which two reports' worth precedes the new rate.
	if prices := n.getBondPrices(); prices[kalUSD] > 650 {
		t.Fatalf("the reference prices are %v, expected KAL/USD at 650 or less", prices)
	}
}

func TestPriceStaysIfStaggeredSignersClearItDuringSteps(t *testing.T) {
	t.Parallel()
	for _, quotes := range []priceRange{{low: 5_000}, {high: 500}} {
		for blocksBeforeClear := 22; blocksBeforeClear < 40; blocksBeforeClear += 6 {
			n := startFundedNetwork(t)
			n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 1_000}
			n.replaceQuotes(kalCoin, quotes.low, quotes.high)
			n.produceBlocks(blocksBeforeClear)
			for n.unconfiguredCount < operatorCount {
				n.unconfiguredCount++
				n.produceBlocks(1)
			}
			n.replaceQuotes(kalCoin, 0, 0)
			n.produceBlocks(2 * WindowSamples)
			require.Equal(t, 1_000, n.getBondPrices()[kalUSD])
		}
	}
}

func TestPriceStaysIfSignersClearItBeforeTheirSecondReport(t *testing.T) {
	t.Parallel()
	for _, prices := range []map[protocol.MarketID]uint64{{kalUSD: 1_400}, {kalUSD: 700}, {kalCoin: 2_000, kalUSD: 700}} {
		n := startFundedNetwork(t)
		n.configuredPrices, n.isStepDue = prices, true
		n.produceBlocks(1)
		expected := n.getBondPrices()
		require.Equal(t, prices[kalUSD], expected[kalUSD])
		n.isDown = map[int]bool{}
		for index := range operatorCount {
			n.isDown[index] = true
		}
		for n.unconfiguredCount = 1; n.unconfiguredCount <= operatorCount; n.unconfiguredCount++ {
			n.isDown[operatorCount-n.unconfiguredCount] = false
			for range 2 {
				n.isStepDue = true
				n.produceBlocks(1)
			}
		}
		n.produceBlocks(WindowSamples)
		require.Equal(t, expected, n.getBondPrices())
	}
}

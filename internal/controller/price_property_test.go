package controller_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

var priceSeedCount = flag.Uint64("price-seeds", 12, "the number of seeds of each property test of the prices")

// produceUntilStable returns the reference prices once they have been constant for a window and two reports.
func (n *soleSigner) produceUntilStable() [protocol.MarketsMax]uint64 {
	prices, heightMax := *n.Chain().State().Signers().Prices(), len(n.blocks)+2_000
	for stableCount := 0; stableCount < pricefeed.WindowSamples+20; stableCount++ {
		n.produceBlocks(1)
		if current := *n.Chain().State().Signers().Prices(); current != prices {
			prices, stableCount = current, 0
		}
		if len(n.blocks) > heightMax {
			n.t.Fatalf("the prices %v still move under constant quotes", prices)
		}
	}
	return prices
}

// TestRestartsChangeNoPrice gives two exchanges the same random changes of quotes and configured prices. The signer of one also
// restarts before, with or after each change, from a snapshot of any age.
func TestRestartsChangeNoPrice(t *testing.T) {
	for seed := range *priceSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			running, restarted := startSoleSigner(t), startSoleSigner(t)
			restartNode := func() {
				replayedCount := min(random.IntN(1+random.IntN(60)), len(restarted.blocks))
				t.Logf("restart at height %d with %d replayed blocks", len(restarted.blocks), replayedCount)
				restarted.restartFromSnapshot(len(restarted.blocks) - replayedCount)
			}
			for range 8 {
				applyChange := newRandomPriceChange(t, random, running.genesis)
				applyChange(running)
				switch delayBlocks := random.IntN(40); random.IntN(3) {
				case 0:
					restartNode()
					restarted.produceBlocks(delayBlocks)
					applyChange(restarted)
				case 1:
					applyChange(restarted)
					restartNode()
				default:
					applyChange(restarted)
					restarted.produceBlocks(delayBlocks)
					restartNode()
				}
				require.Equal(t, running.produceUntilStable(), restarted.produceUntilStable())
			}
		})
	}
}

// newRandomPriceChange returns a function that replaces the quotes of a KAL market, or sets or clears its configured price.
func newRandomPriceChange(t *testing.T, random *rand.Rand, genesis *protocol.Genesis) func(*soleSigner) {
	market := protocol.MarketID(random.IntN(2))
	price := genesis.Markets[market].InitialPrice * (96 + random.Uint64N(7)) / 100
	if random.IntN(2) == 0 {
		bidPrice, askPrice := price*min(1, random.Uint64N(3)), (price+10)*min(1, random.Uint64N(3))
		t.Logf("market %d gets bid %d and ask %d", market, bidPrice, askPrice)
		return func(n *soleSigner) { n.replaceQuotes(market, bidPrice, askPrice) }
	}
	mayClear := random.IntN(3) > 0
	return func(n *soleSigner) {
		prices := map[protocol.MarketID]uint64{}
		maps.Copy(prices, n.configuredPrices)
		if prices[market] != 0 && mayClear {
			delete(prices, market)
		} else {
			prices[market] = price
		}
		t.Logf("the configured prices at height %d are %v", len(n.blocks), prices)
		n.configuredPrices = prices
		n.SetPrices(prices)
	}
}

// configureUSDPrice clears the configured price of KAL/USD if price is 0.
func (n *soleSigner) configureUSDPrice(price uint64) {
	n.configuredPrices = nil
	if price != 0 {
		n.configuredPrices = map[protocol.MarketID]uint64{replaytest.KALUSD: price}
	}
	n.SetPrices(n.configuredPrices)
}

// drawDistantQuote returns a bid or an ask that is several steps from reference. The other price is 0.
func drawDistantQuote(random *rand.Rand, reference uint64) (bidPrice, askPrice uint64) {
	if random.IntN(2) == 0 {
		return reference * (103 + random.Uint64N(10)) / 100, 0
	}
	return 0, reference * (12 + random.Uint64N(40)) / 100
}

// TestClearingAPriceChangesNoPrice clears KAL/USD while prices step toward a quote, which may leave before they reach it.
// A second exchange clears it only once the prices are stable.
func TestClearingAPriceChangesNoPrice(t *testing.T) {
	for seed := range *priceSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			early, late := startSoleSigner(t), startSoleSigner(t)
			usdPrice, market := 800+random.Uint64N(300), protocol.MarketID(random.IntN(2))
			bidPrice, askPrice := drawDistantQuote(random, early.genesis.Markets[market].InitialPrice)
			blocksBeforeClear, blocksAfterClear := 22+random.IntN(15), random.IntN(1+random.IntN(100))
			for _, n := range []*soleSigner{early, late} {
				n.configureUSDPrice(usdPrice)
				n.produceBlocks(pricefeed.WindowSamples)
				n.replaceQuotes(market, bidPrice, askPrice)
				n.produceBlocks(blocksBeforeClear)
			}
			early.configureUSDPrice(0)
			// Any change causes an immediate report, so this one keeps the steps of both exchanges in the same blocks.
			late.SetPrices(map[protocol.MarketID]uint64{replaytest.KALUSD: usdPrice, replaytest.ASHUSD: late.genesis.Markets[replaytest.ASHUSD].InitialPrice})
			for _, n := range []*soleSigner{early, late} {
				n.produceBlocks(blocksAfterClear)
				n.replaceQuotes(market, 0, 0)
				n.produceBlocks(pricefeed.WindowSamples/2 + 1)
			}
			prices := *early.Chain().State().Signers().Prices()
			require.Equal(t, prices, early.produceUntilStable())
			if market == replaytest.KALUSD { // Its own quote may have moved the cleared price.
				late.configureUSDPrice(prices[market])
			}
			require.Equal(t, prices, late.produceUntilStable())
			late.configureUSDPrice(0)
			require.Equal(t, prices, late.produceUntilStable())
			requireEqualRates(t, early, late)
		})
	}
}

func TestClearingAPriceBesideAConfiguredSourceChangesNoPrice(t *testing.T) {
	n := startSoleSigner(t)
	n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 4_000, replaytest.KALUSD: 1_000})
	expected := n.produceUntilStable()
	n.replaceQuotes(replaytest.KALCoin, 0, 3_000)
	n.produceBlocks(pricefeed.WindowSamples)
	n.replaceQuotes(replaytest.KALCoin, 0, 0)
	n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 4_000})
	require.Equal(t, expected, n.produceUntilStable())
}

// requireEqualRates compares the prices to which a bid in KAL/USD raises KAL/COIN.
func requireEqualRates(t *testing.T, expected, actual *soleSigner) {
	t.Helper()
	bidPrice := expected.Chain().State().Signers().Prices()[replaytest.KALUSD] * 105 / 100
	expected.replaceQuotes(replaytest.KALUSD, bidPrice, 0)
	actual.replaceQuotes(replaytest.KALUSD, bidPrice, 0)
	require.Equal(t, expected.produceUntilStable()[replaytest.KALCoin], actual.produceUntilStable()[replaytest.KALCoin])
}

// TestSettingAPriceChangesNoOtherPrice gives two exchanges the same random history. One then configures KAL/USD,
// before or while KAL/COIN follows a quote of that market.
func TestSettingAPriceChangesNoOtherPrice(t *testing.T) {
	for seed := range *priceSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			unconfigured, configured := startSoleSigner(t), startSoleSigner(t)
			var changes []func(*soleSigner)
			for range 4 {
				changes = append(changes, newRandomPriceChange(t, random, configured.genesis))
			}
			changes = append(changes, func(n *soleSigner) { n.configureUSDPrice(0) }, func(n *soleSigner) { n.replaceQuotes(replaytest.KALCoin, 0, 0) })
			bidPrice, askPrice := drawDistantQuote(random, 1_000)
			delayBlocks := random.IntN(50)
			for _, n := range []*soleSigner{unconfigured, configured} {
				for _, applyChange := range changes {
					applyChange(n)
					n.produceUntilStable()
				}
				n.replaceQuotes(replaytest.KALUSD, bidPrice, askPrice)
				n.produceBlocks(delayBlocks)
			}
			configured.configureUSDPrice(800 + random.Uint64N(300))
			require.Equal(t, unconfigured.produceUntilStable()[replaytest.KALCoin], configured.produceUntilStable()[replaytest.KALCoin])
			requireEqualRates(t, unconfigured, configured)
		})
	}
}

package controller_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

var priceSeedCount = flag.Uint64("price-seeds", 12, "the number of seeds of TestRestartsChangeNoPrice")

// produceUntilStable returns the reference prices once they have been constant for a window and two reports.
func (n *soleSigner) produceUntilStable() [protocol.MarketsMax]uint64 {
	prices, heightMax := n.Chain().State().Signers().Prices(), len(n.blocks)+2_000
	for stableCount := 0; stableCount < pricefeed.WindowBlocks+20; stableCount++ {
		n.produceBlocks(1)
		if current := n.Chain().State().Signers().Prices(); current != prices {
			prices, stableCount = current, 0
		}
		if len(n.blocks) > heightMax {
			n.t.Fatalf("the prices %v still move under constant quotes", prices)
		}
	}
	return prices
}

// TestRestartsChangeNoPrice gives two exchanges the same random changes of quotes and configured prices. The signer of one also
// restarts before, with or after each change, from a snapshot of any age, and with a current, outdated or lost file.
func TestRestartsChangeNoPrice(t *testing.T) {
	for seed := range *priceSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			running, restarted := startSoleSigner(t), startSoleSigner(t)
			files := []controller.SampledCrossRates{{}}
			restartNode := func() {
				files = append(files, restarted.GetCrossRates())
				fileIndex, replayedCount := random.IntN(len(files)), min(random.IntN(1+random.IntN(60)), len(restarted.blocks))
				t.Logf("restart at height %d with file %d of %d and %d replayed blocks", len(restarted.blocks), fileIndex, len(files)-1, replayedCount)
				restarted.restartFromSnapshot(files[fileIndex], len(restarted.blocks)-replayedCount)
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

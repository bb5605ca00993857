package pricefeed

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestStandingQuotesMoveThePrice(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                  string
		coinQuotes, usdQuotes priceRange
		expected              [2]uint64
		expectedBlocks        int
	}{
		{"halving", priceRange{1_990, 2_000}, priceRange{495, 500}, [2]uint64{2_000, 500}, 37},
		{"90% fall, other market empty", priceRange{390, 400}, priceRange{}, [2]uint64{400, 100}, 87},
		{"90% fall without bids", priceRange{0, 400}, priceRange{0, 110}, [2]uint64{400, 100}, 87},
		{"fall in one of two quoted markets", priceRange{3_990, 4_010}, priceRange{495, 500}, [2]uint64{4_000, 500}, 37},
		{"5% rise", priceRange{4_200, 4_210}, priceRange{}, [2]uint64{4_200, 1_050}, 69},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := startFundedNetwork(t)
			n.replaceQuotes(kalCoin, 3_990, 4_010)
			n.produceBlocks(50)
			blockCount := 0
			for ; n.getBondPrices() != test.expected && blockCount < 200; blockCount++ {
				n.replaceQuotes(kalCoin, test.coinQuotes.low, test.coinQuotes.high)
				n.replaceQuotes(kalUSD, test.usdQuotes.low, test.usdQuotes.high)
				n.produceBlocks(1)
			}
			if blockCount != test.expectedBlocks {
				t.Errorf("the move took %d blocks, expected %d", blockCount, test.expectedBlocks)
			}
			n.produceBlocks(100)
			n.expectPrices(test.expected[0], test.expected[1])
		})
	}
}

func TestManipulationDoesNotMoveThePrice(t *testing.T) {
	t.Parallel()
	// Each pattern quotes side at price in the empty KAL/USD market.
	patterns := map[string]func(n *testNetwork, side protocol.Side, price, depth uint64){
		"self-trades": func(n *testNetwork, side protocol.Side, price, depth uint64) {
			n.sendTransaction(1, n.newOrder(kalUSD, side, price, depth))
			n.sendTransaction(2, n.newOrder(kalUSD, side.Opposite(), price, depth))
		},
		"quote that rests only between blocks": func(n *testNetwork, side protocol.Side, price, depth uint64) {
			n.sendTransaction(1, protocol.CancelAll{Market: kalUSD})
			n.sendTransaction(1, n.newOrder(kalUSD, side, price, depth))
		},
		"quote that a second account takes first": func(n *testNetwork, side protocol.Side, price, depth uint64) {
			taker := n.newOrder(kalUSD, side.Opposite(), price, depth)
			taker.TimeInForce = protocol.ImmediateOrCancel
			n.sendTransaction(2, taker)
			n.sendTransaction(1, n.newOrder(kalUSD, side, price, depth))
		},
		"quote below the depth": func(n *testNetwork, side protocol.Side, price, depth uint64) {
			n.sendTransaction(1, protocol.CancelAll{Market: kalUSD}, n.newOrder(kalUSD, side, price, depth-1))
		},
		"quote for 20 blocks of each window": func(n *testNetwork, side protocol.Side, price, depth uint64) {
			switch n.Height() % WindowSamples {
			case 0:
				n.sendTransaction(1, n.newOrder(kalUSD, side, price, depth))
			case 21:
				n.sendTransaction(1, protocol.CancelAll{Market: kalUSD})
			}
		},
	}
	for name, sendPattern := range patterns {
		t.Run(name, func(t *testing.T) {
			for _, quote := range []protocol.PlaceOrder{
				{Side: protocol.Sell, Price: 1, Quantity: askDepth}, {Side: protocol.Buy, Price: 20_000, Quantity: bidDepth},
			} {
				n := startFundedNetwork(t)
				n.replaceQuotes(kalCoin, 3_990, 4_010)
				for range 3 * WindowSamples {
					sendPattern(n, quote.Side, quote.Price, quote.Quantity)
					n.produceBlocks(1)
					n.expectPrices(4_000, 1_000)
					if len(n.head.Rejections) > 0 && n.Height() > WindowSamples {
						t.Fatalf("the pattern was rejected: %v", n.head.Rejections)
					}
				}
			}
		})
	}
}

func TestReplacedQuoteStandsAtItsWorsePrice(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	for index := range uint64(100) {
		n.replaceQuotes(kalCoin, 0, 1_000+index%2*2_000)
		n.produceBlocks(1)
	}
	n.expectPrices(3_000, 750)
}

func TestDustLevelsDoNotHideAFall(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	for offset := range uint64(1_500) {
		n.sendTransaction(1, n.newOrder(kalCoin, protocol.Sell, 1_000+offset, 1))
	}
	n.replaceQuotes(kalCoin, 0, 3_000)
	n.produceBlocks(50)
	n.expectPrices(3_000, 750)
}

func TestEmptyMarketFollowsMovesBelowItsPrecision(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	for price := uint64(4_000); price >= 3_900; price-- {
		n.replaceQuotes(kalCoin, price-10, price)
		n.produceBlocks(2 * stepBlocks)
	}
	n.produceBlocks(WindowSamples)
	n.expectPrices(3_900, 975)
}

func TestRestartedFeedNeedsAMajorityOfTheWindow(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.produceBlocks(100)
	n.replaceQuotes(kalCoin, 0, 3_000)
	n.produceBlocks(1)
	n.feed = New(n.chain.Genesis())
	n.produceBlocks(WindowSamples/2 + 1)
	n.expectPrices(4_000, 1_000)
	n.produceBlocks(stepBlocks)
	n.expectPrices(3_000, 750)
}

func TestEvictionDoesNotLowerThePrice(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	for trader := 1; trader < traderCount; trader++ {
		n.sendTransaction(trader, n.newOrder(replaytest.ORECoin, protocol.Buy, 2_000, 12_000*unit))
	}
	n.produceBlocks(1)
	n.replaceQuotes(kalCoin, 1_990, 2_000)
	n.produceBlocks(200)
	if bids := n.chain.State().GetDepth(kalCoin, protocol.Buy, 1); len(bids) > 0 {
		t.Fatalf("the bids %v were not evicted", bids)
	}
	n.expectPrices(2_000, 500)
}

func TestQuotesDoNotCountWhileMatchingIsStopped(t *testing.T) {
	t.Parallel()
	for name, stopMatching := range map[string]func(*testNetwork){
		"halted market": func(n *testNetwork) {
			halt := protocol.NewHaltVote(kalCoin, true, 5)
			for _, operator := range n.chain.Genesis().Operators {
				n.pending = append(n.pending, n.NewOperations(operator.Owner, halt))
			}
		},
		"frozen custody": func(n *testNetwork) {
			n.sendTransaction(0, protocol.Withdraw{Asset: replaytest.USD, Amount: 1, To: replaytest.TraderAddress(0)})
			n.produceBlocks(int(n.chain.Genesis().Parameters[protocol.FreezeBlocks]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startFundedNetwork(t)
			stopMatching(n)
			n.replaceQuotes(kalCoin, 0, 1_000)
			n.produceBlocks(2 * WindowSamples)
			if n.chain.State().CountOrders() != 1 {
				t.Fatal("the ask does not rest")
			}
			n.expectPrices(4_000, 1_000)
		})
	}
}

func TestNoTenBlocksExceedTheStepBounds(t *testing.T) {
	t.Parallel()
	for _, quotes := range []priceRange{{0, 400}, {4_400, 0}} {
		for offset := range stepBlocks {
			n := startFundedNetwork(t)
			n.produceBlocks(offset)
			n.replaceQuotes(kalCoin, quotes.low, quotes.high)
			var prices []uint64
			for index := range 250 {
				n.produceBlocks(1)
				prices = append(prices, n.getBondPrices()[kalCoin])
				earlier := prices[max(0, index-stepBlocks)]
				if price := prices[index]; price*100 < earlier*70 || price > earlier+earlier/100 {
					t.Fatalf("offset %d: the price moved from %d to %d in %d blocks", offset, earlier, price, stepBlocks)
				}
			}
			n.expectPrices(quotes.low+quotes.high, (quotes.low+quotes.high)/4)
		}
	}
}

func TestLowPriceRisesByAtMostOnePercentInTenBlocksOnAverage(t *testing.T) {
	t.Parallel()
	n := startFundedNetwork(t)
	n.configuredPrices = map[protocol.MarketID]uint64{kalUSD: 10}
	n.produceBlocks(2 * stepBlocks)
	n.configuredPrices = nil
	n.sendTransaction(1, n.newOrder(kalUSD, protocol.Buy, 50, bidDepth))
	riseHeights := map[uint64]uint64{}
	for n.getBondPrices()[kalUSD] < 30 && n.Height() < 2_500 {
		previous := n.getBondPrices()[kalUSD]
		n.produceBlocks(1)
		if price := n.getBondPrices()[kalUSD]; price != previous {
			// A rise may fall anywhere within one round of reports.
			if blockCount := n.Height() - riseHeights[previous]; price != previous+1 || (blockCount+stepBlocks)*previous < 100*stepBlocks {
				t.Fatalf("the price moved from %d to %d after %d blocks", previous, price, blockCount)
			}
			riseHeights[price] = n.Height()
		}
	}
	if price := n.getBondPrices()[kalUSD]; price != 30 {
		t.Errorf("the price is %d at height %d, expected 30", price, n.Height())
	}
}

func TestReducedBidCountsAsALossOfDepth(t *testing.T) {
	t.Parallel()
	var changes blockChanges
	changes.loadBlock(&event.Block{Orders: []event.Order{{Market: kalUSD, Price: 5, Remaining: 7, ReducedQuantity: 3}}})
	require.Equal(t, true, slices.Equal([]bookChange{{rank: -5, quantity: -3}}, changes.bySide[kalUSD][protocol.Buy]))
}

func TestReportThatIsIncludedLateLosesNoRise(t *testing.T) {
	t.Parallel()
	const price, periodBlocks = 10, 160
	// The previous report was computed for the block before the period, and included in its first.
	for height, expected := range map[uint64]uint64{periodBlocks + 8: 1, periodBlocks + 9: 0} {
		require.Equal(t, expected, (&Feed{height: height, stepBlocks: stepBlocks}).computeRiseMax(price, periodBlocks))
	}
}

package exchange_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newUnitBids returns count bids that hold 1 USD each.
func (n *testNetwork) newUnitBids(trader, count int, market protocol.MarketID, price uint64) []ledger.IncludedTransaction {
	return n.repeatOperations(newNumberedAddress(trader), count, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Market: market, Price: price, Quantity: unit * unit / price}
	})
}

// fillLimitAboveAgedBids fills a limit of limitCount USD with trader 4's bids, which the next block finds aged, and higher ones of traders 0 to 3.
func (n *testNetwork) fillLimitAboveAgedBids(limitCount, agedCount int) {
	n.applyUnchecked(n.newUnitBids(4, agedCount, replaytest.KALUSD, unit)...)
	var fillers []ledger.IncludedTransaction
	for trader := range 4 {
		fillers = append(fillers, n.newUnitBids(trader, (limitCount-agedCount)/4, replaytest.KALUSD, 1_250)...)
	}
	n.applyUnchecked(fillers...)
}

func TestOtherAccountsSkipsKeepNoBidFromItsMarketsShare(t *testing.T) {
	compareVersions(t, 258, 400, func(t *testing.T, genesis *protocol.Genesis) int {
		network := newTestNetwork(t, genesis)
		network.fillLimitAboveAgedBids(60_000, 4_096)
		network.applyUnchecked(append(network.newUnitBids(5, 300, replaytest.ASHUSD, unit), network.newUnitBids(6, 100, replaytest.ASHUSD, unit)...)...)
		var restingCount int
		for _, level := range network.chain.State().GetDepth(replaytest.ASHUSD, protocol.Buy, 1) {
			restingCount += level.OrderCount
		}
		return restingCount
	})
}

func TestIndexOfRecentBidsDisplacesTheSameBidsAsAScan(t *testing.T) {
	for seed := range uint64(20) {
		applyRandomBlock := func(visitCount int) []event.Order {
			genesis := setCollateral(newFundedGenesis(8, newNumberedAddress), 12_000*unit)
			network, random := newTestNetwork(t, genesis), rand.New(rand.NewPCG(seed, 0))
			network.fillLimitAboveAgedBids(12_000, 200)
			network.chain.State().SetWorkLimits(visitCount)
			var transactions []ledger.IncludedTransaction
			for index := range uint64(600) {
				order := protocol.PlaceOrder{ID: 10_000 + index, Market: replaytest.ASHUSD, Price: unit, Quantity: unit + 10*random.Uint64N(200)}
				trader, lowID := 3, 2_950-min(2_950, index+random.Uint64N(3))
				var operation protocol.Operation
				switch kind := random.IntN(5); {
				case kind == 0:
					operation = protocol.CancelOrder{ID: lowID}
				case index%250 == 249: // More bids of this block would leave room beside the standing ones, and so end all displacement.
					order.Market, order.Quantity, order.Price = replaytest.KALUSD, unit, unit
					operation = protocol.ReplaceOrder{ID: lowID, Order: order}
				case kind == 1:
					operation = protocol.ReplaceOrder{ID: lowID, Order: protocol.PlaceOrder{ID: order.ID, Market: 99}}
				default:
					trader, operation = 5, order
				}
				transactions = append(transactions, network.NewOperations(newNumberedAddress(trader), operation))
			}
			block := network.applyUnchecked(transactions...)
			require.Equal(t, true, countClosed(block, protocol.ReasonDisplaced) > 100)
			return block.Orders
		}
		require.Equal(t, true, slices.Equal(applyRandomBlock(1<<20), applyRandomBlock(int(seed)*100)))
	}
}

// BenchmarkDisplacementFlood applies a full block of bids that each have to pass 20,000 aged ones.
func BenchmarkDisplacementFlood(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		network := newTestNetwork(b, setCollateral(newFundedGenesis(8, newNumberedAddress), 240_000*unit))
		network.fillLimitAboveAgedBids(240_000, 20_000)
		flood := network.newUnitBids(5, 87_381, replaytest.ASHUSD, unit)
		b.StartTimer()
		b.ReportMetric(float64(countClosed(network.applyUnchecked(flood...), protocol.ReasonDisplaced)), "displaced")
	}
}

func TestFailedReplacementKeepsItsBidInTheIndexOfRecentBids(t *testing.T) {
	listDisplaced := func(replacementCount int) (ids []uint64) {
		network := newTestNetwork(t, setCollateral(newFundedGenesis(10, newNumberedAddress), 12_000*unit))
		for index, bid := range []protocol.PlaceOrder{
			{ID: 1, Market: replaytest.KALCoin, Price: 4 * unit, Quantity: 2_300 * unit},
			{ID: 1, Market: replaytest.ORECoin, Price: 2 * unit, Quantity: 4_600 * unit},
			{ID: 1, Market: replaytest.OREUSD, Price: unit / 2, Quantity: 4_600 * unit},
			{ID: 1, Market: replaytest.ASHCoin, Price: unit, Quantity: 9_200 * unit},
		} {
			network.applyUnchecked(network.NewOperations(newNumberedAddress(6+index), bid))
		}
		network.applyUnchecked(network.newUnitBids(4, 1_000, replaytest.KALUSD, unit)...)
		lotSize := network.chain.Genesis().Markets[replaytest.KALUSD].LotSize
		network.applyUnchecked(network.NewOperations(newNumberedAddress(3),
			protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Price: 2 * unit, Quantity: 2 * unit},
			protocol.PlaceOrder{ID: 2, Market: replaytest.KALUSD, Price: 1_796 * unit * unit / lotSize, Quantity: lotSize}))
		network.chain.State().SetWorkLimits(0)
		// Without bid 1 nothing can be displaced, because KAL/USD exceeds its share by less than the one lot of bid 2.
		bid := protocol.PlaceOrder{ID: 10_000, Market: replaytest.ASHUSD, Price: unit, Quantity: 900 * unit}
		var transactions []ledger.IncludedTransaction
		for range replacementCount {
			transactions = append(transactions, network.NewOperations(newNumberedAddress(3), protocol.ReplaceOrder{ID: 1, Order: bid}))
		}
		bid.Quantity = 4 * unit
		block := network.applyUnchecked(append(transactions, network.NewOperations(newNumberedAddress(5), bid))...)
		require.Equal(t, replacementCount, len(block.Rejections))
		for _, order := range block.Orders {
			if order.Reason == protocol.ReasonDisplaced {
				ids = append(ids, order.ID)
			}
		}
		return ids
	}
	for replacementCount := range 4 {
		require.Equal(t, []uint64{1}, listDisplaced(replacementCount))
	}
}

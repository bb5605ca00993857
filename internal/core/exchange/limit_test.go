package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func countClosed(block *event.Block, reason protocol.Reason) (count int) {
	for _, order := range block.Orders {
		if order.Reason == reason {
			count++
		}
	}
	return count
}

// newBid returns a transaction in which a numbered trader bids amount of the market's coin at price.
func (n *testNetwork) newBid(trader int, market protocol.MarketID, price, amount uint64) ledger.IncludedTransaction {
	return n.NewOperations(newNumberedAddress(trader), protocol.PlaceOrder{
		ID: price<<8 | uint64(market), Market: market, Price: price, Quantity: amount * unit / price,
	})
}

// applyAccepted applies a block of which no operation may be rejected.
func (n *testNetwork) applyAccepted(transactions ...ledger.IncludedTransaction) *event.Block {
	n.t.Helper()
	block := n.applyUnchecked(transactions...)
	if len(block.Rejections) > 0 {
		n.t.Fatalf("block %d has %d rejections, the first is %+v", block.Height, len(block.Rejections), block.Rejections[0])
	}
	return block
}

func TestDistantBidsCannotKeepBetterOnesOut(t *testing.T) {
	// Four accounts fill the limit of 60,000 KAL at 0.1% of the price, in the same market or in another.
	for _, occupied := range []protocol.MarketID{replaytest.KALCoin, replaytest.ORECoin} {
		network := newTestNetwork(t, setCollateral(newFundedGenesis(7, newNumberedAddress), 60_000*unit))
		for trader := range 4 {
			network.applyAccepted(network.newBid(trader, occupied, 4, 60_000*unit))
		}
		network.applyAccepted(network.newBid(4, replaytest.KALCoin, 4*unit, 40_000*unit),
			network.newBid(6, replaytest.KALCoin, 4*unit, 40_000*unit))
		block := network.applyAccepted(network.NewOperations(newNumberedAddress(5),
			protocol.PlaceOrder{Side: protocol.Sell, Type: protocol.MarketOrder, Quantity: 1_000 * unit}))
		if len(block.Trades) != 1 || block.Trades[0].Value != 4_000*unit || block.Exposure.Unpaid[replaytest.Coin] != 0 {
			t.Errorf("market %d: trades are %+v, expected one for 4,000 COIN and no payout", occupied, block.Trades)
		}
	}
}

// Others' bids hold 20,000 of a limit of 60,000, in 200 equal orders at half of the price.
func TestClearingDistantBidsTakesTheFreeRoomPlusTheirValue(t *testing.T) {
	network := newTestNetwork(t, setCollateral(newFundedGenesis(206, newNumberedAddress), 60_000*unit))
	var bids []ledger.IncludedTransaction
	for trader := range 200 {
		bids = append(bids, network.newBid(trader, replaytest.KALUSD, 500, 100*unit))
	}
	network.applyAccepted(bids...)
	for index, expected := range []int{0, 0, 0, 0, 100, 100} {
		block := network.applyAccepted(network.newBid(200+index, replaytest.KALUSD, 625, 10_000*unit))
		if count := countClosed(block, protocol.ReasonDisplaced); count != expected {
			t.Errorf("bid %d of 10,000 USD displaced %d orders, expected %d", index, count, expected)
		}
	}
}

func TestEvictionStopsExactlyAtTheLimit(t *testing.T) {
	network := newTestNetwork(t, setCollateral(newFundedGenesis(200, newNumberedAddress), 100))
	var bids []ledger.IncludedTransaction
	for trader := range 200 {
		bids = append(bids, network.newBid(trader, replaytest.OREUSD, 500, 1))
	}
	network.applyBlock(network.newPriceFeeds(replaytest.KALUSD, 2*unit)...)
	network.applyBlock(bids...)
	for _, step := range []struct{ price, evictedCount uint64 }{{2 * unit, 0}, {2*unit - 1, 1}, {unit, 99}} {
		block := network.applyBlock(network.newPriceFeeds(replaytest.KALUSD, step.price)...)
		if len(block.Queued) != int(step.evictedCount) || block.Exposure.HeldValue != 100 {
			t.Errorf("%+v: %d refunds leave the held value %d, expected 100", step, len(block.Queued), block.Exposure.HeldValue)
		}
	}
}

// newMassRefundNetwork has 40,000 traders with a near bid of 1 USD and a distant bid of 1 COIN, which fill the limit.
func newMassRefundNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	const traderCount = 40_000
	network := newTestNetwork(t, setCollateral(newFundedGenesis(traderCount, newNumberedAddress), 50_000*unit))
	var bids []ledger.IncludedTransaction
	for trader := range traderCount {
		bids = append(bids, network.newBid(trader, replaytest.ASHUSD, 250, unit),
			network.newBid(trader, replaytest.ORECoin, uint64(2*unit-unit*min(trader, 1)), unit))
	}
	network.applyAccepted(bids...)
	return network
}

// payLimitRefunds fills each block with batches up to the ledger's cap, and returns the longest latency.
func (n *testNetwork) payLimitRefunds() (latencyBlocks uint64) {
	for n.chain.State().Payouts().GetStats().UnpaidLimitRefunds > 0 {
		var transactions []ledger.IncludedTransaction
		transferCount := 0
		for _, batch := range n.chain.State().Payouts().Outstanding() {
			transferCount += len(batch.Payouts)
			if transferCount <= ledger.TransfersPerBlockMax {
				transactions = append(transactions, replaytest.IncludeBatch(batch))
			}
		}
		for _, batch := range n.applyAccepted(transactions...).Executed {
			for _, paid := range batch.Payouts {
				latencyBlocks = max(latencyBlocks, n.Height()-paid.CauseHeight)
			}
		}
	}
	return latencyBlocks
}

func TestEvictionFitsTheDeadlineWheneverAChoiceOfOrdersDoes(t *testing.T) {
	// In plain eviction order, each of these prices but the first would refund all 39,999 distant bids.
	for _, test := range []struct {
		name                         string
		usdPrice                     uint64
		coinCount, usdCount, latency uint64
	}{
		{"eviction order fits", 900, 17_778, 0, 36},
		{"smallest holdings are spared", 640, 6_666, 13_334, 40},
		{"only the largest holdings fit", 500, 0, 20_000, 40},
		{"no choice fits", 250, 0, 30_000, 60},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := newMassRefundNetwork(t)
			unpaid := network.applyAccepted(network.newPriceFeeds(replaytest.KALUSD, test.usdPrice)...).Exposure.Unpaid
			coinCount, usdCount, latency := unpaid[replaytest.Coin]/unit, unpaid[replaytest.USD]/unit, network.payLimitRefunds()
			if coinCount != test.coinCount || usdCount != test.usdCount || latency != test.latency {
				t.Errorf("%d COIN refunds and %d USD refunds took %d blocks, expected %+v", coinCount, usdCount, latency, test)
			}
		})
	}
}

func TestEvictionCountsTheRefundsAlreadyOwed(t *testing.T) {
	network := newMassRefundNetwork(t)
	first := network.applyAccepted(network.newPriceFeeds(replaytest.KALUSD, 900)...)
	feeds := network.newPriceFeeds(replaytest.KALUSD, 860)
	second := network.applyAccepted(append(feeds, replaytest.IncludeBatch(first.Sealed[0]))...)
	if latency := network.payLimitRefunds(); latency != 40 || len(first.Queued)+len(second.Queued) != 20_500 {
		t.Errorf("%d and %d refunds took %d blocks, expected 20,500 in 40", len(first.Queued), len(second.Queued), latency)
	}
}

func TestHeldFundsDoNotGrowWhileThePriceIsStale(t *testing.T) {
	network := newTestNetwork(t, newFundedGenesis(2, newNumberedAddress))
	bid := protocol.PlaceOrder{ID: 1, Price: 4 * unit, Quantity: 10 * unit}
	network.applyBlock(network.NewOperations(newNumberedAddress(0), bid))
	for !network.chain.State().Signers().IsPriceStale() {
		network.applyBlock()
	}
	block := network.applyBlock(network.NewOperations(newNumberedAddress(0), protocol.ReplaceOrder{ID: 1, Order: bid}),
		network.newBid(1, replaytest.KALCoin, 4*unit, 4),
		network.NewOperations(newNumberedAddress(1), protocol.PlaceOrder{Side: protocol.Sell, Price: 4 * unit, Quantity: unit}))
	if len(block.Rejections) != 1 || block.Rejections[0].Reason != protocol.ReasonPriceStale || block.Exposure.HeldValue != 9*unit {
		t.Errorf("rejections are %+v at held value %d, expected price_stale at 9,000", block.Rejections, block.Exposure.HeldValue)
	}
	network.applyBlock()
	network.applyAccepted(network.newBid(1, replaytest.KALCoin, 2*unit, 4*unit)) // The fill's room remains.
	network.applyAccepted(network.newPriceFeeds(replaytest.KALCoin, 4*unit)...)
	network.applyAccepted(network.newBid(1, replaytest.KALCoin, 4*unit, 400*unit))
}

func TestBidsThatStoodForNoBlockCannotClearNearBids(t *testing.T) {
	network := newTestNetwork(t, setCollateral(newFundedGenesis(6, newNumberedAddress), 60_000*unit))
	network.applyAccepted(network.newBid(0, replaytest.KALUSD, 960, 15_000*unit))
	var fillers []ledger.IncludedTransaction
	for trader := 1; trader <= 3; trader++ {
		fillers = append(fillers, network.newBid(trader, replaytest.KALUSD, unit, 15_000*unit))
	}
	failingReplace := protocol.ReplaceOrder{ID: 960<<8 | uint64(replaytest.KALUSD)}
	block := network.applyUnchecked(append(fillers, network.NewOperations(newNumberedAddress(0), failingReplace, failingReplace),
		network.newBid(4, replaytest.ASHUSD, 250, unit), network.newBid(4, replaytest.KALUSD, 2*unit, unit))...)
	if count := countClosed(block, protocol.ReasonDisplaced); count > 0 || len(block.Rejections) != 4 {
		t.Fatalf("%d bids were displaced with rejections %+v, expected none and four", count, block.Rejections)
	}
	refill := network.NewOperations(newNumberedAddress(1), protocol.CancelAll{Market: protocol.AllMarkets})
	block = network.applyUnchecked(refill, fillers[0], network.newBid(4, replaytest.ASHUSD, 250, unit))
	requireRejections(t, block, protocol.ReasonCustodyLimit, 1)
	network.applyAccepted(network.newBid(4, replaytest.ASHUSD, 250, unit))
}

// Others' near bids hold 24,000 of a limit of 60,000, in 96 orders. In each round, a trader fills the limit
// above them, displaces a twelfth from another market, and cancels everything.
func TestClearingTheBestTwelfthTakesHigherBidsThatRestForAWholeBlock(t *testing.T) {
	for wholeBlockCount, expectedHeld := range []uint64{5_000 * unit, 0} {
		network := newTestNetwork(t, setCollateral(newFundedGenesis(101, newNumberedAddress), 60_000*unit))
		cancelAll := func(trader int) ledger.IncludedTransaction {
			return network.NewOperations(newNumberedAddress(trader), protocol.CancelAll{Market: protocol.AllMarkets})
		}
		var bids []ledger.IncludedTransaction
		for trader := 5; trader <= 100; trader++ {
			bids = append(bids, network.newBid(trader, replaytest.KALUSD, unit, 250*unit))
		}
		block := network.applyAccepted(bids...)
		for range 9 {
			fillers := network.newPriceFeeds(replaytest.KALUSD, unit)
			for trader := range 4 {
				fillers = append(fillers, network.repeatOperations(newNumberedAddress(trader), 60, func(id uint64) protocol.Operation {
					return protocol.PlaceOrder{ID: id, Market: replaytest.KALUSD, Price: 1_001, Quantity: 249_750}
				})...)
			}
			network.applyUnchecked(fillers...)
			for range wholeBlockCount {
				network.applyUnchecked()
			}
			block = network.applyUnchecked(network.newBid(4, replaytest.ASHUSD, 250, 5_000*unit),
				cancelAll(4), cancelAll(3), cancelAll(2), cancelAll(1), cancelAll(0))
			if count := countClosed(block, protocol.ReasonDisplaced); count != 20 {
				t.Fatalf("the empty market displaced %d bids in block %d, expected 20", count, block.Height)
			}
		}
		if held := block.Exposure.HeldValue; held != expectedHeld {
			t.Errorf("bids that rest for %d whole blocks leave the held value %d, expected %d", wholeBlockCount, held, expectedHeld)
		}
	}
}

func TestBidsOfOneBlockDisplaceUntilSkippedBidsExhaustTheVisitBudget(t *testing.T) {
	const agedCount, bidCount = 4_096, 300
	genesis := setCollateral(newFundedGenesis(6, newNumberedAddress), 60_000*unit)
	genesis.Parameters[protocol.RulesVersion] = 3
	network := newTestNetwork(t, genesis)
	repeatBid := func(trader, count int, market protocol.MarketID) []ledger.IncludedTransaction {
		return network.repeatOperations(newNumberedAddress(trader), count, func(id uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: id, Market: market, Price: unit, Quantity: unit}
		})
	}
	network.applyAccepted(repeatBid(4, agedCount, replaytest.KALUSD)...)
	var fillers []ledger.IncludedTransaction
	for trader := range 4 {
		fillers = append(fillers, network.repeatOperations(newNumberedAddress(trader), (60_000-agedCount)/4, func(id uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: id, Market: replaytest.KALUSD, Price: 1_250, Quantity: 800}
		})...)
	}
	network.applyAccepted(fillers...)
	// Each bid has an allowance of 54 visits, so the shared 1,048,576 pay for 259 bids.
	requireRejections(t, network.applyUnchecked(repeatBid(5, bidCount, replaytest.ASHUSD)...), protocol.ReasonCustodyLimit, bidCount-259)
}

func TestFailedDisplacementsDoNotKeepABetterBidOut(t *testing.T) {
	network := newTestNetwork(t, setCollateral(newFundedGenesis(2_000, newNumberedAddress), 20_000*unit))
	var bids []ledger.IncludedTransaction
	for trader := range 2_000 {
		bids = append(bids, network.newBid(trader, replaytest.KALUSD, 1, unit), network.newBid(trader, replaytest.KALUSD, unit, 9*unit))
	}
	network.applyAccepted(bids...)
	failing := network.repeatOperations(newNumberedAddress(0), 1_000, func(uint64) protocol.Operation {
		return protocol.PlaceOrder{Market: replaytest.KALUSD, Price: unit, Quantity: 2_001 * unit}
	})
	network.applyUnchecked(append(failing, network.newBid(1, replaytest.KALUSD, 999, 999*unit))...)
	if held := network.chain.State().GetAccount(newNumberedAddress(1)).Balances[replaytest.USD].Held; held != 1_008*unit {
		t.Errorf("the trader holds %d, expected its near bid and its new bid", held)
	}
}

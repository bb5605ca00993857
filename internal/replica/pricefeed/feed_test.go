package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	unit           = 1_000
	collateral     = 250_000 * unit
	referencePrice = 4 * unit
	// ordinaryQuantity is 0.04% of the collateral, so a block that trades it is not thin.
	ordinaryQuantity = 100 * unit
)

// testMarket builds blocks of KAL trades and feeds them to a Feed.
type testMarket struct {
	feed        *Feed
	block       event.Block
	traderCount int
}

func newTestMarket() *testMarket {
	catalog := protocol.NewDefaultCatalog()
	m := &testMarket{feed: New(&catalog), traderCount: 1_000}
	m.block.Exposure.Collateral = collateral
	for index, market := range catalog.Markets {
		m.block.Exposure.Prices[index] = market.InitialPrice
	}
	return m
}

func getAddress(trader int) ledger.Address {
	return ledger.Address{byte(trader), byte(trader >> 8), byte(trader >> 16)}
}

func (m *testMarket) addTrade(market protocol.MarketID, seller, buyer int, price, quantity uint64) {
	trade := event.Trade{
		Market: market, TakerSide: protocol.Buy, Price: price, Quantity: quantity, Value: protocol.MulDivFloor(price, quantity, unit),
		Maker: event.TradeParty{Owner: getAddress(seller)}, Taker: event.TradeParty{Owner: getAddress(buyer)},
	}
	if seller%2 == 0 {
		trade.TakerSide, trade.Maker, trade.Taker = protocol.Sell, trade.Taker, trade.Maker
	}
	m.block.Trades = append(m.block.Trades, trade)
}

// addRealTrade adds a trade between two traders who never trade again.
func (m *testMarket) addRealTrade(price, quantity uint64) {
	m.traderCount += 2
	m.addTrade(replaytest.KALCoin, m.traderCount, m.traderCount+1, price, quantity)
}

// finishBlock returns the KAL/COIN feed after the block.
func (m *testMarket) finishBlock() uint64 {
	m.feed.AddBlock(&m.block)
	m.block = event.Block{Exposure: m.block.Exposure}
	return m.feed.ComputePrices(&m.block.Exposure)[replaytest.KALCoin]
}

// findFirstMove returns the number of blocks after which the feed leaves the reference price, and
// its value then. It returns zeros if the feed stays for five windows.
func (m *testMarket) findFirstMove(addTrades func(m *testMarket, blockIndex int)) (blockCount int, price uint64) {
	for blockIndex := range 5 * WindowBlocks {
		addTrades(m, blockIndex)
		if price := m.finishBlock(); price != referencePrice {
			return blockIndex + 1, price
		}
	}
	return 0, 0
}

func TestSustainedTradingMovesTheFeed(t *testing.T) {
	for _, test := range []struct {
		name                          string
		earlierBlocks, expectedBlocks int
		price                         uint64
	}{
		{"sell-off in an active market", WindowBlocks, 30, 2 * unit},
		{"rally in an active market", WindowBlocks, 31, 8 * unit},
		{"sell-off after a restart", 0, 21, 2 * unit},
		{"rally after a restart", 0, 25, 8 * unit},
	} {
		m := newTestMarket()
		for range test.earlierBlocks {
			m.addRealTrade(referencePrice, ordinaryQuantity)
			m.finishBlock()
		}
		blockCount, price := m.findFirstMove(func(m *testMarket, _ int) { m.addRealTrade(test.price, ordinaryQuantity) })
		if blockCount != test.expectedBlocks || price != test.price {
			t.Errorf("%s: the feed is %d after %d blocks, expected %d after %d",
				test.name, price, blockCount, test.price, test.expectedBlocks)
		}
	}
}

func TestFeedFollowsTheAveragePriceOfAMarketMaker(t *testing.T) {
	m := newTestMarket()
	for index, phase := range []struct{ price, expected uint64 }{
		{referencePrice, referencePrice}, {2 * unit, 3 * unit}, {2 * unit, 2 * unit},
	} {
		var price uint64
		for seller := range WindowBlocks / 2 {
			m.addTrade(replaytest.KALCoin, 1+seller, 0, phase.price, ordinaryQuantity)
			price = m.finishBlock()
		}
		if price != phase.expected {
			t.Errorf("after phase %d the feed is %d, expected %d", index, price, phase.expected)
		}
	}
}

// manipulations are played at a false price. Those that last use just under 0.25% of the collateral.
var manipulations = map[string]func(m *testMarket, blockIndex int, price uint64){
	"burst with unlimited capital": func(m *testMarket, blockIndex int, price uint64) {
		if blockIndex < 20 {
			m.addRealTrade(price, collateral)
		}
	},
	"burst in an active market": func(m *testMarket, blockIndex int, price uint64) {
		if m.addRealTrade(referencePrice, ordinaryQuantity); blockIndex >= 100 && blockIndex < 129 {
			m.addRealTrade(price, collateral)
		}
	},
	"dust between rare real trades": func(m *testMarket, blockIndex int, price uint64) {
		if blockIndex%10 == 0 {
			m.addRealTrade(referencePrice, 10*ordinaryQuantity)
		} else {
			m.addRealTrade(price, unit)
		}
	},
	"wash trades between rare real trades": func(m *testMarket, blockIndex int, price uint64) {
		if blockIndex%10 < 2 {
			m.addRealTrade(referencePrice, 10*ordinaryQuantity)
		} else {
			m.addTrade(replaytest.KALCoin, blockIndex%2, 1-blockIndex%2, price, ordinaryQuantity)
		}
	},
	"two accounts trade back and forth": func(m *testMarket, blockIndex int, price uint64) {
		m.addTrade(replaytest.KALCoin, blockIndex%2, 1-blockIndex%2, price, 6*ordinaryQuantity)
	},
	"chain of new accounts": func(m *testMarket, blockIndex int, price uint64) {
		m.addTrade(replaytest.KALCoin, blockIndex, blockIndex+1, price, 6*ordinaryQuantity)
	},
	"tokens return by transfer": func(m *testMarket, _ int, price uint64) {
		m.addTrade(replaytest.KALCoin, 0, 1, price, 6*ordinaryQuantity)
		m.block.TokenTransfers = []event.TokenTransfer{
			{From: getAddress(1), To: getAddress(0), Asset: replaytest.KAL, Amount: 6 * ordinaryQuantity},
		}
	},
	"tokens return through the other market": func(m *testMarket, _ int, price uint64) {
		m.addTrade(replaytest.KALCoin, 0, 1, price, 6*ordinaryQuantity)
		m.addTrade(replaytest.KALUSD, 1, 0, unit, 6*ordinaryQuantity)
	},
	"eviction empties the book": func(m *testMarket, _ int, price uint64) {
		m.block.Orders = []event.Order{{Price: price, Quantity: collateral, Status: event.OrderCancelled, Reason: protocol.ReasonEvicted}}
		m.block.Levels = []event.Level{{Price: price}}
	},
}

func TestManipulationDoesNotMoveTheFeed(t *testing.T) {
	for name, addTrades := range manipulations {
		for _, falsePrice := range []uint64{referencePrice / 100, referencePrice * 100} {
			blockCount, price := newTestMarket().findFirstMove(func(m *testMarket, blockIndex int) {
				addTrades(m, blockIndex, falsePrice)
			})
			if blockCount != 0 {
				t.Errorf("%s: the feed is %d after %d blocks", name, price, blockCount)
			}
		}
	}
}

func TestWindowForgetsOldBlocksAndExtremeTrades(t *testing.T) {
	m := newTestMarket()
	for range WindowBlocks {
		for index := range 40 {
			m.addTrade(replaytest.KALCoin, index%2, 1-index%2, unit, protocol.AmountMax)
		}
		m.addRealTrade(unit, ordinaryQuantity)
		if price := m.finishBlock(); price != referencePrice && price != unit {
			t.Fatalf("the feed is %d, at which nothing traded", price)
		}
	}
	for range WindowBlocks - 1 {
		m.finishBlock()
	}
	price := m.finishBlock()
	positionCount := len(m.feed.positions.byOwner) + len(m.feed.positions.byMarket[replaytest.KALCoin])
	if price != referencePrice || positionCount != 0 {
		t.Errorf("after an idle window the feed is %d and holds %d positions", price, positionCount)
	}
}

// BenchmarkFeed times blocks of 1,000 trades among 100,000 traders.
func BenchmarkFeed(b *testing.B) {
	m := newTestMarket()
	blocks := make([]event.Block, 2*WindowBlocks)
	for blockIndex := range blocks {
		for index := blockIndex * 1_000; index < (blockIndex+1)*1_000; index++ {
			m.addTrade(replaytest.KALCoin, index%200, index*7_919%100_000, referencePrice-uint64(index%97), unit)
		}
		blocks[blockIndex], m.block.Trades = m.block, nil
	}
	b.Run("AddBlock", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			m.feed.AddBlock(&blocks[index%len(blocks)])
		}
	})
	b.Run("ComputePrices", func(b *testing.B) {
		for index := range blocks {
			m.feed.AddBlock(&blocks[index])
		}
		for b.Loop() {
			m.feed.ComputePrices(&m.block.Exposure)
		}
	})
}

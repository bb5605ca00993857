package replay_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The bids of a fullChain are below midPrice, and the asks above it. Prices are distinct.
	midPrice      = 1 << 24
	orderQuantity = 1_000
	// The first makerCount traders own the orders beyond one for each trader.
	makerCount = 8
)

// fullChain has the default maximum of accounts and of orders. Each order has its own price level and an
// expiry height, and the bids fill the limit.
type fullChain struct {
	loadedChain
	accountCount int
	// height is that of the full state. The orders expire two blocks later.
	height uint64
}

// operationSource returns the sender and the operation at index in a block.
type operationSource func(index int) (trader int, operation protocol.Operation)

// newScatteredOrder returns order number id. Even ids are bids. Consecutive ids have distant prices.
func (c *fullChain) newScatteredOrder(id int) protocol.PlaceOrder {
	side := protocol.Side(id % 2)
	return protocol.PlaceOrder{
		ID: uint64(id), Side: side, Quantity: orderQuantity, ExpiryHeight: c.height + 2,
		Price: uint64(side)*midPrice + 1 + uint64(id/2)*0x9E3779B1%(midPrice-1),
	}
}

// scatterTrader maps consecutive indexes to distinct, distant traders.
func (c *fullChain) scatterTrader(index int) int { return index * 1_236_067 % c.accountCount }

func newFullChain(b *testing.B) *fullChain {
	genesis := replaytest.NewGenesis(protocol.SignersMax, 0)
	orderCount := int(genesis.Parameters[protocol.OrdersMax])
	c := &fullChain{accountCount: int(genesis.Parameters[protocol.AccountsMax]), height: 1_000}
	genesis.Parameters[protocol.OrdersMax] *= 2 // No balance could pay the minimums of the last entries.
	genesis.Parameters[protocol.AccountsMax] *= 2
	genesis.Parameters[protocol.FeedFreshBlocks] = 2 * c.height
	genesis.Markets[replaytest.KALCoin].InitialPrice = midPrice
	var bidValue uint64
	for id := 0; id < orderCount; id += 2 {
		bidValue += c.newScatteredOrder(id).Price
	}
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = bidValue*orderQuantity/midPrice/(protocol.SignersMax/2) + 1
	}
	balances, makerBalances := slices.Repeat([]uint64{1 << 36}, 5), slices.Repeat([]uint64{1 << 52}, 5)
	for trader := range c.accountCount {
		genesis.Allocations = append(genesis.Allocations,
			protocol.Allocation{Owner: computeTraderAddress(trader), Balances: balances})
	}
	for trader := range makerCount {
		genesis.Allocations[trader].Balances = makerBalances
	}
	genesis.Operators[0].Owner = computeTraderAddress(0)
	c.Chain, c.producer = require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
	genesis.Allocations = nil
	c.applyOperations(b, orderCount, func(id int) (int, protocol.Operation) {
		if id < c.accountCount {
			return id, c.newScatteredOrder(id)
		}
		return id % makerCount, c.newScatteredOrder(id)
	})
	c.applyOperations(b, c.accountCount*protocol.TradeKeysMax, func(index int) (int, protocol.Operation) {
		return index / protocol.TradeKeysMax, c.newGrant(index % protocol.TradeKeysMax)
	})
	c.applyOperations(b, c.accountCount, func(trader int) (int, protocol.Operation) {
		return trader, protocol.ScheduleCancelAll{Height: c.height + 2}
	})
	for c.producer.Height() < c.height {
		c.applyBlock(b, c.producer.Produce())
	}
	return c
}

func (c *fullChain) newGrant(keyIndex int) protocol.Operation {
	return protocol.GrantTradeKey{Key: computeTraderAddress(c.accountCount + keyIndex), ExpiryHeight: 1 << 60}
}

func (c *fullChain) applyOperations(b *testing.B, count int, source operationSource) {
	const operationsPerBlock = 50_000
	for first := 0; first < count; first += operationsPerBlock {
		events := c.applyBlock(b, c.produceBlock(first, min(count, first+operationsPerBlock), source))
		if len(events.Rejections) > 0 {
			b.Fatalf("block %d rejected %+v", events.Height, events.Rejections[0])
		}
	}
}

// produceBlock returns a block with one transaction for each of the operations from first to end.
func (c *fullChain) produceBlock(first, end int, source operationSource) []byte {
	transactions := make([]ledger.IncludedTransaction, 0, end-first)
	for index := first; index < end; index++ {
		trader, operation := source(index)
		transactions = append(transactions, c.producer.NewOperations(computeTraderAddress(trader), operation))
	}
	return c.producer.Produce(transactions...)
}

// newTaker returns an ask that can fill orderCount bids.
func newTaker(timeInForce protocol.TimeInForce, orderCount uint64) protocol.PlaceOrder {
	return protocol.PlaceOrder{
		ID: 1 << 23, Side: protocol.Sell, TimeInForce: timeInForce, Price: 1, Quantity: orderCount * orderQuantity,
	}
}

type blockKind struct {
	name string
	// newOperation returns the operation of one of the block's senders, which are all different.
	newOperation func(trader int) protocol.Operation
}

func (c *fullChain) listBlockKinds() []blockKind {
	newOrder := func(trader int) protocol.PlaceOrder { return c.newScatteredOrder(1<<23 + 2*trader + 1) }
	repeat := func(operation protocol.Operation) func(int) protocol.Operation {
		return func(int) protocol.Operation { return operation }
	}
	return []blockKind{
		{"place", func(trader int) protocol.Operation { return newOrder(trader) }},
		{"cancel", func(trader int) protocol.Operation { return protocol.CancelOrder{ID: uint64(trader)} }},
		{"replace", func(trader int) protocol.Operation {
			return protocol.ReplaceOrder{ID: uint64(trader), Order: newOrder(trader)}
		}},
		{"sweep", repeat(newTaker(protocol.ImmediateOrCancel, 1_000))},
		{"replace_and_sweep", func(trader int) protocol.Operation {
			return protocol.ReplaceOrder{ID: uint64(trader), Order: newTaker(protocol.ImmediateOrCancel, 1_000)}
		}},
		{"failing_fill_or_kill", repeat(newTaker(protocol.FillOrKill, 2_000))},
		{"cancel_all", repeat(protocol.CancelAll{Market: protocol.AllMarkets})},
		{"displace", repeat(protocol.PlaceOrder{ID: 1 << 23, Price: midPrice, Quantity: orderQuantity / 8})},
		{"grant_trade_key", repeat(c.newGrant(0))},
		{"schedule_cancel_all", func(trader int) protocol.Operation {
			return protocol.ScheduleCancelAll{Height: newOrder(trader).Price}
		}},
		{"open_account", func(trader int) protocol.Operation {
			return protocol.TransferToken{Asset: replaytest.ASH, Amount: 1, To: computeTraderAddress(2*c.accountCount + trader)}
		}},
		{"withdraw", func(trader int) protocol.Operation {
			return protocol.Withdraw{Amount: 1<<35 + newOrder(trader).Price, To: computeTraderAddress(trader)}
		}},
		{"bond", func(trader int) protocol.Operation { return protocol.Bond{Amount: newOrder(trader).Price} }},
	}
}

// timeBlock times the block that produce returns, depth blocks after the full state, and undoes it.
func (c *fullChain) timeBlock(b *testing.B, depth int, produce func() []byte) {
	for b.Loop() {
		b.StopTimer()
		c.producer.Fork(int(c.producer.Height() - c.height))
		c.applyBlock(b, c.producer.Produce()) // Rolls back outside the timer.
		c.producer.Fork(2 - depth)
		encoded := produce()
		runtime.GC()
		b.StartTimer()
		events := c.applyBlock(b, encoded)
		b.ReportMetric(float64(events.OperationCount), "operations")
		b.ReportMetric(float64(len(events.Rejections)), "rejections")
		b.ReportMetric(float64(len(events.Orders)), "order-events")
	}
}

// BenchmarkFullState times the most expensive blocks of each kind, from bytes to state hash, on a full state.
func BenchmarkFullState(b *testing.B) {
	hugepage.AdviseHeap() // As in a node.
	c := newFullChain(b)
	b.Run("empty", func(b *testing.B) {
		c.timeBlock(b, 1, func() []byte { return c.producer.Produce() })
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	})
	timeOperations := func(name string, source operationSource) {
		b.Run(name, func(b *testing.B) {
			c.timeBlock(b, 1, func() []byte { return c.produceBlock(0, ledger.DefaultBlockBytesMax/ledger.OperationBytesMin, source) })
		})
	}
	for _, kind := range c.listBlockKinds() {
		timeOperations(kind.name, func(index int) (int, protocol.Operation) {
			return c.scatterTrader(index), kind.newOperation(c.scatterTrader(index))
		})
	}
	timeOperations("cancel_all_of_makers", func(index int) (int, protocol.Operation) {
		return index % makerCount, protocol.CancelAll{Market: protocol.AllMarkets}
	})
	timeOperations("every_budget", func(index int) (int, protocol.Operation) {
		if index < makerCount && index%2 == 1 { // These makers have asks, so no void order stops the sweeps.
			return index, protocol.CancelAll{Market: protocol.AllMarkets}
		}
		trader := c.scatterTrader(index)
		return trader, protocol.ReplaceOrder{ID: uint64(trader), Order: newTaker(protocol.GoodTillCancelled, 2)}
	})
	timeOperations("operator_vote", func(index int) (int, protocol.Operation) {
		return 0, protocol.Vote{Parameter: protocol.CustodyCap, Value: uint64(index), ActivationHeight: 2 * c.height}
	})
	b.Run("expiry_and_switches", func(b *testing.B) { c.timeBlock(b, 2, func() []byte { return c.producer.Produce() }) })
	b.Run("eviction", func(b *testing.B) {
		var feeds []ledger.IncludedTransaction
		for _, operator := range c.Genesis().Operators {
			feeds = append(feeds, c.producer.NewOperations(operator.Owner, protocol.PriceFeed{Prices: []uint64{midPrice / 1_000, 1, 0, 0, 0, 0}}))
		}
		c.timeBlock(b, 1, func() []byte { return c.producer.Produce(feeds...) })
	})
}

package replay_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const largeTraderCount = 1_000_000

// loadedChain has 100 operators and one resting order for each trader. Traders are drawn uniformly,
// which is the worst case for the CPU cache and for the Merkle trees.
type loadedChain struct {
	*replay.Chain
	producer *replaytest.Producer
	random   *rand.Rand
}

func computeTraderAddress(trader int) (address ledger.Address) {
	binary.LittleEndian.PutUint64(address[:], uint64(trader)+1)
	return address
}

// newLoadedChain returns a chain whose bids use about 70% of the limit.
func newLoadedChain(b *testing.B, traderCount int) *loadedChain {
	genesis := replaytest.NewGenesis(protocol.SignersMax, 0)
	genesis.Parameters[protocol.BondMin] = 1
	genesis.Parameters[protocol.OrdersMax] = 2 * uint64(traderCount)
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = uint64(traderCount) * 125
	}
	balances := slices.Repeat([]uint64{replaytest.TokenBalance}, len(genesis.Assets))
	for trader := range traderCount {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
			Owner: computeTraderAddress(trader), Balances: balances,
		})
	}
	chain, err := replay.New(genesis)
	if err != nil {
		b.Fatal(err)
	}
	c := &loadedChain{chain, replaytest.NewProducer(genesis), rand.New(rand.NewPCG(1, 2))}
	for traders := range slices.Chunk(c.random.Perm(traderCount), 25_000) {
		var transactions []ledger.IncludedTransaction
		for _, trader := range traders {
			transactions = append(transactions, c.producer.NewOperations(computeTraderAddress(trader), c.drawOrder(trader)))
		}
		c.applyBlock(b, c.producer.Produce(transactions...))
	}
	return c
}

func (c *loadedChain) drawOrder(trader int) protocol.PlaceOrder {
	side := protocol.Side(trader % 2)
	return protocol.PlaceOrder{Side: side, Price: 3_000 + 1_000*uint64(side) + c.random.Uint64N(1_000), Quantity: 10_000}
}

func (c *loadedChain) applyBlock(b *testing.B, encoded []byte) *event.Block {
	events, err := c.Apply(encoded)
	if err != nil {
		b.Fatal(err)
	}
	return events
}

// timeBlocks times Apply on each block that produceBlock returns, and returns the last one's events.
func (c *loadedChain) timeBlocks(b *testing.B, produceBlock func() []byte) (events *event.Block) {
	for b.Loop() {
		b.StopTimer()
		encoded := produceBlock()
		b.StartTimer()
		events = c.applyBlock(b, encoded)
	}
	return events
}

func BenchmarkBlockOf15000Replacements(b *testing.B) {
	for _, orderCount := range []int{10_000, largeTraderCount} {
		b.Run(fmt.Sprint("orders=", orderCount), func(b *testing.B) {
			c := newLoadedChain(b, orderCount)
			c.timeBlocks(b, func() []byte {
				var transactions []ledger.IncludedTransaction
				for range 15_000 {
					trader := c.random.IntN(orderCount)
					transactions = append(transactions,
						c.producer.NewOperations(computeTraderAddress(trader), protocol.CancelOrder{}),
						c.producer.NewOperations(computeTraderAddress(trader), c.drawOrder(trader)))
				}
				return c.producer.Produce(transactions...)
			})
		})
	}
}

func BenchmarkMillionOrders(b *testing.B) {
	c := newLoadedChain(b, largeTraderCount)
	b.Run("empty_block", func(b *testing.B) { c.timeBlocks(b, func() []byte { return c.producer.Produce() }) })
	b.Run("snapshot_capture", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			debug.FreeOSMemory() // The worst case: every page of the copy faults.
			b.StartTimer()
			c.State().CaptureSnapshot()
		}
	})
	snapshot := c.State().CaptureSnapshot()
	b.Run("snapshot_encode", func(b *testing.B) {
		for b.Loop() {
			if err := snapshot.EncodeTo(io.Discard, new(sync.Mutex)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("snapshot_restore", func(b *testing.B) {
		encoded := c.State().EncodeSnapshot()
		for b.Loop() {
			if _, err := replay.Restore(c.Genesis(), encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("eviction", func(b *testing.B) {
		// The lowest 20,000 of the 500,000 bids hold about 3.45% of the coins.
		exposure := c.State().GetExposure()
		feed := protocol.PriceFeed{
			Prices: []uint64{exposure.Held[replaytest.Coin] * 9_655 / 10 / exposure.Collateral, 0, 0, 0, 0, 0},
		}
		var feeds []ledger.IncludedTransaction
		for _, operator := range c.Genesis().Operators {
			feeds = append(feeds, c.producer.NewOperations(operator.Owner, feed))
		}
		c.applyBlock(b, c.producer.Produce())
		events := c.timeBlocks(b, func() []byte {
			c.producer.Fork(1)
			c.applyBlock(b, c.producer.Produce()) // Rolls back the previous eviction outside the timer.
			c.producer.Fork(1)
			return c.producer.Produce(feeds...)
		})
		b.ReportMetric(float64(len(events.Queued)), "refunds")
	})
}

// BenchmarkSpamBlock times blocks of the maximum size that repeat one cheap operation.
func BenchmarkSpamBlock(b *testing.B) {
	unfillable := protocol.PlaceOrder{
		ID: 1, TimeInForce: protocol.FillOrKill, Side: protocol.Sell, Price: 1, Quantity: 1 << 27,
	}
	for _, spam := range []struct {
		name    string
		payload []byte
	}{
		{"malformed", nil},
		{"not_operator", protocol.EncodeOperation(protocol.Unbond{})},
		{"empty_cancel_all", protocol.EncodeOperation(protocol.CancelAll{Market: protocol.AllMarkets})},
		{"failing_fill_or_kill", protocol.EncodeOperation(unfillable)},
		{"failing_replace", protocol.EncodeOperation(protocol.ReplaceOrder{})},
		{"accepted_replace", protocol.EncodeOperation(protocol.ReplaceOrder{
			Order: protocol.PlaceOrder{Price: 100, Quantity: 100},
		})},
		{"dust_withdrawal", protocol.EncodeOperation(protocol.Withdraw{Amount: 1, To: ledger.Address{1}})},
	} {
		b.Run(spam.name, func(b *testing.B) {
			c := newLoadedChain(b, 10_000)
			operations := slices.Repeat([]ledger.Operation{{Data: spam.payload}}, ledger.OperationsMax)
			events := c.timeBlocks(b, func() []byte {
				var transactions []ledger.IncludedTransaction
				for trader := range ledger.OperationsPerBlockMax / len(operations) {
					transactions = append(transactions,
						c.producer.NewTransaction(computeTraderAddress(trader), operations...))
				}
				return c.producer.Produce(transactions...)
			})
			b.ReportMetric(float64(events.OperationCount), "operations")
		})
	}
}

package replay_test

import (
	"encoding/binary"
	"flag"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/core/testnet"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The bids of a fullChain are below midPrice, and the asks above it. Prices are distinct.
	midPrice        = 1 << 24
	triggerPriceMax = midPrice + midPrice/16
	orderQuantity   = 1_000
	// newOrderID is above the id of every resting order.
	newOrderID = 1 << 23
)

var (
	profile          ledger.Profile
	tradeKeyCount    = flag.Int("trade-key-count", protocol.TradeKeysMax, "number of trade keys of each account of a full state")
	profileDirectory = flag.String("pprof-directory", "", "directory that receives a CPU profile of each timed step")
)

func init() {
	flag.TextVar(&profile, "profile", ledger.ProfileStandard, "profile whose maximums a full state has")
}

// fullChain has the maximum of accounts, each with the maximum of trade keys and a switch, and of orders. All orders
// are bids, which fill the limit. Each has its own owner and price level, and a deadline.
type fullChain struct {
	loadedChain
	accountCount, orderCount int
	// height is that of the full state. The orders expire in block dueHeight, at dueTimeMs, and the switches are due 1 ms earlier.
	height, dueHeight, dueTimeMs uint64
	// hasStops links each bid to a stop, so that it is in every index.
	hasStops bool
	// trigger, if set, is the only operation of the first block after the full state.
	trigger protocol.Operation
}

// operationSource returns the sender and the operation at index in a block.
type operationSource func(index int) (trader int, operation protocol.Operation)

// newScatteredOrder returns order number id. Consecutive ids have distant prices.
func (c *fullChain) newScatteredOrder(side protocol.Side, id int) protocol.PlaceOrder {
	// The bids expire at the start of their block, and the asks at its end.
	return protocol.PlaceOrder{
		ID: uint64(id), Side: side, Quantity: orderQuantity, ExpiryHeight: c.dueHeight, Deadline: c.newDeadline(c.dueTimeMs + uint64(side)),
		Price: uint64(side)*midPrice + 1 + uint64(id)*0x9E3779B1%(midPrice-1),
	}
}

// newRestingBid returns the bid id of the full state. A bid at triggerPriceMax reaches its trigger, if it has one.
func (c *fullChain) newRestingBid(id int) protocol.PlaceOrder {
	bid := c.newScatteredOrder(protocol.Buy, id)
	if c.hasStops {
		bid.Type, bid.TriggerPrice, bid.StopLimitPrice = protocol.OCOOrder, triggerPriceMax-uint64(id)*0x85EBCA6B%(triggerPriceMax-midPrice), max(1, bid.Price-1)
	}
	return bid
}

// newDeadline returns a deadline whose block count is distant, so that it has an entry in both indexes.
func (c *fullChain) newDeadline(timeMs uint64) protocol.Deadline {
	return protocol.Deadline{TimeMs: timeMs, DurationMs: protocol.DeadlineMsMax}
}

// scatterTrader maps consecutive indexes to distinct, distant traders.
func (c *fullChain) scatterTrader(index int) int { return index * 1_236_067 % c.accountCount }

func (c *fullChain) listAllocations() []protocol.Allocation {
	allocations, balances := make([]protocol.Allocation, c.accountCount), slices.Repeat([]uint64{1 << 36}, 5)
	for trader := range allocations {
		allocations[trader] = protocol.Allocation{Owner: computeTraderAddress(trader), Balances: balances}
	}
	allocations[0].Balances = slices.Repeat([]uint64{1 << 52}, 5)
	return allocations
}

// newFullChain returns the full state of the selected profile. Its deadlines are due dueBlockCount blocks later.
func newFullChain(b *testing.B, dueBlockCount uint64, hasStops bool) *fullChain {
	genesis := replaytest.NewGenesis(protocol.SignersMax, 0)
	genesis.SetProfile(profile)
	genesis.Parameters = testnet.NewParameters(profile)
	c := &fullChain{accountCount: int(genesis.Parameters[protocol.AccountsMax]), orderCount: int(genesis.Parameters[protocol.OrdersMax]), height: 1_000, hasStops: hasStops}
	c.dueHeight = c.height + dueBlockCount
	genesis.Parameters[protocol.AccountsMax] *= 2 // No balance could pay the opening fees of the last accounts.
	genesis.Parameters[protocol.FeedFreshBlocks] = 2 * c.height
	genesis.Markets[replaytest.KALCoin].InitialPrice = midPrice
	var bidValue uint64
	for id := range c.orderCount {
		bidValue += c.newScatteredOrder(protocol.Buy, id).Price
	}
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = bidValue*orderQuantity/midPrice/(protocol.SignersMax/2) + 1
	}
	genesis.Allocations = c.listAllocations()
	genesis.Operators[0].Owner = computeTraderAddress(0)
	c.Chain, c.producer = require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
	genesis.Allocations = nil
	c.dueTimeMs = c.producer.NextTimestampMs() + (c.dueHeight-1)*ledger.DefaultIntervalMs
	c.applyOperations(b, c.orderCount, func(id int) (int, protocol.Operation) {
		return c.scatterTrader(id), c.newRestingBid(id)
	})
	c.applyOperations(b, c.accountCount**tradeKeyCount, func(index int) (int, protocol.Operation) {
		return index / *tradeKeyCount, c.newGrant(index % *tradeKeyCount)
	})
	c.applyOperations(b, c.accountCount, func(trader int) (int, protocol.Operation) {
		return trader, protocol.ScheduleCancelAll{Deadline: c.newDeadline(c.dueTimeMs - 1)}
	})
	for c.producer.Height() < c.height {
		c.applyBlock(b, c.producer.Produce())
	}
	return c
}

func (c *fullChain) newGrant(keyIndex int) protocol.Operation {
	return protocol.GrantTradeKey{Key: computeTraderAddress(c.accountCount + keyIndex), Deadline: c.newDeadline(protocol.DeadlineMsMax)}
}

func (c *fullChain) applyOperations(b *testing.B, count int, source operationSource) {
	const operationsPerBlock = 50_000
	for first := 0; first < count; first += operationsPerBlock {
		events := c.applyBlock(b, c.producer.Produce(c.newTransactions(first, min(count, first+operationsPerBlock), source)...))
		if len(events.Rejections) > 0 {
			b.Fatalf("block %d rejected %+v", events.Height, events.Rejections[0])
		}
	}
}

// newTransactions returns one transaction for each of the operations from first to end.
func (c *fullChain) newTransactions(first, end int, source operationSource) []ledger.IncludedTransaction {
	transactions := make([]ledger.IncludedTransaction, 0, end-first)
	for index := first; index < end; index++ {
		trader, operation := source(index)
		transactions = append(transactions, c.producer.NewOperations(computeTraderAddress(trader), operation))
	}
	return transactions
}

// newTaker returns an ask that can fill orderCount bids.
func newTaker(timeInForce protocol.TimeInForce, orderCount uint64) protocol.PlaceOrder {
	return protocol.PlaceOrder{
		ID: newOrderID, Side: protocol.Sell, TimeInForce: timeInForce, Price: 1, Quantity: orderCount * orderQuantity,
	}
}

// newSwap returns a swap that can fill orderCount bids.
func newSwap(orderCount uint64) protocol.Swap {
	return protocol.Swap{ID: newOrderID, Asset: replaytest.KAL, Amount: orderCount * orderQuantity, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALCoin}}
}

// countBlockOperations returns the number of operations, other than long ladders, that fill a block.
func countBlockOperations() int { return profile.BlockBytesMax() / profile.OperationBytesMin() }

// ladderQuoteCount is the length of the ladders that fill a block by their weight.
const ladderQuoteCount = 100

type blockKind struct {
	name   string
	source operationSource
}

// listBlockKinds returns blocks whose senders, unless one is needed, are all different and own scattered slots.
func (c *fullChain) listBlockKinds() []blockKind {
	// sendFromOwners makes the owner of each bid id send newOperation(id).
	sendFromOwners := func(newOperation func(id int) protocol.Operation) operationSource {
		return func(index int) (int, protocol.Operation) {
			id := index * 154_501 % c.orderCount
			return c.scatterTrader(id), newOperation(id)
		}
	}
	// sendFromOthers makes other accounts the senders, which adds to those that the switches or an eviction modify.
	sendFromOthers := func(newOperation func(id int) protocol.Operation) operationSource {
		return func(index int) (int, protocol.Operation) {
			return c.scatterTrader(c.orderCount + index), newOperation(index)
		}
	}
	repeat := func(operation protocol.Operation) operationSource {
		return sendFromOwners(func(int) protocol.Operation { return operation })
	}
	// Each ask is smaller than nearly every bid, so that trimming leaves the bids to an eviction.
	newAsk := func(id int) protocol.PlaceOrder {
		ask := c.newScatteredOrder(protocol.Sell, newOrderID+id)
		ask.Quantity = 1
		return ask
	}
	withdraw := sendFromOthers(func(id int) protocol.Operation {
		return protocol.Withdraw{Amount: 1<<35 + newAsk(id).Price, To: computeTraderAddress(id)}
	})
	sweptCount := uint64(c.orderCount/countBlockOperations() + 1)
	var bestID int
	for id := range c.orderCount {
		if c.newScatteredOrder(protocol.Buy, id).Price > c.newScatteredOrder(protocol.Buy, bestID).Price {
			bestID = id
		}
	}
	return []blockKind{
		{"place_and_trim", sendFromOthers(func(id int) protocol.Operation { return newAsk(id) })},
		{"ladder_and_trim", sendFromOthers(func(id int) protocol.Operation {
			ladder := protocol.ReplaceLadder{FirstID: newOrderID}
			for index := range uint64(ladderQuoteCount) {
				ladder.Asks = append(ladder.Asks, protocol.Quote{Price: newAsk(id).Price + 1_000*index, Quantity: 1})
			}
			return ladder
		})},
		{"cancel", sendFromOwners(func(id int) protocol.Operation { return protocol.CancelOrder{ID: uint64(id)} })},
		{"replace", sendFromOwners(func(id int) protocol.Operation { return protocol.ReplaceOrder{ID: uint64(id), Order: newAsk(id)} })},
		{"amend", sendFromOwners(func(id int) protocol.Operation {
			price := c.newScatteredOrder(protocol.Buy, id).Price
			return protocol.ReplaceOrder{ID: uint64(id), Order: protocol.PlaceOrder{ID: uint64(id), Price: price/2 + 1}, Keeps: protocol.KeepAllTerms}
		})},
		{"sweep", repeat(newTaker(protocol.GoodTillCancelled, sweptCount))},
		{"replace_and_sweep", sendFromOwners(func(id int) protocol.Operation {
			return protocol.ReplaceOrder{ID: uint64(id), Order: newTaker(protocol.GoodTillCancelled, 2*sweptCount)}
		})},
		{"failing_fill_or_kill", repeat(newTaker(protocol.FillOrKill, 2_000))},
		// Each replace removes the best bid, fails as a FOK order, and restores the bid.
		{"failing_replace", func(index int) (int, protocol.Operation) {
			if index%2 == 0 {
				return c.scatterTrader(c.orderCount + index), newTaker(protocol.FillOrKill, 2_000)
			}
			return c.scatterTrader(bestID), protocol.ReplaceOrder{ID: uint64(bestID), Order: newTaker(protocol.FillOrKill, 2_000)}
		}},
		// FOK orders exhaust the failed visits, and then refill the priority cache that each fill must update.
		{"cached_sweep", func(index int) (int, protocol.Operation) {
			if index < 1_100 || index%64 == 0 {
				return c.scatterTrader(c.orderCount + index), newTaker(protocol.FillOrKill, 2_000)
			}
			return repeat(newTaker(protocol.GoodTillCancelled, sweptCount))(index)
		}},
		{"place_stop_and_trim", sendFromOthers(func(id int) protocol.Operation {
			stop := newAsk(id)
			stop.Type, stop.TriggerPrice, stop.StopLimitPrice = protocol.OCOOrder, stop.Price-midPrice, stop.Price
			return stop
		})},
		{"swap", repeat(newSwap(sweptCount))},
		{"failing_swap", repeat(newSwap(2_000))},
		{"cancel_all", repeat(protocol.CancelAll{Market: protocol.AllMarkets})},
		{"displace", repeat(protocol.PlaceOrder{ID: newOrderID, Price: midPrice, Quantity: sweptCount * orderQuantity / 2})},
		// This bid holds 24% of the limit, and the bids that it may displace hold 13%.
		{"failing_displacement", func(int) (int, protocol.Operation) {
			return 0, protocol.PlaceOrder{ID: newOrderID, Price: midPrice * 4 / 10, Quantity: uint64(c.orderCount) * orderQuantity * 3 / 10}
		}},
		{"grant_trade_key", repeat(c.newGrant(0))},
		{"schedule_cancel_all", sendFromOthers(func(id int) protocol.Operation {
			return protocol.ScheduleCancelAll{Deadline: c.newDeadline(c.dueTimeMs + newAsk(id).Price)}
		})},
		{"open_account", sendFromOthers(func(id int) protocol.Operation {
			return protocol.TransferToken{Asset: replaytest.ASH, Amount: 1, To: computeTraderAddress(2*c.accountCount + id)}
		})},
		{"withdraw", withdraw},
		// The last operation takes every bid.
		{"withdraw_and_sweep", func(index int) (int, protocol.Operation) {
			if index == countBlockOperations()-1 {
				return 0, newTaker(protocol.ImmediateOrCancel, uint64(c.orderCount))
			}
			return withdraw(index)
		}},
		{"bond", sendFromOwners(func(id int) protocol.Operation { return protocol.Bond{Amount: newAsk(id).Price} })},
		{"operator_vote", func(index int) (int, protocol.Operation) {
			return 0, protocol.Vote{Parameter: protocol.CustodyCap, Value: uint64(index), ActivationHeight: 2 * c.height}
		}},
	}
}

// newPriceFeeds returns the feeds that set the price of KAL in both coins.
func (c *fullChain) newPriceFeeds(price uint64) (feeds []ledger.IncludedTransaction) {
	for _, operator := range c.Genesis().Operators {
		feeds = append(feeds, c.producer.NewOperations(operator.Owner, protocol.PriceFeed{Prices: []uint64{price, price, 0, 0, 0, 0}}))
	}
	return feeds
}

// returnToFullState undoes every block after the full state, and makes the next block follow it at depth 1 or 2.
func (c *fullChain) returnToFullState(b *testing.B, depth int) {
	c.producer.ClockOffsetMs = 0
	c.producer.Fork(int(c.producer.Height() - c.height))
	if c.trigger != nil {
		c.applyBlock(b, c.producer.Produce(c.producer.NewOperations(computeTraderAddress(0), c.trigger)))
	} else {
		c.applyBlock(b, c.producer.Produce())
	}
	c.producer.Fork(2 - depth)
}

// measureStep reports the elapsed time, the processor time and the allocations of run, with prefix before each unit.
func measureStep(b *testing.B, prefix string, run func()) {
	runtime.GC()
	if *profileDirectory != "" {
		profile := require.Value(os.Create(filepath.Join(*profileDirectory, prefix+strings.ReplaceAll(b.Name(), "/", "-")+".pprof")))
		defer profile.Close()
		require.NoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	startTime, startProcessorTime := time.Now(), readProcessorTime(b)
	run()
	b.ReportMetric(time.Since(startTime).Seconds()*1e3, prefix+"ms")
	b.ReportMetric((readProcessorTime(b)-startProcessorTime).Seconds()*1e3, prefix+"cpu-ms")
	runtime.ReadMemStats(&memoryAfter)
	b.ReportMetric(float64((memoryAfter.TotalAlloc-memoryBefore.TotalAlloc)>>20), prefix+"allocated-MiB")
	b.ReportMetric(0, "ns/op")
}

func measureLiveMiB() float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc >> 20)
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// timeBlock times the block that produce returns, depth blocks after the full state, and then its undo in a fork. The
// checksum lets two builds compare their results.
func (c *fullChain) timeBlock(b *testing.B, depth int, produce func() []byte) {
	for b.Loop() {
		c.returnToFullState(b, depth)
		encoded := produce()
		var events *event.Block
		measureStep(b, "", func() { events = c.applyBlock(b, encoded) })
		b.ReportMetric(measureLiveMiB(), "live-MiB") // With the block's events and its undo record.
		b.ReportMetric(float64(len(events.Rejections)), "rejections")
		b.ReportMetric(float64(len(events.Orders)), "order-events")
		checksum := binary.BigEndian.Uint64(events.StateHash[:])
		for index := range events.Orders {
			checksum = checksum*31 + events.Orders[index].Sequence + uint64(events.Orders[index].Reason)
		}
		b.ReportMetric(float64(checksum%1e6), "checksum")
		measureStep(b, "undo-", func() { c.returnToFullState(b, 1) })
	}
}

// timeSnapshot times the encoding of the full state, and its restoration.
func (c *fullChain) timeSnapshot(b *testing.B) {
	for b.Loop() {
		measureStep(b, "encode-", func() { require.NoError(b, c.State().CaptureSnapshot().EncodeTo(io.Discard, new(sync.Mutex))) })
		encoded := c.State().EncodeSnapshot()
		b.ReportMetric(float64(len(encoded)>>20), "snapshot-MiB")
		genesis := *c.Genesis()
		genesis.Allocations = c.listAllocations()
		measureStep(b, "restore-", func() { require.Value(replay.Restore(&genesis, encoded)) })
	}
}

// BenchmarkFullState times the most expensive blocks of each kind, from bytes to state hash, on a full state.
func BenchmarkFullState(b *testing.B) {
	hugepage.AdviseHeap() // As in a node.
	b.Run("bids", func(b *testing.B) { newFullChain(b, 2, false).timeEveryBlock(b) })
	b.Run("stops", func(b *testing.B) { newFullChain(b, 3, true).timeEveryBlock(b) })
}

func (c *fullChain) timeEveryBlock(b *testing.B) {
	b.Run("snapshot", func(b *testing.B) {
		liveMiB := measureLiveMiB()
		c.timeSnapshot(b)
		b.ReportMetric(liveMiB, "live-MiB")
	})
	for _, kind := range append([]blockKind{{name: "empty"}}, c.listBlockKinds()...) {
		timeVariant := func(variant string, depth int, clockOffsetMs int64, feeds ...ledger.IncludedTransaction) {
			b.Run(kind.name+"/"+variant, func(b *testing.B) {
				c.timeBlock(b, depth, func() []byte {
					c.producer.ClockOffsetMs = clockOffsetMs
					if kind.source == nil {
						return c.producer.Produce(feeds...)
					}
					_, operation := kind.source(0)
					count := min(countBlockOperations(), profile.BlockOperationsMax()/protocol.SumWeights(protocol.WrapOperations(operation)))
					return c.producer.Produce(append(c.newTransactions(0, count, kind.source), feeds...)...)
				})
			})
		}
		timeVariant("alone", 1, 0)
		timeVariant("full_eviction", 1, 0, c.newPriceFeeds(1)...)
		dueOffsetMs := int64(c.dueHeight-c.height-2) * ledger.DefaultIntervalMs
		timeVariant("all_switches_due", 2, dueOffsetMs-1)
		timeVariant("all_expiries_due", 2, dueOffsetMs)
		if c.hasStops {
			c.trigger = protocol.PlaceOrder{ID: newOrderID + 1, Price: triggerPriceMax, Quantity: 100 * orderQuantity}
			timeVariant("all_triggered", 2, 0)
			timeVariant("all_triggered_and_evicted", 2, 0, c.newPriceFeeds(1)...)
			c.trigger = nil
		}
	}
}

// BenchmarkCrash times 120 blocks on a full state. In each, 25,000 different traders lower a bid, the ledger executes
// the oldest batches, and the price falls. The blocks together evict about 100,000 bids.
func BenchmarkCrash(b *testing.B) {
	const blockCount, operationCount, evictedCount = 120, 25_000, 100_000
	hugepage.AdviseHeap()
	c := newFullChain(b, 10*blockCount, false)
	// The bids' prices are uniform, so the lowest fraction f of them hold the fraction f*f of the coins.
	exposure := c.State().GetExposure()
	fullPrice := float64(exposure.Held[replaytest.Coin]) * 1_000 / float64(exposure.Collateral)
	var durations []time.Duration
	refundCount := 0
	measureStep(b, "total-", func() {
		for block := range blockCount {
			fraction := float64(block+1) / blockCount * evictedCount / float64(c.orderCount)
			transactions := c.newTransactions(block*operationCount, (block+1)*operationCount, func(index int) (int, protocol.Operation) {
				id := index * 154_501 % c.orderCount
				bid := c.newScatteredOrder(protocol.Buy, id)
				bid.Price -= min(bid.Price-1, uint64(1+block))
				return c.scatterTrader(id), protocol.ReplaceOrder{ID: uint64(id), Order: bid}
			})
			transferCount := 0
			for _, batch := range c.State().Payouts().Outstanding() {
				if transferCount += len(batch.Payouts); transferCount <= ledger.TransfersPerBlockMax {
					transactions = append(transactions, replaytest.IncludeBatch(batch))
				}
			}
			encoded := c.producer.Produce(append(transactions, c.newPriceFeeds(uint64(fullPrice*(1-fraction*fraction)))...)...)
			startTime := time.Now()
			refundCount += len(c.applyBlock(b, encoded).Queued)
			durations = append(durations, time.Since(startTime))
		}
	})
	slices.Sort(durations)
	b.ReportMetric(durations[blockCount/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(durations[blockCount*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(refundCount), "refunds")
}

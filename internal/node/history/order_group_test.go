package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newRandomLadder returns asks of which about half have the price of an ask of any other such ladder.
func newRandomLadder(random *rand.Rand, firstID uint64, quoteCount int) protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{Market: replaytest.KALCoin, FirstID: firstID}
	for level := range uint64(quoteCount) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 4_000 + 2*level + random.Uint64N(2), Quantity: 500 + random.Uint64N(500)})
	}
	return ladder
}

func TestGroupedOrdersAreListedAndFoundLikeOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, maker, taker := newHarness(t, 1), replaytest.TraderAddress(1), replaytest.TraderAddress(2)
		h.options.BytesMax = 4 << 20 // Some segments close, and none is pruned.
		h.startStore()
		var expected []event.Order
		for height := range uint64(40) {
			// Ids repeat, cross the bounds of buckets, and wrap around.
			firstID := []uint64{100, 250, math.MaxUint64 - 200, 1000 * height}[h.random.IntN(4)]
			block := h.ApplyBlock(h.NewDeposit(taker, replaytest.Coin, 1000, ""),
				h.NewOperations(taker, protocol.PlaceOrder{ID: height, Side: protocol.Buy, Price: 4_001, Quantity: 100, TimeInForce: protocol.ImmediateOrCancel}),
				h.NewOperations(maker, protocol.CancelOrder{ID: 130}, newRandomLadder(h.random, firstID, 60), newRandomLadder(h.random, firstID+70, 60)))
			h.store.indexEvents(block)
			for _, order := range block.Orders {
				if order.Cause = (event.Cause{}); order.Owner == maker && order.Status != event.OrderOpen {
					expected = append(expected, order)
				}
			}
		}
		expectOrders := func(view *View) {
			for _, isAscending := range []bool{true, false} {
				var listed []event.Order
				for query := (PageQuery{Before: Newest, IsAscending: isAscending, CountMax: 13}); ; {
					page := view.ListClosedOrders(maker, protocol.AllMarkets, query)
					for _, order := range page.Records {
						listed = append(listed, order.Order)
					}
					if page.Next == nil {
						break
					}
					query.Advance(*page.Next)
				}
				if !isAscending {
					slices.Reverse(listed)
				}
				require.Equal(t, expected, listed)
			}
			lastByID := map[uint64]event.Order{}
			for _, order := range expected {
				found, _ := view.FindClosedOrder(maker, order.ID, order.Sequence, 1)
				require.Equal(t, order, found.Order)
				lastByID[order.ID] = order
			}
			for id := range uint64(500) {
				found, _ := view.FindLastClosedOrder(maker, id)
				require.Equal(t, lastByID[id], found.Order)
			}
		}
		h.waitUntilSaved()
		h.readView(expectOrders)
		h.stop()
		h.startStore()
		for _, block := range h.Events[len(h.Events)-ledger.FinalityDepth:] {
			h.store.indexEvents(block)
		}
		h.waitUntilSaved()
		h.readView(expectOrders)
		require.Equal(t, 0, h.backfillCount.Load())
	})
}

// applyLadderBlock returns a block in which each trader replaces its quotes ladderCount times.
func applyLadderBlock(network *historytest.Network, random *rand.Rand, ladderCount int) (block *event.Block, closedCount int) {
	const quoteCount = 100
	var transactions []ledger.IncludedTransaction
	for index := range ladderCount * historytest.TraderCount {
		firstID := 1<<50 + network.Height()<<20 + uint64(index*quoteCount)
		transactions = append(transactions,
			network.NewOperations(replaytest.TraderAddress(index%historytest.TraderCount), newRandomLadder(random, firstID, quoteCount)))
	}
	block = network.ApplyBlock(transactions...)
	for _, ladder := range block.Ladders {
		closedCount += ladder.ClosedCount
	}
	return block, closedCount
}

func computeStoredBytes(block *indexedBlock) (sizeBytes int) {
	for _, frame := range block.frames {
		sizeBytes += frame.entries.countBytes() + 8*len(frame.keys)
	}
	return sizeBytes
}

func TestReplacedQuoteTakesAtMost20Bytes(t *testing.T) {
	network := historytest.NewNetwork(t)
	block, closedCount := applyLadderBlock(network, rand.New(rand.NewPCG(1, 0)), 20)
	extractor := newExtractor(network.Genesis, block)
	if sizeBytes := computeStoredBytes(new(indexBuilder).indexBlock(extractor, extractor.extractRecords())); sizeBytes > 20*closedCount {
		t.Errorf("%d replaced quotes take %d bytes", closedCount, sizeBytes)
	}
}

// BenchmarkIndexLadders times a block of 100,000 quotes.
func BenchmarkIndexLadders(b *testing.B) {
	network := historytest.NewNetwork(b)
	block, closedCount := applyLadderBlock(network, rand.New(rand.NewPCG(1, 0)), 250)
	var builder indexBuilder
	var sizeBytes int
	for b.Loop() {
		extractor := newExtractor(network.Genesis, block)
		sizeBytes = computeStoredBytes(builder.indexBlock(extractor, extractor.extractRecords()))
	}
	b.ReportMetric(float64(sizeBytes)/float64(closedCount), "B/replaced-quote")
	b.ReportMetric(float64(closedCount), "replaced-quotes")
}

package exchange

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newTrimSelector fills the slots from 1 with asks, in turn in each of marketCount markets. Each side may lose half of its orders.
func newTrimSelector(orderCount, marketCount int, getQuantity func(slot int) uint64) *trimSelector {
	selector := &trimSelector{book: book.New(marketCount)}
	selector.book.StartUndoLog(new(book.UndoLog))
	for slot := 1; slot <= orderCount; slot++ {
		quantity := getQuantity(slot)
		selector.book.Insert(&book.Order{
			ID: uint64(slot), Sequence: uint64(slot), Market: protocol.MarketID(slot % marketCount), Side: protocol.Sell,
			Price: 2_000 + uint64(slot%997), Quantity: quantity, Remaining: quantity,
		})
	}
	selector.book.FinishModifications()
	for index := range marketCount {
		selector.markets = append(selector.markets, trimMarket{
			market: &market{tokenScale: 1_000}, referencePrice: 1_000, bondPrice: uint64(3 + index%2),
			closableCounts: [2]int{protocol.Sell: selector.book.CountSideOrders(protocol.MarketID(index), protocol.Sell) / 2},
		})
	}
	return selector
}

func TestSelectionOfTheSmallestOrdersDoesNotDependOnTheSample(t *testing.T) {
	t.Parallel()
	const orderCount, marketCount = 2*trimSlotsPerTask + 100, 4
	random := rand.New(rand.NewPCG(1, 2))
	for name, getQuantity := range map[string]func(slot int) uint64{
		"random":                 func(int) uint64 { return 1 + random.Uint64N(5_000) },
		"equal":                  func(int) uint64 { return 12 },
		"small_sample":           func(slot int) uint64 { return 1 + 100*uint64(slot%trimSampleStride) },
		"large_sample":           func(slot int) uint64 { return 1 + 100*uint64((slot-1)%trimSampleStride) },
		"small_protected_market": func(slot int) uint64 { return 1 + 100*uint64(slot%marketCount) + random.Uint64N(50) },
	} {
		selector := newTrimSelector(orderCount, marketCount, getQuantity)
		var sorted, expected []trimCandidate
		for slot, order := range selector.book.All() {
			sorted = append(sorted, trimCandidate{order.Remaining, selector.markets[order.Market].bondPrice, order.Sequence, slot, order.Market, order.Side})
		}
		slices.SortFunc(sorted, compareTrimCandidates)
		var takenCounts [marketCount]int
		for _, candidate := range sorted {
			if takenCounts[candidate.market]++; takenCounts[candidate.market] <= orderCount/marketCount/2 {
				expected = append(expected, candidate)
			}
		}
		for _, count := range []int{1, 700, 10_000, len(expected)} {
			if !slices.Equal(expected[:count], selector.selectSmallest(count)) {
				t.Errorf("the %d smallest orders of book %s differ from those of a full sort", count, name)
			}
		}
		require.Equal(t, len(expected), len(selector.selectSmallest(orderCount)))
	}
}

// LIMIT-1: a trader who could predict the sample would put large orders there, so that the scan collects the whole book.
func TestNoPlacementOfLargeOrdersMisleadsTheSample(t *testing.T) {
	const orderCount = 100_000
	for offset := range 2 {
		selector := newTrimSelector(orderCount, 1, func(slot int) uint64 {
			if slot%trimSampleStride == offset {
				return 1_000_000
			}
			return uint64(1 + slot*7919%orderCount)
		})
		sample := selector.listUpTo(noTrimThreshold, trimSampleStride)
		slices.SortFunc(sample, compareTrimCandidates)
		if count := len(selector.listUpTo(sample[trimSampleMargin], 1)); count > orderCount/4 {
			t.Errorf("the scan for one order collects %d of %d", count, orderCount)
		}
	}
}

func BenchmarkSelectSmallestOfAMillionOrders(b *testing.B) {
	for _, marketCount := range []int{6, min(200, protocol.MarketsMax)} {
		selector := newTrimSelector(1_000_000, marketCount, func(int) uint64 { return 12 })
		for _, count := range []int{500, 5_000, 100_000} {
			b.Run(fmt.Sprintf("markets=%d/count=%d", marketCount, count), func(b *testing.B) {
				for b.Loop() {
					selector.selectSmallest(count)
				}
			})
		}
	}
}

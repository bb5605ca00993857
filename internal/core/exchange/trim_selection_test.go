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
	selector := &trimSelector{book: book.New(marketCount), markFilters: new(trimFilters)}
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
			market: &market{Market: protocol.Market{Coin: protocol.AssetID(index % 2)}, tokenScale: 1_000}, referencePrice: 1_000, bondPrice: uint64(3 + index%2),
			closableCounts: [2]int{protocol.Sell: selector.book.CountSideOrders(protocol.MarketID(index), protocol.Sell) / 2},
		})
	}
	return selector
}

// sortClosableOrders has the result of selectSmallest for any count.
func sortClosableOrders(selector *trimSelector) (closable []book.Slot) {
	var sorted []book.Slot
	candidates := make([]trimCandidate, selector.book.CountSlots())
	for slot, order := range selector.book.All() {
		market := &selector.markets[order.Market]
		sorted = append(sorted, slot)
		candidates[slot] = trimCandidate{min(order.Price, market.referencePrice) * order.Remaining / market.tokenScale, market.bondPrice, order.Sequence}
	}
	slices.SortFunc(sorted, func(a, b book.Slot) int { return compareTrimCandidates(candidates[a], candidates[b]) })
	takenCounts := make([]int, len(selector.markets))
	for _, slot := range sorted {
		market := selector.book.Get(slot).Market
		if takenCounts[market]++; takenCounts[market] <= selector.markets[market].closableCounts[protocol.Sell] {
			closable = append(closable, slot)
		}
	}
	return closable
}

func TestMarksSaveScansAndSurviveEveryChange(t *testing.T) {
	t.Parallel()
	const orderCount, marketCount, roundCount, closedCount = 50_000, 4, 40, 500
	for _, changesTerms := range []bool{false, true} {
		random, sequence := rand.New(rand.NewPCG(7, 8)), uint64(orderCount)
		selector := newTrimSelector(orderCount, marketCount, func(int) uint64 { return 12 + random.Uint64N(3) })
		var log book.UndoLog
		for round := range uint64(roundCount) {
			selector.salt = round
			selector.book.StartUndoLog(&log)
			switch index := random.IntN(marketCount); {
			case !changesTerms:
			case round%3 == 0:
				selector.markets[index].referencePrice = []uint64{900, 1_000, 2_500}[random.IntN(3)]
			case round%3 == 1:
				selector.markets[index].bondPrice = 3 + random.Uint64N(3)
				selector.markets[index^2].bondPrice = selector.markets[index].bondPrice // It has the same coin.
			default:
				selector.markets[index].closableCounts[protocol.Sell] = []int{0, 100, orderCount}[random.IntN(3)]
			}
			for range closedCount {
				if slot := book.Slot(random.IntN(orderCount)); selector.book.Get(slot).Remaining > 3 && random.IntN(10) == 0 {
					selector.book.Reduce(slot, 3)
				}
				sequence++
				selector.book.Insert(&book.Order{
					ID: sequence, Sequence: sequence, Market: protocol.MarketID(random.IntN(marketCount)), Side: protocol.Sell, Price: 2_000, Remaining: 11 + random.Uint64N(9),
				})
			}
			selected, expected := selector.selectSmallest(closedCount), sortClosableOrders(selector)
			require.Equal(t, expected[:min(closedCount, len(expected))], selected)
			if selector.book.RemoveAll(selected); random.IntN(4) == 0 {
				selector.book.Revert(&log, 0)
			}
		}
		if !changesTerms && selector.scanCount > roundCount/8 {
			t.Errorf("%d of %d selections scanned the book", selector.scanCount, roundCount)
		}
	}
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
		expected := sortClosableOrders(selector)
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
		threshold := selector.findThreshold(selector.listSample(), trimSampleMargin+1)
		if count := len(selector.listUpTo(threshold, func() trimCandidate { return threshold })[0]); count > orderCount/4 {
			t.Errorf("the scan for one order collects %d of %d", count, orderCount)
		}
	}
}

func TestTrimFilterAgreesWithTheExactComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawAmount := func() uint64 { return 1 + random.Uint64N(protocol.AmountMax>>[]int{0, 30, 50, 57}[random.IntN(4)]) }
	for range 200_000 {
		terms := trimMarket{
			market:         &market{tokenScale: protocol.ComputeScale(uint8(random.IntN(13)))},
			referencePrice: drawAmount(), bondPrice: drawAmount(), closableCounts: [2]int{1, 1},
		}
		order := book.Size{HoldPrice: drawAmount(), Remaining: drawAmount(), Sequence: 2, Side: protocol.Side(random.IntN(2))}
		candidate := trimCandidate{terms.computeOrderSize(&order), terms.bondPrice, order.Sequence}
		threshold := trimCandidate{max(1, candidate.coinAmount) - 1 + random.Uint64N(3), terms.bondPrice, 1 + random.Uint64N(3)}
		if random.IntN(2) == 0 { // The threshold is of another coin.
			threshold.bondPrice = drawAmount()
			threshold.coinAmount = protocol.MulDivFloor(threshold.coinAmount, threshold.bondPrice, terms.bondPrice) + random.Uint64N(2)
		}
		filter := terms.newFilter(order.Side, threshold)
		otherTerms := terms
		otherTerms.referencePrice += random.Uint64N(3) - min(1, terms.referencePrice-1)
		other := otherTerms.newFilter(order.Side, trimCandidate{threshold.coinAmount + random.Uint64N(2), threshold.bondPrice, 1 + random.Uint64N(3)})
		for _, pair := range [][2]*trimFilter{{&filter, &other}, {&other, &filter}} {
			if pair[0].includesFilter(pair[1]) && pair[1].acceptsOrder(&order) && !pair[0].acceptsOrder(&order) {
				t.Fatalf("%+v includes %+v, which alone accepts %+v", *pair[0], *pair[1], order)
			}
		}
		if expected := compareTrimCandidates(candidate, threshold) <= 0; filter.acceptsOrder(&order) != expected {
			t.Fatalf("the filter of %+v for %+v does not return %t for %+v", terms, threshold, expected, order)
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

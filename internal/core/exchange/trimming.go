package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// trimCandidate is a resting order whose size is coinAmount / bondPrice.
type trimCandidate struct {
	coinAmount uint64
	bondPrice  uint64
	sequence   uint64
	slot       book.Slot
}

// compareTrimCandidates sorts from the smallest order, and from the newest on a tie.
func compareTrimCandidates(a, b trimCandidate) int {
	if bySize := compareFractions(a.coinAmount, a.bondPrice, b.coinAmount, b.bondPrice); bySize != 0 {
		return bySize
	}
	return cmp.Compare(b.sequence, a.sequence)
}

// trimOrders closes the smallest orders while more than orders_max rest. It scans the book, because an index
// by size would slow down every block (journal/bounded-book.md).
//
// Half of orders_max is divided equally among the sides of the markets, and no side is trimmed below that share.
// Otherwise whoever moves the reference price of one thin market could clear the others.
func (x *executor) trimOrders() {
	ordersMax := int(x.parameters[protocol.OrdersMax])
	excessCount := x.book.Len() - max(ordersMax, x.initialOrderCount-x.workLimits.trimCount)
	if excessCount <= 0 {
		return
	}
	var sides [protocol.MarketsMax][2]smallestOrders
	referencePrices, bondPrices := x.registry.Prices(), x.limit.indexBondPrices()
	for slot, order := range x.book.All() {
		market := &x.markets[order.Market]
		sides[order.Market][order.Side].addCandidate(trimCandidate{
			coinAmount: market.computeOrderSize(order, referencePrices[order.Market]),
			bondPrice:  bondPrices[market.Coin], sequence: order.Sequence, slot: slot,
		}, excessCount)
	}
	shareCount := ordersMax / (4 * len(x.markets))
	var merged smallestOrders
	for market := range x.markets {
		for _, side := range sides[market] {
			closableCount := min(excessCount, max(0, side.orderCount-shareCount))
			merged.candidates = append(merged.candidates, side.keepSmallest(closableCount)...)
		}
	}
	closed := merged.keepSmallest(excessCount)
	slots := make([]book.Slot, len(closed))
	for index := range closed {
		slots[index] = closed[index].slot
	}
	x.closeOrders(slots, protocol.ReasonBookFull)
}

// computeOrderSize returns the coins that order counts at. An ask counts at no more than referencePrice, since
// its own price costs nothing.
func (m *market) computeOrderSize(order *book.Order, referencePrice uint64) uint64 {
	if order.Side == protocol.Buy {
		return m.computeValueCeil(order.Price, order.Remaining)
	}
	return m.computeValueFloor(min(order.Price, referencePrice), order.Remaining)
}

// smallestOrders selects the smallest of many orders without sorting them all.
type smallestOrders struct {
	candidates []trimCandidate
	// threshold, unless its slot is NoSlot, is the largest order that can still be selected.
	threshold  trimCandidate
	orderCount int
}

// addCandidate counts candidate, and stores it if it may be among the selectedCountMax smallest.
func (s *smallestOrders) addCandidate(candidate trimCandidate, selectedCountMax int) {
	s.orderCount++
	if s.threshold.slot != book.NoSlot && compareTrimCandidates(candidate, s.threshold) > 0 {
		return
	}
	s.candidates = append(s.candidates, candidate)
	if len(s.candidates) == 2*selectedCountMax {
		s.threshold = s.keepSmallest(selectedCountMax)[selectedCountMax-1]
	}
}

// keepSmallest drops all but count candidates, and returns those in ascending order.
func (s *smallestOrders) keepSmallest(count int) []trimCandidate {
	slices.SortFunc(s.candidates, compareTrimCandidates)
	s.candidates = s.candidates[:count]
	return s.candidates
}

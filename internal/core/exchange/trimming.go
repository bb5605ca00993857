package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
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
		coinAmount := x.markets[order.Market].computeOrderSize(order, referencePrices[order.Market])
		sides[order.Market][order.Side].addCandidate(dense.SortEntry{Major: coinAmount, Minor: ^order.Sequence, Value: uint32(slot)}, excessCount)
	}
	shareCount := ordersMax / (4 * len(x.markets))
	var closed []trimCandidate
	for index, market := range x.markets {
		for _, side := range sides[index] {
			closableCount := min(excessCount, max(0, side.orderCount-shareCount))
			closed = slices.Grow(closed, closableCount)
			for _, entry := range side.keepSmallest(closableCount) {
				closed = append(closed, trimCandidate{entry.Major, bondPrices[market.Coin], ^entry.Minor, book.Slot(entry.Value)})
			}
		}
	}
	slices.SortFunc(closed, compareTrimCandidates)
	closed = closed[:excessCount]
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
		return m.computeValueCeil(order.GetHoldPrice(), order.Remaining)
	}
	return m.computeValueFloor(min(order.Price, referencePrice), order.Remaining)
}

// smallestOrders selects the smallest orders of one side without sorting them all.
type smallestOrders struct {
	// A candidate has its coins in Major, the complement of its sequence in Minor, and its slot in Value.
	candidates []dense.SortEntry
	// threshold, unless its slot is NoSlot, is the largest order that can still be selected.
	threshold  dense.SortEntry
	orderCount int
}

// addCandidate counts candidate, and stores it if it may be among the selectedCountMax smallest.
func (s *smallestOrders) addCandidate(candidate dense.SortEntry, selectedCountMax int) {
	s.orderCount++
	if book.Slot(s.threshold.Value) != book.NoSlot && dense.CompareKeys(candidate, s.threshold) > 0 {
		return
	}
	s.candidates = append(dense.Reserve(s.candidates), candidate)
	if len(s.candidates) == 2*selectedCountMax {
		s.threshold = s.keepSmallest(selectedCountMax)[selectedCountMax-1]
	}
}

// keepSmallest drops all but count candidates, and returns those in ascending order.
func (s *smallestOrders) keepSmallest(count int) []dense.SortEntry {
	dense.SortEntries(s.candidates)
	s.candidates = s.candidates[:count]
	return s.candidates
}

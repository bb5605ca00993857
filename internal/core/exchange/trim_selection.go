package exchange

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The sample has one of each trimSampleStride slots.
	trimSampleStride = 251
	// trimSampleMargin and a quarter of the expected sample count exceed four standard deviations of that count.
	trimSampleMargin = 24
	trimSlotsPerTask = 1 << 15
	trimRetryFactor  = 16
)

// trimCandidate is a resting order whose size is coinAmount / bondPrice.
type trimCandidate struct {
	coinAmount uint64
	bondPrice  uint64
	sequence   uint64
}

// noTrimThreshold is at least as large as every order.
var noTrimThreshold = trimCandidate{coinAmount: math.MaxUint64, bondPrice: 1}

// compareTrimCandidates sorts from the smallest order, and from the newest on a tie.
func compareTrimCandidates(a, b trimCandidate) int {
	if bySize := compareFractions(a.coinAmount, a.bondPrice, b.coinAmount, b.bondPrice); bySize != 0 {
		return bySize
	}
	return cmp.Compare(b.sequence, a.sequence)
}

// trimSelector finds the smallest orders of a book with one parallel scan (journal/trim-scan.md). A sample gives the size
// up to which the scan collects orders. A misleading sample never changes the result, and costs time that is linear
// in the book. Traders choose the slots, so the sample comes from this process's private hash function.
type trimSelector struct {
	book *book.Book
	// markets is indexed by protocol.MarketID.
	markets []trimMarket
	// salt differs from block to block, so that no trader can learn the sample from the time that blocks take.
	salt uint64
}

type trimMarket struct {
	*market
	referencePrice, bondPrice uint64
	// closableCounts is the number of orders that each side may lose.
	closableCounts [2]int
}

// computeOrderSize returns the coins that an order counts at. An ask counts at no more than referencePrice, since
// its own price costs nothing.
func (m *trimMarket) computeOrderSize(order *book.Size) uint64 {
	if order.Side == protocol.Buy {
		return m.computeValueCeil(order.HoldPrice, order.Remaining)
	}
	return m.computeValueFloor(min(order.HoldPrice, m.referencePrice), order.Remaining)
}

// trimLists has the candidates of each coin, with the coin amount in Major, the complement of the sequence in Minor and the
// slot in Value. Within one coin, that key sorts like compareTrimCandidates.
type trimLists [protocol.PrimaryAssetsMax][]dense.SortEntry

// selectSmallest returns the count smallest closable orders in ascending order, or all of them if there are fewer.
func (s *trimSelector) selectSmallest(count int) []book.Slot {
	sample := s.listUpTo(noTrimThreshold, trimSampleStride)
	for sampleCount := count*5/4/trimSampleStride + trimSampleMargin; ; sampleCount *= trimRetryFactor {
		sampled, threshold := s.selectClosable(sample, trimSampleStride, sampleCount)
		if len(sampled) < sampleCount {
			threshold = noTrimThreshold
		}
		if selected, _ := s.selectClosable(s.listUpTo(threshold, 1), 1, count); len(selected) == count || threshold == noTrimThreshold {
			return selected
		}
	}
}

// trimFilter compares the orders of one side with a threshold, without a division.
type trimFilter struct {
	priceMax, tieSequenceMin uint64
	// An order does not exceed the threshold if its price times its remainder is below productEnds[1]. One that is older than
	// tieSequenceMin must be below productEnds[0]. The zero value accepts no order.
	productEnds [2]struct{ high, low uint64 }
}

func (m *trimMarket) newFilter(side protocol.Side, threshold trimCandidate) (filter trimFilter) {
	if m.closableCounts[side] == 0 {
		return filter
	}
	filter.priceMax = m.referencePrice
	roundingAddend := uint64(0)
	if side == protocol.Buy {
		filter.priceMax, roundingAddend = math.MaxUint64, m.tokenScale-1
	}
	amountMax := protocol.MulDivFloor(threshold.coinAmount, m.bondPrice, threshold.bondPrice)
	if compareFractions(amountMax, m.bondPrice, threshold.coinAmount, threshold.bondPrice) == 0 {
		filter.tieSequenceMin = threshold.sequence
	}
	for index := range filter.productEnds {
		if amountEnd := amountMax + uint64(index); amountEnd > protocol.AmountMax+1 { // The amounts of orders saturate below it.
			filter.productEnds[index].high = math.MaxUint64
		} else if amountEnd > 0 {
			high, low := bits.Mul64(amountEnd, m.tokenScale)
			low, borrow := bits.Sub64(low, roundingAddend, 0)
			filter.productEnds[index].high, filter.productEnds[index].low = high-borrow, low
		}
	}
	return filter
}

func (f *trimFilter) acceptsOrder(order *book.Size) bool {
	_, isOlder := bits.Sub64(order.Sequence, f.tieSequenceMin, 0)
	end := &f.productEnds[isOlder&1^1]
	high, low := bits.Mul64(min(order.HoldPrice, f.priceMax), order.Remaining)
	_, borrow := bits.Sub64(low, end.low, 0)
	_, borrow = bits.Sub64(high, end.high, borrow)
	return borrow != 0
}

// trimFilters is indexed by market and side, without a bounds check.
type trimFilters [math.MaxUint8 + 1][2]trimFilter

// findAccepted returns the first slot from first on whose order its filter accepts, or the length of sizes. It is a function
// of its own so that the loop's variables stay in registers.
func (f *trimFilters) findAccepted(sizes []book.Size, first int) int {
	rest := sizes[first:]
	for offset := range rest {
		if order := &rest[offset]; f[order.Market][order.Side&1].acceptsOrder(order) && order.Remaining > 0 {
			return first + offset
		}
	}
	return len(sizes)
}

// listUpTo returns, sorted, the orders in one of each stride slots that do not exceed threshold and whose side can lose any.
func (s *trimSelector) listUpTo(threshold trimCandidate, stride int) (lists trimLists) {
	filters := new(trimFilters)
	for market := range s.markets {
		for side := range protocol.Sell + 1 {
			filters[market][side] = s.markets[market].newFilter(side, threshold)
		}
	}
	sizes := s.book.ListSizes()
	visitCount := (len(sizes) + stride - 1) / stride
	parts := make([]trimLists, visitCount/trimSlotsPerTask+1)
	dense.ProcessInParallel(visitCount, trimSlotsPerTask, func(first, end int) {
		part := &parts[first/trimSlotsPerTask]
		collectRange := func(slot, slotEnd int) {
			for slot = filters.findAccepted(sizes[:slotEnd], slot); slot < slotEnd; slot = filters.findAccepted(sizes[:slotEnd], slot+1) {
				market := &s.markets[sizes[slot].Market]
				entry := dense.AppendElement(&part[market.Coin])
				entry.Major, entry.Minor, entry.Value = market.computeOrderSize(&sizes[slot]), ^sizes[slot].Sequence, uint32(slot)
			}
		}
		if stride == 1 {
			collectRange(first, end)
			return
		}
		for index := first; index < end; index++ {
			slot := index*stride + int(dense.HashWords(s.salt, uint64(index)))%min(stride, len(sizes)-index*stride)
			collectRange(slot, slot+1)
		}
	})
	var sortTasks []func()
	entryCount := 0
	for coin := range lists {
		coinParts := make([][]dense.SortEntry, len(parts))
		for index := range parts {
			coinParts[index] = parts[index][coin]
			entryCount += len(coinParts[index])
		}
		sortTasks = append(sortTasks, func() {
			lists[coin] = slices.Concat(coinParts...)
			dense.SortEntries(lists[coin])
		})
	}
	dense.RunTasks(entryCount, sortTasks...)
	return lists
}

// selectClosable returns, in ascending order, the countMax smallest of lists that their sides can lose, and the last of those.
// Each candidate stands for stride orders.
func (s *trimSelector) selectClosable(lists trimLists, stride, countMax int) (selected []book.Slot, last trimCandidate) {
	type cursor struct {
		entries   []dense.SortEntry
		bondPrice uint64
	}
	describeNext := func(c *cursor) trimCandidate {
		return trimCandidate{c.entries[0].Major, c.bondPrice, ^c.entries[0].Minor}
	}
	var cursors []cursor
	sizes := s.book.ListSizes()
	for _, list := range lists {
		if closable := s.takeClosable(list, stride, countMax); len(closable) > 0 {
			cursors = append(cursors, cursor{closable, s.markets[sizes[closable[0].Value].Market].bondPrice})
		}
	}
	for selected = make([]book.Slot, 0, min(countMax, len(sizes))); len(cursors) > 0 && len(selected) < countMax; {
		smallest := 0
		for index := 1; index < len(cursors); index++ {
			if compareTrimCandidates(describeNext(&cursors[index]), describeNext(&cursors[smallest])) < 0 {
				smallest = index
			}
		}
		next := &cursors[smallest]
		selected, last = append(selected, book.Slot(next.entries[0].Value)), describeNext(next)
		if next.entries = next.entries[1:]; len(next.entries) == 0 {
			cursors = slices.Delete(cursors, smallest, smallest+1)
		}
	}
	return selected, last
}

// takeClosable returns the first countMax of sorted that their sides can lose, if each stands for stride orders.
func (s *trimSelector) takeClosable(sorted []dense.SortEntry, stride, countMax int) []dense.SortEntry {
	const prefetchDistance = 16
	var takenCounts [protocol.MarketsMax][2]int
	sizes, taken := s.book.ListSizes(), make([]dense.SortEntry, 0, min(countMax, len(sorted)))
	for index := 0; index < len(sorted) && len(taken) < countMax; index++ {
		dense.PrefetchNow(&sizes[sorted[min(index+prefetchDistance, len(sorted)-1)].Value])
		order := &sizes[sorted[index].Value]
		takenCount := &takenCounts[order.Market][order.Side]
		if *takenCount += stride; *takenCount <= s.markets[order.Market].closableCounts[order.Side] {
			taken = append(taken, sorted[index])
		}
	}
	return taken
}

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
	// A scan marks the orders up to trimMarkMargin further ones of the sample, so that later blocks need no scan.
	trimMarkMargin   = 128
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

// trimSelector finds the smallest orders of a book without an index (journal/trim-scan.md). A sample gives the size
// up to which it collects orders. A misleading sample never changes the result, and costs time that is linear
// in the book. Traders choose the slots, so the sample comes from this process's private hash function.
type trimSelector struct {
	book *book.Book
	// markets is indexed by protocol.MarketID.
	markets []trimMarket
	// salt differs from block to block, so that no trader can learn the sample from the time that blocks take.
	salt uint64
	// markFilters is State.markFilters.
	markFilters *trimFilters
	// scanCount is the number of scans of the whole book.
	scanCount int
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
	sample := s.listSample()
	for sampleCount := count*5/4/trimSampleStride + trimSampleMargin; ; sampleCount *= trimRetryFactor {
		threshold := s.findThreshold(sample, sampleCount)
		candidates := s.listUpTo(threshold, func() trimCandidate { return s.findThreshold(sample, sampleCount+trimMarkMargin) })
		if selected, _ := s.selectClosable(candidates, 1, count); len(selected) == count || threshold == noTrimThreshold {
			return selected
		}
	}
}

// findThreshold returns the last of the sampleCount smallest closable orders of sample, or noTrimThreshold if it has fewer.
func (s *trimSelector) findThreshold(sample trimLists, sampleCount int) trimCandidate {
	if sampled, last := s.selectClosable(sample, trimSampleStride, sampleCount); len(sampled) == sampleCount {
		return last
	}
	return noTrimThreshold
}

func (s *trimSelector) newFilters(threshold trimCandidate) *trimFilters {
	filters := new(trimFilters)
	for market := range s.markets {
		for side := range protocol.Sell + 1 {
			filters[market][side] = s.markets[market].newFilter(side, threshold)
		}
	}
	return filters
}

func (s *trimSelector) addCandidate(lists *trimLists, order *book.Size, slot int) {
	market := &s.markets[order.Market]
	entry := dense.AppendElement(&lists[market.Coin])
	entry.Major, entry.Minor, entry.Value = market.computeOrderSize(order), ^order.Sequence, uint32(slot)
}

// listSample returns, sorted, the orders in one of each trimSampleStride slots whose side can lose any.
func (s *trimSelector) listSample() trimLists {
	sizes, filters, parts := s.book.ListSizes(), s.newFilters(noTrimThreshold), make([]trimLists, 1)
	getSlot := func(index int) int {
		first := index * trimSampleStride
		return first + int(dense.HashWords(s.salt, uint64(index)))%min(trimSampleStride, len(sizes)-first)
	}
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, (len(sizes)+trimSampleStride-1)/trimSampleStride,
		func(index int) { dense.Prefetch(&queue, &sizes[getSlot(index)]) },
		func(index int) {
			if slot := getSlot(index); filters.acceptsOrder(&sizes[slot]) {
				s.addCandidate(&parts[0], &sizes[slot], slot)
			}
		})
	return joinTrimLists(parts)
}

// extendMarks makes markFilters include filters. If they do not yet, it scans the book and marks the orders up to the result
// of findMarkThreshold, which must be at least the threshold of filters. A side that can lose no order keeps its filter.
func (s *trimSelector) extendMarks(filters *trimFilters, findMarkThreshold func() trimCandidate) {
	isIncluded := true
	for market := range s.markets {
		for side := range protocol.Sell + 1 {
			isIncluded = isIncluded && s.markFilters[market][side].includesFilter(&filters[market][side])
		}
	}
	if isIncluded {
		return
	}
	threshold := findMarkThreshold()
	for market := range s.markets {
		for side := range protocol.Sell + 1 {
			if s.markets[market].closableCounts[side] > 0 {
				s.markFilters[market][side] = s.markets[market].newFilter(side, threshold)
			}
		}
	}
	sizes, marks := s.book.ListSizes(), s.book.GetSizeMarks()
	dense.ProcessInParallel(len(marks), trimSlotsPerTask/64, func(first, end int) {
		for word := first; word < end; word++ {
			marks[word] = s.markFilters.computeMarks(sizes[64*word : min(64*word+64, len(sizes))])
		}
	})
	s.scanCount++
}

// listUpTo returns, sorted, the orders that do not exceed threshold and whose side can lose any. It visits only the marked
// slots, and clears the marks that are no longer needed.
func (s *trimSelector) listUpTo(threshold trimCandidate, findMarkThreshold func() trimCandidate) trimLists {
	const wordsPerTask = trimSlotsPerTask / 64
	sizes, marks, filters := s.book.ListSizes(), s.book.GetSizeMarks(), s.newFilters(threshold)
	s.extendMarks(filters, findMarkThreshold)
	parts := make([]trimLists, len(marks)/wordsPerTask+1)
	dense.ProcessInParallel(len(marks), wordsPerTask, func(first, end int) {
		const prefetchedWordCount = 4
		for word := first; word < end; word++ {
			if later := word + prefetchedWordCount; later < end {
				for rest := marks[later]; rest != 0; rest &= rest - 1 {
					dense.PrefetchNow(&sizes[64*later+bits.TrailingZeros64(rest)])
				}
			}
			for rest := marks[word]; rest != 0; rest &= rest - 1 {
				if slot := 64*word + bits.TrailingZeros64(rest); !s.markFilters.acceptsOrder(&sizes[slot]) {
					marks[word] &^= rest & -rest
				} else if filters.acceptsOrder(&sizes[slot]) {
					s.addCandidate(&parts[first/wordsPerTask], &sizes[slot], slot)
				}
			}
		}
	})
	return joinTrimLists(parts)
}

// joinTrimLists concatenates and sorts the lists of each coin.
func joinTrimLists(parts []trimLists) (lists trimLists) {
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

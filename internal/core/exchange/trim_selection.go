package exchange

import (
	"cmp"
	"math"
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
	slot       book.Slot
	market     protocol.MarketID
	side       protocol.Side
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

// trimSelector finds the smallest orders of a book with one parallel scan (journal/bounded-book.md). A sample gives the size
// up to which the scan collects orders. A misleading sample never changes the result, and costs time that is linear
// in the book. Traders choose the slots, so the sample and the pivots come from this process's private hash function.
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

// selectSmallest returns the count smallest closable orders in ascending order, or all of them if there are fewer.
func (s *trimSelector) selectSmallest(count int) []trimCandidate {
	sample := s.listUpTo(noTrimThreshold, trimSampleStride)
	slices.SortFunc(sample, compareTrimCandidates)
	for sampleCount := count*5/4/trimSampleStride + trimSampleMargin; ; sampleCount *= trimRetryFactor {
		threshold := noTrimThreshold
		if sampled := s.takeClosable(sample, sampleCount); len(sampled) == sampleCount {
			threshold = sampled[sampleCount-1]
		}
		if selected := s.selectClosable(s.listUpTo(threshold, 1), count); len(selected) == count || threshold == noTrimThreshold {
			return selected
		}
	}
}

// listUpTo returns the orders in one of each stride slots that do not exceed threshold and whose side can lose any.
func (s *trimSelector) listUpTo(threshold trimCandidate, stride int) []trimCandidate {
	visitCount := (s.book.CountSlots() + stride - 1) / stride
	parts := make([][]trimCandidate, visitCount/trimSlotsPerTask+1)
	dense.ProcessInParallel(visitCount, trimSlotsPerTask, func(first, end int) {
		var part []trimCandidate
		for index := first; index < end; index++ {
			slot := book.Slot(index * stride)
			if stride > 1 {
				slot += book.Slot(int(dense.HashWords(s.salt, uint64(index))) % min(stride, s.book.CountSlots()-index*stride))
			}
			order := s.book.Get(slot)
			market := &s.markets[order.Market]
			if order.Remaining == 0 || market.closableCounts[order.Side] == 0 {
				continue
			}
			coinAmount := market.computeOrderSize(order, market.referencePrice)
			bySize := compareFractions(coinAmount, market.bondPrice, threshold.coinAmount, threshold.bondPrice)
			if bySize < 0 || bySize == 0 && order.Sequence >= threshold.sequence {
				part = append(part, trimCandidate{coinAmount, market.bondPrice, order.Sequence, slot, order.Market, order.Side})
			}
		}
		parts[first/trimSlotsPerTask] = part
	})
	return slices.Concat(parts...)
}

// selectClosable returns, in ascending order, the countMax smallest of candidates that their sides can lose. It sorts only those.
func (s *trimSelector) selectClosable(candidates []trimCandidate, countMax int) []trimCandidate {
	counts := make([][2]int, len(s.markets))
	for index := range candidates {
		counts[candidates[index].market][candidates[index].side]++
	}
	selected, restricted := candidates[:0], make([][2][]trimCandidate, len(s.markets))
	for _, candidate := range candidates {
		count, side := counts[candidate.market][candidate.side], &restricted[candidate.market][candidate.side]
		if min(count, countMax) <= s.markets[candidate.market].closableCounts[candidate.side] {
			selected = append(selected, candidate)
		} else {
			*side = append(slices.Grow(*side, count-len(*side)), candidate)
		}
	}
	for market := range restricted {
		for side, sideCandidates := range restricted[market] {
			selected = append(selected, s.keepSmallest(sideCandidates, s.markets[market].closableCounts[side])...)
		}
	}
	selected = s.keepSmallest(selected, countMax)
	slices.SortFunc(selected, compareTrimCandidates)
	return selected
}

// keepSmallest moves the count smallest of candidates to its start with quickselect, and returns them.
func (s *trimSelector) keepSmallest(candidates []trimCandidate, count int) []trimCandidate {
	for first, end := 0, len(candidates); first < count && count < end; {
		pivotIndex := first + int(dense.HashWords(s.salt, uint64(end-first)))%(end-first)
		candidates[pivotIndex], candidates[end-1] = candidates[end-1], candidates[pivotIndex]
		boundary := first
		for index, pivot := first, candidates[end-1]; index < end; index++ {
			if compareTrimCandidates(candidates[index], pivot) <= 0 {
				candidates[index], candidates[boundary] = candidates[boundary], candidates[index]
				boundary++
			}
		}
		if boundary <= count {
			first = boundary
		} else {
			end = boundary - 1 // The pivot is not needed.
		}
	}
	return candidates[:min(count, len(candidates))]
}

// takeClosable returns the first countMax of a sorted sample that their sides can lose.
func (s *trimSelector) takeClosable(sorted []trimCandidate, countMax int) (taken []trimCandidate) {
	takenCounts := make([][2]int, len(s.markets))
	for index := 0; index < len(sorted) && len(taken) < countMax; index++ {
		candidate := sorted[index]
		takenCount := &takenCounts[candidate.market][candidate.side]
		if *takenCount += trimSampleStride; *takenCount <= s.markets[candidate.market].closableCounts[candidate.side] {
			taken = append(taken, candidate)
		}
	}
	return taken
}

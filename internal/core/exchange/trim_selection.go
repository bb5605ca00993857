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
	// trimSampleStride is prime, so that the sample does not follow a period in the slots.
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
// up to which the scan collects orders. A misleading sample costs time, and never changes the result.
type trimSelector struct {
	book *book.Book
	// markets is indexed by protocol.MarketID.
	markets []trimMarket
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
	for sampleCount := count*5/4/trimSampleStride + trimSampleMargin; ; sampleCount *= trimRetryFactor {
		threshold := noTrimThreshold
		if sampled := s.takeClosable(sample, sampleCount, trimSampleStride); len(sampled) == sampleCount {
			threshold = sampled[sampleCount-1]
		}
		if selected := s.takeClosable(s.listUpTo(threshold, 1), count, 1); len(selected) == count || threshold == noTrimThreshold {
			return selected
		}
	}
}

// listUpTo returns, in ascending order, the orders of every stride-th slot that do not exceed threshold and whose side can lose any.
func (s *trimSelector) listUpTo(threshold trimCandidate, stride int) []trimCandidate {
	visitCount := (s.book.CountSlots() + stride - 1) / stride
	parts := make([][]trimCandidate, visitCount/trimSlotsPerTask+1)
	dense.ProcessInParallel(visitCount, trimSlotsPerTask, func(first, end int) {
		var part []trimCandidate
		for index := first; index < end; index++ {
			slot := book.Slot(index * stride)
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
	candidates := slices.Concat(parts...)
	slices.SortFunc(candidates, compareTrimCandidates)
	return candidates
}

// takeClosable returns the first countMax of sorted that their sides can lose, if each stands for weight orders.
func (s *trimSelector) takeClosable(sorted []trimCandidate, countMax, weight int) (taken []trimCandidate) {
	takenCounts := make([][2]int, len(s.markets))
	for index := 0; index < len(sorted) && len(taken) < countMax; index++ {
		candidate := sorted[index]
		takenCount := &takenCounts[candidate.market][candidate.side]
		if *takenCount += weight; *takenCount <= s.markets[candidate.market].closableCounts[candidate.side] {
			taken = append(taken, candidate)
		}
	}
	return taken
}

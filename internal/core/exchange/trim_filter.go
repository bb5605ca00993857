package exchange

import (
	"math"
	"math/bits"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// trimFilter compares the orders of one side with a threshold, without a division.
type trimFilter struct {
	priceMax, tieSequenceMin uint64
	// An order does not exceed the threshold if its price times its remainder is below productEnds[1]. One that is older than
	// tieSequenceMin must be below productEnds[0]. The zero value accepts no order.
	productEnds [2]wideProduct
}

type wideProduct struct{ high, low uint64 }

func (p wideProduct) isAtMost(other wideProduct) bool {
	return p.high < other.high || (p.high == other.high && p.low <= other.low)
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

// includesFilter returns true only if f accepts every order that other accepts.
func (f *trimFilter) includesFilter(other *trimFilter) bool {
	ends, otherEnds := &f.productEnds, &other.productEnds
	switch {
	case otherEnds[1] == wideProduct{}:
		return true
	case f.priceMax > other.priceMax:
		return false
	default:
		return otherEnds[1].isAtMost(ends[0]) || (otherEnds[0].isAtMost(ends[0]) && otherEnds[1].isAtMost(ends[1]) && f.tieSequenceMin <= other.tieSequenceMin)
	}
}

// trimFilters is indexed by market and side, without a bounds check.
type trimFilters [math.MaxUint8 + 1][2]trimFilter

func (f *trimFilters) acceptsOrder(order *book.Size) bool {
	return f[order.Market][order.Side&1].acceptsOrder(order) && order.Remaining > 0
}

// computeMarks returns a bit for each of up to 64 orders that f accepts.
func (f *trimFilters) computeMarks(orders []book.Size) (marks uint64) {
	for offset := range orders {
		if order := &orders[offset]; f[order.Market][order.Side&1].acceptsOrder(order) {
			marks |= 1 << (offset & 63)
		}
	}
	return marks
}

package book

import (
	"math"
	"math/bits"
)

// wideSum is an unsigned 128-bit running total.
type wideSum struct{ low, high uint64 }

// adjust adds factor times added and subtracts factor times subtracted.
func (s *wideSum) adjust(factor, added, subtracted uint64) {
	addedHigh, addedLow := bits.Mul64(factor, added)
	subtractedHigh, subtractedLow := bits.Mul64(factor, subtracted)
	sum, carry := bits.Add64(s.low, addedLow, 0)
	difference, borrow := bits.Sub64(sum, subtractedLow, 0)
	s.low = difference
	s.high += addedHigh + carry - subtractedHigh - borrow
}

func (s *wideSum) add(other wideSum) wideSum {
	low, carry := bits.Add64(s.low, other.low, 0)
	return wideSum{low, s.high + other.high + carry}
}

func (s *wideSum) saturate() uint64 {
	if s.high != 0 {
		return math.MaxUint64
	}
	return s.low
}

// divide returns the quotient, rounded down and saturated.
func (s *wideSum) divide(divisor uint64) uint64 {
	if s.high >= divisor {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(s.high, s.low, divisor)
	return quotient
}

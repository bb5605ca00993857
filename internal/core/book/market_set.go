package book

import (
	"iter"
	"math/bits"

	"github.com/kaldera-market/kaldera/protocol"
)

// MarketSet is a set of markets. The zero value is empty.
type MarketSet [4]uint64

// Add inserts market.
func (s *MarketSet) Add(market protocol.MarketID) { s[market/64] |= 1 << (market % 64) }

// Delete removes market.
func (s *MarketSet) Delete(market protocol.MarketID) { s[market/64] &^= 1 << (market % 64) }

// Has reports whether s contains market.
func (s *MarketSet) Has(market protocol.MarketID) bool { return s[market/64]&(1<<(market%64)) != 0 }

// All iterates over the markets in ascending order.
func (s MarketSet) All() iter.Seq[protocol.MarketID] {
	return func(yield func(protocol.MarketID) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(protocol.MarketID(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// TakeChangedMarkets returns the markets whose price levels have changed since the last call. It counts as a modification.
func (b *Book) TakeChangedMarkets() MarketSet {
	changed := b.levels.changedMarkets
	b.levels.changedMarkets = MarketSet{}
	return changed
}

// ExtendMarkets adds empty markets until there are at least marketCount.
func (b *Book) ExtendMarkets(marketCount int) {
	b.levels.ladders = append(b.levels.ladders, make([][2]deferredLadder, max(0, marketCount-len(b.levels.ladders)))...)
}

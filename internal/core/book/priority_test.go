package book

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newBidBook returns a book with one bid of quantity at each of prices, in slots from 1.
func newBidBook(quantity uint64, prices ...uint64) *Book {
	b := New(testMarketCount)
	b.StartUndoLog(new(UndoLog))
	for index, price := range prices {
		b.Insert(&Order{ID: uint64(index), Sequence: uint64(index + 1), Price: price, Remaining: quantity})
	}
	return b
}

func TestDepthHasAtMostTheRequestedLevels(t *testing.T) {
	b := newBidBook(1, 7, 8, 8)
	require.Equal(t, []Level{{Price: 8, Quantity: 2, OrderCount: 2}}, b.GetDepth(0, protocol.Buy, 1))
	require.Equal(t, []Level{}, b.GetDepth(0, protocol.Buy, -1))
}

func TestBidValueSaturatesAndRecovers(t *testing.T) {
	b := newBidBook(1<<60, 8, 8)
	require.Equal(t, math.MaxUint64, b.SumBidValues(0, 1))
	require.Equal(t, 1<<63, b.SumBidValues(0, 2))
	b.Remove(1)
	require.Equal(t, 1<<63, b.SumBidValues(0, 1))
	b = newBidBook(1<<60, 32)
	b.Remove(1)
	require.Equal(t, 0, b.SumBidValues(0, 1))
}

func TestEmptiedLevelsDoNotAccumulate(t *testing.T) {
	b := newBidBook(1)
	for price := range uint64(100) {
		b.Insert(&Order{Sequence: 1, Price: price + 1, Remaining: 1})
		b.Remove(1)
		b.FinishModifications()
	}
	require.Equal(t, 1, b.levels.levels.Len())
}

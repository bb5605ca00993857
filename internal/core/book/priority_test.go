package book

import (
	"math"
	"slices"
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

func TestDepthOfManyPagesIsInPriorityOrder(t *testing.T) {
	const levelCount = 200 * ladderPageLength
	b := New(1)
	b.StartUndoLog(new(UndoLog))
	expected := make([]Level, levelCount)
	for sequence := uint64(1); sequence <= levelCount; sequence++ {
		price := 1 + sequence*7_919%levelCount
		b.Insert(&Order{ID: sequence, Sequence: sequence, Side: protocol.Sell, Price: price, Remaining: sequence})
		expected[price-1] = Level{Price: price, Quantity: sequence, OrderCount: 1}
	}
	for _, countMax := range []int{0, 1, levelCount - 1, levelCount + 1} {
		if actual := b.GetDepth(0, protocol.Sell, countMax); !slices.Equal(actual, expected[:min(countMax, levelCount)]) {
			t.Errorf("the %d levels for levelCountMax %d differ from the inserted ones", len(actual), countMax)
		}
	}
}

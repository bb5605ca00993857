package book

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPredictedMakersFollowPriorityAcrossLevels(t *testing.T) {
	book := New(1)
	book.StartUndoLog(new(UndoLog))
	for index, price := range []uint64{7, 5, 6, 6, 6, 6, 8} {
		book.Insert(&Order{ID: uint64(index), Sequence: uint64(index + 1), Side: protocol.Sell, Price: price, Remaining: 1})
	}
	for _, expected := range [][2]Slot{{3, 4}, {4, 5}, {5, 6}, {6, 1}, {1, 7}, {7, NoSlot}, {NoSlot, NoSlot}} {
		next, afterNext := book.PredictMakers(0, protocol.Sell)
		require.Equal(t, expected, [2]Slot{next, afterNext})
		book.Remove(book.FindBest(0, protocol.Sell))
	}
}

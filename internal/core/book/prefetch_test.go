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
	expected := []Slot{3, 4, 5, 6, 1, 7, NoSlot, NoSlot}
	for index := range book.Len() {
		first, second := book.PredictMakers(0, protocol.Sell)
		require.Equal(t, expected[index:index+2], []Slot{first, second})
		book.Remove(book.FindBest(0, protocol.Sell))
	}
}

package book

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAppendBestFollowsPriorityAcrossLevels(t *testing.T) {
	book := New(1)
	book.StartUndoLog(new(UndoLog))
	for index, price := range []uint64{7, 5, 6, 6, 6, 6, 8} {
		book.Insert(&Order{ID: uint64(index), Sequence: uint64(index + 1), Side: protocol.Sell, Price: price, Remaining: 1})
	}
	for expected := []Slot{2, 3, 4, 5, 6, 1, 7}; len(expected) > 0; expected = expected[1:] {
		require.Equal(t, expected[:min(3, len(expected))], book.AppendBest(new(dense.PrefetchQueue), make([]Slot, 0, 3), 0, protocol.Sell))
		book.Remove(book.FindBest(0, protocol.Sell))
	}
}

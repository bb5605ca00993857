package account

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNoListOfFillsSpansAGap(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	newFills := func(ids ...uint64) (fills []api.Fill) {
		for _, id := range ids {
			fill := newFill(id, 1, "1.0")
			fill.TimestampMs = 10 * id
			fills = append(fills, fill)
		}
		return fills
	}
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, nil, newFills(1, 2), nil))
	latest := &snapshot{AsOf: api.AsOf{Height: 9}, firstHeight: 9, missing: missingHistory{fillsToMs: 50}}
	require.NoError(t, store.applyHistory(latest, nil, newFills(7, 8), true))
	const refusal = "refused"
	for index, test := range []struct {
		query    Query
		expected string
	}{
		{Query{CountMax: 9}, "[7 8]"},
		{Query{CountMax: 9, ToMs: new(uint64(69))}, refusal},
		{Query{CountMax: 9, ToMs: new(uint64(20))}, "[1 2]"},
		{Query{CountMax: 2, FromID: new(uint64(0))}, "[1 2]"},
		{Query{CountMax: 3, FromID: new(uint64(0))}, refusal},
		{Query{CountMax: 9, FromID: new(uint64(3))}, refusal},
		{Query{CountMax: 9, FromID: new(uint64(7))}, "[7 8]"},
		{Query{CountMax: 9, FromID: new(uint64(9))}, "[]"},
		{Query{CountMax: 9, FromMs: new(uint64(50))}, refusal},
		{Query{CountMax: 9, FromMs: new(uint64(51))}, "[7 8]"},
	} {
		test.query.Market = testMarket
		fills, err := store.ListFillsWithoutGaps(test.query)
		ids := make([]uint64, len(fills))
		for fillIndex, fill := range fills {
			ids[fillIndex] = fill.ID
		}
		actual := fmt.Sprint(ids)
		if errors.Is(err, ErrHistoryGap) {
			actual, err = refusal, nil
		}
		require.NoError(t, err)
		require.Equal(t, []any{index, test.expected}, []any{index, actual})
	}
}

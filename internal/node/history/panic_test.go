package history

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBlockWhoseIndexingPanicsIsBackfilled(t *testing.T) {
	h := newHarness(t, 9)
	h.options.HandleBlock = func(extraction Extraction) {
		if extraction.Block.Height == 5 {
			panic("faulty indexer")
		}
	}
	h.startStore()
	h.publishBlocks(12)
	h.expectCompleteHistory()
	require.Equal(t, true, h.backfillCount.Load() > 0)
}

func TestPanicOnEitherGoroutineOfReplayIsItsError(t *testing.T) {
	h := newHarness(t, 10)
	h.skipBlocks(5)
	replayer := Replayer{Chain: require.Value(replay.New(h.Genesis)), FollowBlocks: h.FollowBlocks, Logger: h.options.Logger}
	require.ErrorContains(t, replayer.Run(t.Context(), func(*event.Block) error { panic("faulty handler") }), "faulty handler")
	replayer.FollowBlocks = func(context.Context, uint64, func(ledger.BlockUpdate) error) error { panic("faulty source") }
	require.ErrorContains(t, replayer.Run(t.Context(), nil), "faulty source")
}

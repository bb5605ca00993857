package history

import (
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBlockWhoseIndexingPanicsIsBackfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 9)
		h.startStore()
		h.publishBlocks(4)
		h.ApplyBlock()
		h.store.IndexBlock(func() Extraction { panic("faulty indexer") })
		h.publishBlocks(7)
		h.expectCompleteHistory()
		require.Equal(t, true, h.backfillCount.Load() > 0)
	})
}

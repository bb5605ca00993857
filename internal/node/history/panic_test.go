package history

import (
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBlockWhoseIndexingPanicsIsBackfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	})
}

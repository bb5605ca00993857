package history

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// countPlacements returns the number of orders whose block the history finds. Each such block must be the right one.
func (h *harness) countPlacements() (foundCount uint64) {
	h.readView(func(view *View) {
		sequence := uint64(1)
		for _, expected := range h.Events {
			for ; sequence <= expected.OrderCount; sequence++ {
				if block, found := view.FindPlacementBlock(sequence); found {
					require.Equal(h.t, expected.Height, block.Height)
					foundCount++
				}
			}
		}
	})
	return foundCount
}

func TestGapInAnotherClassGivesNoWrongPlacementBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1)
		h.startStore()
		h.publishBlocks(20)
		h.waitUntilSaved()
		tradesPath := h.store.manifest.Load().classes[ClassTrades].segments[0].getPath(h.options.Directory, logExtension)
		h.stop()
		require.NoError(t, os.Truncate(tradesPath, 0))
		func() {
			h.backfillMutex.Lock()
			defer h.backfillMutex.Unlock()
			h.startStore()
			h.publishBlocks(5)
			require.Equal(t, true, h.countPlacements() > 0)
		}()
		h.expectCompleteHistory()
		require.Equal(t, h.Events[len(h.Events)-1].OrderCount, h.countPlacements())
	})
}

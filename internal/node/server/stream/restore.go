package stream

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

// restoreRetryDelay follows a replay that did not extend the window to its cursor. It does not apply to later cursors,
// which may have a later snapshot.
const restoreRetryDelay = 30 * time.Second

// Replayer calls handle with the records of each block up to lastHeight, starting at or below parentHeight+1.
// It may give up.
type Replayer func(parentHeight, lastHeight uint64, handle func(*history.Records))

// waitForPast lets a cursor resume from below the snapshot at which the node started. Such a cursor
// starts a replay that extends the window backwards; nodes that restart together would all refuse it otherwise.
func (h *Hub) waitForPast(ctx context.Context, seen cursor) error {
	ctx, cancel := context.WithTimeout(ctx, cursorTimeout)
	defer cancel()
	// A running replay may be that of a later cursor.
	for restored := h.startRestore(seen); restored != nil; restored = h.startRestore(seen) {
		select {
		case <-restored:
		case <-ctx.Done():
			return render.NewError(api.CodeBehind, "this node is restoring the blocks after the cursor; retry or use another node")
		}
	}
	return nil
}

// startRestore returns nil unless a replay can make the window reach seen.
func (h *Hub) startRestore(seen cursor) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	headHeight := h.window.getHead().Height
	if _, err := h.findStart(&seen); err == nil || h.isBehind(seen) || seen.Height+windowBlocksMax < headHeight {
		return nil
	}
	parentHeight := h.computeFinalHeight(min(seen.Height, h.window.base.Height))
	isDue := parentHeight > h.restoreFailureHeight || time.Since(h.restoreFailureTime) >= restoreRetryDelay
	if h.restored == nil && h.window.followsGap && h.window.base.Height > h.startHeight && isDue {
		h.restored = make(chan struct{})
		go h.restoreWindow(parentHeight, h.window.base.Height)
	}
	return h.restored
}

func (h *Hub) restoreWindow(parentHeight, baseHeight uint64) {
	past := window{followsGap: true}
	h.replay(parentHeight, baseHeight, func(records *history.Records) {
		if len(past.blocks) == 0 {
			past.base = ledger.BlockRef{Height: records.Block.Height - 1, Hash: records.Parent}
		}
		finalHeight := h.computeFinalHeight(records.Block.Height)
		renderer := render.Renderer{Catalog: h.Catalog.Get(), ChainID: h.renderer.ChainID, FinalHeight: finalHeight}
		past.addBlock(&block{Records: records, renderer: renderer, updates: make(map[string]*update), waitForFeed: h.WaitForFeed})
	})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if past.getHead() == h.window.base {
		for _, later := range h.window.blocks {
			past.addBlock(later)
		}
		h.window = past
	}
	if h.window.base.Height > parentHeight {
		h.restoreFailureTime, h.restoreFailureHeight = time.Now(), parentHeight
	}
	close(h.restored)
	h.restored = nil
}

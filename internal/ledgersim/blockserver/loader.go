package blockserver

import (
	"context"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
)

// blockLoader loads the blocks of one response. A request of a hundred bytes can make the server read and compress
// megabytes, so a stored block needs a slot from before it is read until it is encoded. A response that waits for
// the slot holds no block. One goroutine uses a blockLoader.
type blockLoader struct {
	ctx   context.Context
	feed  *feed.Feed
	slots loaderSlots
	// heldSlot is one of slots, or nil.
	heldSlot *semaphore.Weighted
}

// loaderSlots has a second slot for pruned blocks, so that a slow archive delays no other request.
type loaderSlots struct{ stored, archived *semaphore.Weighted }

func newLoaderSlots() loaderSlots {
	return loaderSlots{semaphore.NewWeighted(1), semaphore.NewWeighted(1)}
}

// loadBlock is feed.LoadBlockOrArchived. The caller must call releaseSlot before it waits for the client.
func (l *blockLoader) loadBlock(tip feed.Tip, height uint64) ([]byte, error) {
	if height < tip[0].Height && l.heldSlot == nil {
		slot := l.slots.stored
		if 0 < height && height < l.feed.Chain.GetFirstHeight() {
			slot = l.slots.archived
		}
		if err := slot.Acquire(l.ctx, 1); err != nil {
			return nil, httpapi.WithStatus(context.Cause(l.ctx), http.StatusServiceUnavailable)
		}
		l.heldSlot = slot
	}
	return l.feed.LoadBlockOrArchived(tip, height)
}

func (l *blockLoader) releaseSlot() {
	if l.heldSlot != nil {
		l.heldSlot.Release(1)
		l.heldSlot = nil
	}
}

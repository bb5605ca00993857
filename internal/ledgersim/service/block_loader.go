package service

import (
	"context"
	"net/http"

	"golang.org/x/sync/semaphore"
)

// blockLoader loads the blocks of one response. A request of a hundred bytes can make the server read and compress
// megabytes, so a stored block needs a slot from before it is read until it is encoded. A response that waits for
// the slot holds no block. One goroutine uses a blockLoader.
type blockLoader struct {
	ctx       context.Context
	feed      *feed
	slot      *semaphore.Weighted
	holdsSlot bool
}

// loadBlock is feed.loadBlock. The caller must call releaseSlot before it waits for the client.
func (l *blockLoader) loadBlock(tip chainTip, height uint64) ([]byte, error) {
	if height < tip[0].Height && !l.holdsSlot {
		if err := l.slot.Acquire(l.ctx, 1); err != nil {
			return nil, &statusError{context.Cause(l.ctx), http.StatusServiceUnavailable}
		}
		l.holdsSlot = true
	}
	return l.feed.loadBlock(tip, height)
}

func (l *blockLoader) releaseSlot() {
	if l.holdsSlot {
		l.slot.Release(1)
		l.holdsSlot = false
	}
}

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
	ctx       context.Context
	feed      *feed.Feed
	slot      *semaphore.Weighted
	holdsSlot bool
}

// LoadBlock is feed.LoadBlock. The caller must call releaseSlot before it waits for the client.
func (l *blockLoader) loadBlock(tip feed.Tip, height uint64) ([]byte, error) {
	if height < tip[0].Height && !l.holdsSlot {
		if err := l.slot.Acquire(l.ctx, 1); err != nil {
			return nil, httpapi.WithStatus(context.Cause(l.ctx), http.StatusServiceUnavailable)
		}
		l.holdsSlot = true
	}
	return l.feed.LoadBlock(tip, height)
}

func (l *blockLoader) releaseSlot() {
	if l.holdsSlot {
		l.slot.Release(1)
		l.holdsSlot = false
	}
}

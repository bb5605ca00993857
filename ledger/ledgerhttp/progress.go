package ledgerhttp

import (
	"context"
	"sync/atomic"
)

// FrameProgress counts the bytes of the incomplete frame of a block stream, which distinguishes a slow
// stream from a stalled one. It is safe for concurrent use.
type FrameProgress struct{ counter byteCounter }

// GetReceivedBytes returns the count, which is 0 between two frames.
func (p *FrameProgress) GetReceivedBytes() int64 { return p.counter.Load() }

type frameProgressKey struct{}

// WithFrameProgress returns a context with which FollowBlocks updates progress.
func WithFrameProgress(ctx context.Context, progress *FrameProgress) context.Context {
	return context.WithValue(ctx, frameProgressKey{}, &progress.counter)
}

func getFrameCounter(ctx context.Context) *byteCounter {
	if counter, found := ctx.Value(frameProgressKey{}).(*byteCounter); found {
		return counter
	}
	return new(byteCounter)
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(content []byte) (int, error) {
	c.Add(int64(len(content)))
	return len(content), nil
}

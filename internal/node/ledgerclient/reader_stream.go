package ledgerclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	readerCheckInterval = time.Second
	// A reader's stream has stalled after readerIdleChecksMax checks in a row without a byte of a block that exists, or
	// after readerFrameChecksMax without its end. A busy ledger serves old blocks last, a few bytes a second.
	readerIdleChecksMax  = 5
	readerFrameChecksMax = 300
)

var errReaderStalled = errors.New("the endpoint withholds a block that the ledger has")

// FollowBlocks is ledgerapi.Client.FollowBlocks for a reader other than the Follower. It uses the active endpoint
// until a stream stalls. From then on, each failure makes the next call use the next endpoint.
func (c *Client) FollowBlocks(parent context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	index, selectedIndex := int(c.activeIndex.Load()), c.readerIndex.Load()
	if selectedIndex != nil {
		index = *selectedIndex
	}
	var progress readerProgress
	progress.nextHeight.Store(fromHeight)
	ctx, cancel := context.WithCancelCause(ledgerhttp.WithFrameProgress(parent, &progress.frame))
	defer cancel(nil)
	if len(c.endpoints) > 1 {
		go func() {
			if c.waitForStall(ctx, &progress) {
				cancel(errReaderStalled)
			}
		}()
	}
	var handleErr error
	err := c.endpoints[index].FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
		progress.isHandling.Store(true)
		defer progress.isHandling.Store(false)
		if header, err := ledger.DecodeHeader(update.Encoded); err == nil {
			progress.nextHeight.Store(max(progress.nextHeight.Load(), header.Height+1))
		}
		handleErr = handle(update)
		return handleErr
	})
	hasStalled := errors.Is(context.Cause(ctx), errReaderStalled)
	if handleErr == nil && parent.Err() == nil && (hasStalled || selectedIndex != nil) {
		c.readerIndex.CompareAndSwap(selectedIndex, new((index+1)%len(c.endpoints)))
	} else if handleErr != nil { // The block may be invalid, and only the Follower leaves an endpoint for that.
		c.readerIndex.CompareAndSwap(selectedIndex, nil)
	}
	return err
}

type readerProgress struct {
	frame      ledgerhttp.FrameProgress
	nextHeight atomic.Uint64
	isHandling atomic.Bool
}

// waitForStall returns false if ctx ends first.
func (c *Client) waitForStall(ctx context.Context, progress *readerProgress) bool {
	var height uint64
	var frameBytes int64
	for idleCount, totalCount := 0, 0; idleCount < readerIdleChecksMax && totalCount < readerFrameChecksMax; {
		if !wait.Sleep(ctx, readerCheckInterval) {
			return false
		}
		previousHeight, previousBytes := height, frameBytes
		height, frameBytes = progress.nextHeight.Load(), progress.frame.GetReceivedBytes()
		idleCount, totalCount = idleCount+1, totalCount+1
		if height != previousHeight || height > c.headHeight.Load() || progress.isHandling.Load() {
			idleCount, totalCount = 0, 0
		} else if frameBytes > previousBytes {
			idleCount = 0
		}
	}
	return true
}

package failover

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	queuedBlocksMax = 256
	queuedBytesMax  = 16 << 20
)

type queuedBlock struct {
	height        uint64
	encoded       []byte
	endpointIndex int
}

// computeCost returns the block's share of queuedBytesMax, which bounds both the count and the bytes.
func (b *queuedBlock) computeCost() int64 {
	return int64(min(max(len(b.encoded), queuedBytesMax/queuedBlocksMax), queuedBytesMax))
}

// blockQueue holds the blocks between one receiver and one consumer. Reading ahead overlaps the
// download with replay and shows the ledger's head while the consumer lags.
type blockQueue struct {
	// startHeight is the consumer's final height when the queue was created.
	startHeight uint64
	// receivedHeight and releasedHeight are the highest heights pushed and released.
	receivedHeight, releasedHeight atomic.Uint64

	blocks   chan queuedBlock
	capacity *semaphore.Weighted
	// unreleasedCount includes the block that the consumer is handling.
	unreleasedCount atomic.Int32
}

func newBlockQueue(finalHeight uint64) *blockQueue {
	q := &blockQueue{
		startHeight: finalHeight,
		blocks:      make(chan queuedBlock, queuedBlocksMax),
		capacity:    semaphore.NewWeighted(queuedBytesMax),
	}
	q.receivedHeight.Store(finalHeight)
	q.releasedHeight.Store(finalHeight)
	return q
}

// getResumeHeight returns the first height that a fork may have replaced while no stream was open.
func (q *blockQueue) getResumeHeight() uint64 {
	return max(q.startHeight, ledger.ComputeFinalHeight(q.receivedHeight.Load())) + 1
}

func (q *blockQueue) isIdle() bool { return q.unreleasedCount.Load() == 0 }

func (q *blockQueue) pushBlock(ctx context.Context, block queuedBlock) error {
	if err := q.capacity.Acquire(ctx, block.computeCost()); err != nil {
		return err
	}
	q.unreleasedCount.Add(1)
	q.receivedHeight.Store(max(block.height, q.receivedHeight.Load()))
	q.blocks <- block
	return nil
}

func (q *blockQueue) takeBlock(ctx context.Context) (block queuedBlock, found bool) {
	select {
	case <-ctx.Done():
	case block = <-q.blocks:
	}
	return block, ctx.Err() == nil
}

func (q *blockQueue) releaseBlock(block queuedBlock) {
	q.unreleasedCount.Add(-1)
	q.releasedHeight.Store(max(block.height, q.releasedHeight.Load()))
	q.capacity.Release(block.computeCost())
}

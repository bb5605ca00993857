package ledgerclient

import (
	"context"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/ledger"
)

// relayedIndex is the endpointIndex of a block that came from a peer.
const relayedIndex = -1

type queuedBlock struct {
	*replay.VerifiedBlock
	endpointIndex int
}

// blockQueue holds the blocks between their receipt and the consumer. Reading ahead overlaps the
// download and the verification with replay, and shows the ledger's head while the consumer lags.
type blockQueue struct {
	// startHeight is the consumer's final height when the queue was created.
	startHeight uint64
	// receivedHeight and releasedHeight are the highest heights that a stream pushed and that were released.
	// Relayed blocks do not raise receivedHeight, so they cannot hide a stalled stream.
	receivedHeight, releasedHeight atomic.Uint64

	blocks *pipeline.Queue[queuedBlock]
	// unreleasedCount includes the block that the consumer is handling.
	unreleasedCount atomic.Int32
}

func newBlockQueue(finalHeight uint64) *blockQueue {
	q := &blockQueue{startHeight: finalHeight, blocks: pipeline.NewQueue[queuedBlock]()}
	q.receivedHeight.Store(finalHeight)
	q.releasedHeight.Store(finalHeight)
	return q
}

// getResumeHeight returns the first height that a fork may have replaced while no stream was open.
func (q *blockQueue) getResumeHeight() uint64 {
	return max(q.startHeight, ledger.ComputeFinalHeight(q.getHeight())) + 1
}

func (q *blockQueue) getHeight() uint64 { return max(q.receivedHeight.Load(), q.releasedHeight.Load()) }

func (q *blockQueue) isIdle() bool { return q.unreleasedCount.Load() == 0 }

func (q *blockQueue) pushBlock(ctx context.Context, block queuedBlock) error {
	if err := q.blocks.Push(ctx, block); err != nil {
		return err
	}
	q.unreleasedCount.Add(1)
	if block.endpointIndex != relayedIndex {
		q.receivedHeight.Store(max(block.Source().Height, q.receivedHeight.Load()))
	}
	return nil
}

func (q *blockQueue) releaseBlock(block queuedBlock) {
	q.unreleasedCount.Add(-1)
	q.releasedHeight.Store(max(block.Source().Height, q.releasedHeight.Load()))
}

package history

import (
	"context"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// backlogBlocksMin is the number of blocks that may wait for the indexer or for the disk however
// large they are. A fork delivers up to three at once.
const backlogBlocksMin = 4

// blockQueue is a first-in, first-out queue that drops its oldest blocks rather than block the producer.
type blockQueue struct {
	pushed    wait.Signal
	weightMax int

	mutex  sync.Mutex
	blocks []*event.Block
	weight int
}

func (q *blockQueue) push(block *event.Block) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.blocks = append(q.blocks, block)
	q.weight += block.ComputeWeight()
	for q.weight > q.weightMax && len(q.blocks) > backlogBlocksMin {
		q.removeOldest()
	}
	q.pushed.Send()
}

// pop returns nil if the queue is empty.
func (q *blockQueue) pop() *event.Block {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.blocks) == 0 {
		return nil
	}
	return q.removeOldest()
}

// waitForBlock returns when the queue is not empty, timeout has passed or ctx ends.
func (q *blockQueue) waitForBlock(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && q.isEmpty() {
		q.pushed.Receive(ctx)
	}
}

func (q *blockQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.blocks) == 0
}

func (q *blockQueue) removeOldest() *event.Block {
	oldest := q.blocks[0]
	q.blocks[0], q.blocks = nil, q.blocks[1:]
	q.weight -= oldest.ComputeWeight()
	return oldest
}

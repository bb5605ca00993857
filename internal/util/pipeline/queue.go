package pipeline

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// QueuedItemsMax bounds the items in a Queue, including the one that is being handled.
	QueuedItemsMax = 256
	queuedBytesMax = 16 << 20
	// refillDelay pauses a producer that found the queue full. Otherwise the consumer would wake it for
	// every small block, and it would take the second core just when a large block starts to need it.
	refillDelay = 2 * time.Millisecond
)

// Item is an element of a Queue.
type Item interface {
	// EstimateBytes returns the memory that the item retains. The result must not change.
	EstimateBytes() int
}

// computeCost returns item's share of queuedBytesMax, which bounds both the count and the bytes.
// An item above queuedBytesMax has the queue to itself.
func computeCost[T Item](item T) int64 {
	return int64(min(max(item.EstimateBytes(), queuedBytesMax/QueuedItemsMax), queuedBytesMax))
}

// Queue is a bounded first-in, first-out queue between one producer and one consumer.
type Queue[T Item] struct {
	items    chan T
	capacity *semaphore.Weighted
}

// NewQueue returns an empty Queue.
func NewQueue[T Item]() *Queue[T] {
	return &Queue[T]{items: make(chan T, QueuedItemsMax), capacity: semaphore.NewWeighted(queuedBytesMax)}
}

// Push waits for capacity and appends item. Its only error is that of ctx.
func (q *Queue[T]) Push(ctx context.Context, item T) error {
	if ctx.Err() == nil && q.capacity.TryAcquire(computeCost(item)) {
		q.items <- item
		return nil
	}
	if err := q.capacity.Acquire(ctx, computeCost(item)); err != nil {
		return err
	}
	q.items <- item
	time.Sleep(refillDelay)
	return nil
}

// Consume calls handle with each item, and returns the error of handle or of ctx. An item counts
// toward the bound until handle returns.
func (q *Queue[T]) Consume(ctx context.Context, handle func(T) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case item, isOpen := <-q.items:
			if !isOpen || ctx.Err() != nil {
				return ctx.Err()
			}
			if err := handle(item); err != nil {
				return err
			}
			q.capacity.Release(computeCost(item))
		}
	}
}

package pipeline

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
)

type sizedItem struct{ index, sizeBytes int }

func (i sizedItem) EstimateBytes() int { return i.sizeBytes }

func TestRunHandlesEveryItemInOrderBeforeTheErrorOfProduce(t *testing.T) {
	const itemCount = 3 * QueuedItemsMax
	for _, expectedErr := range []error{nil, io.ErrUnexpectedEOF} {
		handledCount := 0
		err := Run(t.Context(), func(ctx context.Context, queue *Queue[sizedItem]) error {
			for index := range itemCount {
				if err := queue.Push(ctx, sizedItem{index: index}); err != nil {
					return err
				}
			}
			return expectedErr
		}, func(item sizedItem) error {
			if item.index != handledCount {
				t.Errorf("handled item %d, expected %d", item.index, handledCount)
			}
			handledCount++
			return nil
		})
		if !errors.Is(err, expectedErr) || handledCount != itemCount {
			t.Errorf("Run returned %v after %d items, expected %v after %d", err, handledCount, expectedErr, itemCount)
		}
	}
}

func TestProducerWaitsAtTheBoundUntilAnErrorOfHandleCancelsIt(t *testing.T) {
	for sizeBytes, expectedCount := range map[int]int{1: QueuedItemsMax, queuedBytesMax / 4: 4, 2 * queuedBytesMax: 1} {
		synctest.Test(t, func(t *testing.T) {
			pushedCount := 0
			err := Run(t.Context(), func(ctx context.Context, queue *Queue[sizedItem]) error {
				for queue.Push(ctx, sizedItem{sizeBytes: sizeBytes}) == nil {
					pushedCount++
				}
				return ctx.Err()
			}, func(sizedItem) error {
				synctest.Wait()
				return io.ErrShortWrite
			})
			if !errors.Is(err, io.ErrShortWrite) || pushedCount != expectedCount {
				t.Errorf("Run returned %v with %d items of %d bytes queued, expected the error of handle and %d",
					err, pushedCount, sizeBytes, expectedCount)
			}
		})
	}
}

func TestConsumeHandlesNoQueuedItemAfterCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	queue := NewQueue[sizedItem]()
	for range QueuedItemsMax {
		if err := queue.Push(ctx, sizedItem{}); err != nil {
			t.Error(err)
		}
	}
	cancel()
	for range QueuedItemsMax {
		if err := queue.Consume(ctx, func(sizedItem) error { return io.EOF }); !errors.Is(err, context.Canceled) {
			t.Fatalf("Consume returned %v, expected %v", err, context.Canceled)
		}
	}
}

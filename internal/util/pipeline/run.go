package pipeline

import (
	"cmp"
	"context"
	"sync"
)

// Run calls produce on another goroutine and handle with each item that it pushes, and waits for both.
// The result is that of a sequential loop: an error of produce takes effect after the earlier items,
// and an error of handle cancels produce and takes precedence.
func Run[T Item](ctx context.Context, produce func(context.Context, *Queue[T]) error, handle func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	queue := NewQueue[T]()
	var producer sync.WaitGroup
	var produceErr error
	producer.Go(func() {
		defer close(queue.items)
		produceErr = produce(ctx, queue)
	})
	err := queue.Consume(ctx, handle)
	cancel()
	producer.Wait()
	return cmp.Or(err, produceErr)
}

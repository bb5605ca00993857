package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// requestEach calls request for each item, concurrentRequestsMax at a time, until one fails.
func requestEach[T any](ctx context.Context, items []T, request func(context.Context, T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequestsMax)
	for _, item := range items {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			requestCtx, cancel := context.WithTimeout(groupCtx, ledgerRequestTimeout)
			defer cancel()
			return request(requestCtx, item)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// sleep returns nil after duration, or the cause of ctx's end.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

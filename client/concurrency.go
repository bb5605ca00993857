package client

import (
	"cmp"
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
	err := group.Wait()
	return cmp.Or(getContextError(ctx), err)
}

// sleep returns nil after duration, or the result of getContextError.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return getContextError(ctx)
	}
}

// contextError wraps the Err of a context, and has only the text of its cause. The cause may be the error of another
// call, as in an errgroup, so its type says nothing about this one.
type contextError struct {
	err     error
	message string
}

func (e *contextError) Error() string { return e.message }

func (e *contextError) Unwrap() error { return e.err }

// getContextError returns a *contextError, or nil if ctx has not ended.
func getContextError(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return &contextError{ctx.Err(), context.Cause(ctx).Error()}
}

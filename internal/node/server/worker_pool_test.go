package server

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestWaitingClientsTakeTurnsOnAWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, served := newWorkerPool(1), ""
		pool.acquireWorker(t.Context(), "a")
		abandoned, cancel := context.WithCancel(t.Context())
		for _, clientKey := range []string{"a", "a", "a", "x", "b", "c", "b"} {
			ctx := t.Context()
			if clientKey == "x" {
				ctx = abandoned
			}
			go func() {
				if pool.acquireWorker(ctx, clientKey) {
					served += clientKey
					pool.releaseWorker()
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		pool.releaseWorker()
		synctest.Wait()
		require.Equal(t, []any{"abcaba", 1, 0}, []any{served, pool.idleCount, len(pool.queues)})
	})
}

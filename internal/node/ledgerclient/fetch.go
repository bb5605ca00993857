package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/ledger/shard"
)

// fetchShards keeps one call running for each of the engine's requests for missing shards.
func (f *Follower) fetchShards(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	running := map[*shard.Request]context.CancelFunc{}
	for f.fetchSignal.Receive(ctx) {
		f.mutex.Lock()
		requests := f.fetches
		f.mutex.Unlock()
		for request, cancel := range running {
			if !slices.Contains(requests, request) {
				cancel()
				delete(running, request)
			}
		}
		for _, request := range requests {
			if running[request] == nil {
				callCtx, cancel := context.WithCancel(ctx)
				running[request] = cancel
				calls.Go(func() { f.runFetch(callCtx, request) })
			}
		}
	}
}

// runFetch uses the active endpoint, or a later one for each failure in a row.
func (f *Follower) runFetch(ctx context.Context, request *shard.Request) {
	index := int(f.client.activeIndex.Load()+f.fetchFailures.Load()) % len(f.client.endpoints)
	err := f.fetchFromEndpoint(ctx, index, request)
	f.runStep(func() {
		if hasFailed := f.engine.FinishFetch(request); !hasFailed {
			f.fetchFailures.Store(0)
			return
		}
		f.fetchFailures.Add(1)
		f.config.Logger.Debug("fetching shards failed", "ledger", f.client.hosts[index], "height", request.Block.Height, "error", err)
	})
}

// fetchFromEndpoint allows callTimeout for each requested shard, so a slow link is never interrupted.
func (f *Follower) fetchFromEndpoint(ctx context.Context, index int, request *shard.Request) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(callTimeout, cancel)
	defer idleTimer.Stop()
	updateCount := 0
	return f.client.endpoints[index].FetchShards(ctx, *request, f.config.Keys, func(update shard.Update) (err error) {
		if updateCount++; updateCount > len(request.Indexes) {
			return fmt.Errorf("response has more than the %d requested shards", len(request.Indexes))
		}
		idleTimer.Reset(callTimeout)
		f.runStep(func() { err = f.engine.HandleFetchedUpdate(update) })
		return err
	})
}

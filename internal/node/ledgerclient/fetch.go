package ledgerclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// slowFetchThreshold keeps one large block of a short interval from moving the stream to a distant replica.
const slowFetchThreshold = time.Second

// runFetches keeps one call running for each of the engine's fetches.
func (f *Follower) runFetches(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	running := map[*delivery.Fetch]context.CancelFunc{}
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
				run := f.fetchShards
				if request.Kind == delivery.FetchBlock {
					run = f.fetchBlock
				}
				calls.Go(func() { run(callCtx, request) })
			}
		}
	}
}

// fetchShards uses the active endpoint, or the next one after each fetch that failed or was slow. If that one does
// better, the stream leaves the active endpoint too, since its manifests alone would pass for progress.
func (f *Follower) fetchShards(ctx context.Context, request *delivery.Fetch) {
	endpointCount, offset, startTime := int32(len(f.client.endpoints)), f.fetchOffset.Load(), time.Now()
	index := (f.client.activeIndex.Load() + offset) % endpointCount
	err := f.fetchFromEndpoint(ctx, int(index), request)
	f.runStep(func() {
		hasFailed := f.engine.FinishFetch(request) && ctx.Err() == nil // The engine cancels the fetch of an orphan.
		if hasFailed || time.Since(startTime) > max(f.delay.limit, slowFetchThreshold) {
			f.fetchOffset.CompareAndSwap(offset, (offset+1)%endpointCount)
			f.config.Logger.Debug("fetching shards failed or was slow", "ledger", f.client.hosts[index], "height", request.Block.Height, "error", err)
		} else if offset != 0 && index != f.client.activeIndex.Load() {
			f.endStream(fmt.Errorf("its shards were missing or slow, and %s has served them in time", f.client.hosts[index]))
		}
	})
}

// fetchBlock starts at a random endpoint, so that the engine's retry gets past one that sends a wrong block.
func (f *Follower) fetchBlock(ctx context.Context, request *delivery.Fetch) {
	getBlock := func(ctx context.Context, endpoint ledgerapi.Client) ([]byte, error) {
		return endpoint.GetBlock(ctx, request.Block.Height)
	}
	encoded, err := callInTurn(ctx, f.client, rand.IntN(len(f.client.endpoints)), noHedging, getBlock)
	if err != nil {
		f.config.Logger.Debug("fetching a block for a peer failed", "height", request.Block.Height, "error", err)
	}
	f.runStep(func() { f.engine.FinishBlockFetch(request, encoded) })
}

// fetchFromEndpoint leaves the remaining shards to the next endpoint after callTimeout. The only endpoint
// gets callTimeout for each shard.
func (f *Follower) fetchFromEndpoint(ctx context.Context, index int, request *delivery.Fetch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(callTimeout, cancel)
	defer timer.Stop()
	updateCount := 0
	return f.client.endpoints[index].FetchShards(ctx, request.Request, f.config.Keys, func(update shard.Update) (err error) {
		if updateCount++; updateCount > max(1, len(request.Indexes)) {
			return fmt.Errorf("response has more than the %d requested shards", len(request.Indexes))
		}
		if len(f.client.endpoints) == 1 {
			timer.Reset(callTimeout)
		}
		f.runStep(func() { err = f.engine.HandleFetchedUpdate(update) })
		return err
	})
}

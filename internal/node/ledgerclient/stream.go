package ledgerclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// receiveStreams feeds the engine from one stream after another.
func (f *Follower) receiveStreams(ctx context.Context) {
	select {
	case <-f.headKnown:
	case <-ctx.Done():
		return
	}
	consecutiveFailures := 0
	for streamCount := 1; ; streamCount++ {
		index, startHeight := int(f.client.activeIndex.Load()), f.GetHeights().Stream
		hadConnected, err := f.receiveStream(ctx, index)
		if ctx.Err() != nil {
			return
		}
		// The replica is healthy, and the next one may be the leader that it has lost.
		if hadConnected && errors.Is(err, ledgerhttp.ErrLeaderChanged) && f.GetHeights().Stream > startHeight {
			continue
		}
		if hadConnected {
			consecutiveFailures = 0
		}
		consecutiveFailures++
		if consecutiveFailures <= len(f.client.endpoints) {
			f.config.Logger.Warn("block stream ended; reconnecting", "ledger", f.client.hosts[index], "error", err)
		}
		f.abandonEndpoint(index)
		// A working stream that ends is replaced at once, unless there is no other endpoint.
		if !hadConnected || streamCount%len(f.client.endpoints) == 0 {
			wait.Sleep(ctx, reconnectDelay)
		}
	}
}

func (f *Follower) receiveStream(ctx context.Context, index int) (hadConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ledgerhttp.WithFrameProgress(ctx, &f.frameProgress))
	f.mutex.Lock()
	f.endStream = cancel
	// A block that only peers delivered is streamed again, because the stream's height shows that the endpoint works.
	var known ledger.BlockRef
	if f.consumed.Height <= f.engine.GetHeights().Stream {
		known = f.consumed
	}
	f.mutex.Unlock()
	markConnected := sync.OnceFunc(func() {
		hadConnected = true
		f.config.Logger.Info("following the ledger", "ledger", f.client.describeEndpoint(index), "height", f.GetHeights().Stream)
		f.config.HandleConnect()
	})
	ctx = ledgerhttp.WithKnownBlock(ctx, known, markConnected)
	handleUpdate := func(update shard.Update) error {
		err := f.offerUpdate(ctx, update)
		if err == nil {
			markConnected()
		}
		return err
	}
	// A fork may have replaced any block that is not final while no stream was open.
	endpoint, fromHeight := f.client.endpoints[index], f.GetHeights().Final+1
	if len(f.config.Keys) > 0 {
		cancel(endpoint.FollowShards(ctx, fromHeight, f.config.Keys, handleUpdate))
	} else {
		cancel(endpoint.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
			return handleUpdate(shard.Update{Block: update.Encoded})
		}))
	}
	return hadConnected, context.Cause(ctx)
}

// offerUpdate waits until the engine accepts update's height.
func (f *Follower) offerUpdate(ctx context.Context, update shard.Update) (err error) {
	for {
		f.runStep(func() { err = f.engine.HandleStreamUpdate(update) })
		switch {
		case err == nil:
			// After an outage the stream starts with old blocks, so only a probe shows the ledger's height.
			if isOutdated := f.recordUpdateAge(update); !isOutdated && !f.IsLedgerUnreachable() {
				f.recordAnswer()
			}
			return nil
		case !errors.Is(err, delivery.ErrHeightNotOpen):
			return err
		case !f.heightSignal.Receive(ctx):
			return ctx.Err()
		}
	}
}

// recordUpdateAge reports whether update's block is older than silentProbesMax probe intervals, as those of a lagging mirror are.
// The node's clock understates that age while the ledger's is ahead of it, so the lag behind earlier blocks counts too.
func (f *Follower) recordUpdateAge(update shard.Update) (isOutdated bool) {
	header, err := delivery.DecodeUpdateHeader(update)
	if err != nil {
		return false
	}
	ageMax, lagMs := silentProbesMax*f.config.ProbeInterval, f.streamLag.recordBlock(header.TimestampMs, time.Since(f.startTime))
	return lagMs > ageMax.Milliseconds() || time.Since(time.UnixMilli(int64(header.TimestampMs))) > ageMax
}

// abandonEndpoint activates the endpoint after index, unless another is active already. The order is
// fixed, so no claim of a lying endpoint can keep an honest one from its turn.
func (f *Follower) abandonEndpoint(index int) {
	f.replaceEndpoint(index, (index+1)%len(f.client.endpoints), nil)
}

// replaceEndpoint ends the stream with cause, and moves it and the unanswered calls to newIndex, unless oldIndex has been left already.
func (f *Follower) replaceEndpoint(oldIndex, newIndex int, cause error) {
	f.mutex.Lock() // considerFailback must not see the switch without its failure.
	defer f.mutex.Unlock()
	if f.client.activeIndex.CompareAndSwap(int32(oldIndex), int32(newIndex)) {
		f.endStream(cause)
		f.client.announceSwitch()
		f.client.StreamFailures.Add(1)
		f.fetchOffset.Store(0)
		f.failbacks[oldIndex].RecordFailure(time.Now())
	}
}

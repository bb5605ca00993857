package failover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// A stream has stalled when a known height does not arrive within a number of probe intervals. The
	// number doubles with each stall in a row, so a large block still gets through a slow link.
	stallProbesMin = 2
	stallProbesMax = 64
	// failbackDelay is how long a preferred endpoint stays out of use after a failure.
	failbackDelay = 10 * time.Minute
)

var errFailback = errors.New("a preferred endpoint is available again")

func (f *Follower) probeInitialHead(ctx context.Context) error {
	heights, err := CallAll(ctx, f.client, f.config.ProbeInterval, f.queryHeadHeight)
	if err == nil {
		f.raiseHeadHeight(slices.Max(heights))
		f.config.HandleHead(f.getHeadHeight())
	}
	return err
}

// queryHeadHeight returns endpoint's height. A height above every known one needs a signed header.
func (f *Follower) queryHeadHeight(ctx context.Context, endpoint *ledgerhttp.Client) (uint64, error) {
	info, err := endpoint.GetInfo(ctx)
	if err != nil || info.Head.Height <= f.getHeadHeight() {
		return info.Head.Height, err
	}
	encoded, err := endpoint.GetBlock(ctx, info.Head.Height)
	if err != nil {
		return 0, err
	}
	header, err := ledger.VerifyHeader(encoded, f.config.ChainID, f.config.ProducerKey)
	return header.Height, err
}

func (f *Follower) probeEndpoint(ctx context.Context, index int) {
	for wait.Sleep(ctx, f.config.ProbeInterval) {
		height, err := callEndpoint(ctx, f.client, index, f.queryHeadHeight)
		if err != nil {
			continue
		}
		if f.raiseHeadHeight(height) {
			f.config.HandleHead(height)
		}
		f.mutex.Lock()
		if int32(index) < f.client.activeIndex.Load() && height == f.headHeight && time.Since(f.lastSwitch) > failbackDelay {
			f.client.activeIndex.Store(int32(index))
			f.endStream(errFailback)
		}
		f.mutex.Unlock()
	}
}

// detectStalls ends a stream that is open but does not deliver a block that is known to exist. While
// the consumer has work left, the stream is not the bottleneck and is not judged.
func (f *Follower) detectStalls(ctx context.Context) {
	var expectedHeight uint64
	for missedProbes, missedProbesMax := 0, stallProbesMin; wait.Sleep(ctx, f.config.ProbeInterval); {
		f.mutex.Lock()
		receivedHeight := f.queue.receivedHeight.Load()
		isConsumerBehind := receivedHeight > f.queue.releasedHeight.Load()
		if missedProbes++; receivedHeight >= expectedHeight || isConsumerBehind {
			expectedHeight, missedProbes, missedProbesMax = f.headHeight, 0, stallProbesMin
		} else if missedProbes >= missedProbesMax {
			f.endStream(fmt.Errorf("stream stalled at height %d, the ledger has %d", receivedHeight, f.headHeight))
			missedProbes, missedProbesMax = 0, min(2*missedProbesMax, stallProbesMax)
		}
		f.mutex.Unlock()
	}
}

package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// A stream has stalled when it delivers nothing for a timeout although a later block exists.
	// The timeout doubles with each stall in a row, so a large block still gets through a slow link.
	stallTimeoutInitial = 500 * time.Millisecond
	stallTimeoutMax     = time.Minute
	// streamBytesPerMsMin is a subscriber's share of an endpoint's busy link. Leaving a stream that is merely
	// slow would download three blocks again, and so congest the next endpoint too.
	streamBytesPerMsMin = 200
	// replicationLagMax is how much later than a busy leader a distant replica may publish a block. Leaving
	// it sooner would double the subscribers of the next endpoint for failbackDelay.
	replicationLagMax = 1500 * time.Millisecond
	// A frame is arriving while it grows by frameProgressBytesMin in each stallTimeoutInitial, for at most
	// frameProgressChecksMax such periods: its sender may have padded it.
	frameProgressBytesMin  = 25 << 10
	frameProgressChecksMax = 10
	// failbackDelay is how long a preferred endpoint stays out of use after a failure.
	failbackDelay = 10 * time.Minute
)

var errFailback = errors.New("a preferred endpoint is available again")

func (f *Follower) probeInitialHead(ctx context.Context) error {
	err := callAll(ctx, f.client, f.config.ProbeInterval, f.queryHeadHeight, func(height uint64) bool {
		f.raiseHeadHeight(height)
		return false
	})
	if err == nil {
		f.config.HandleHead(f.getHeadHeight())
	}
	return err
}

// queryHeadHeight returns endpoint's height. A height above every known one needs a signed header.
func (f *Follower) queryHeadHeight(ctx context.Context, endpoint ledgerapi.Client) (uint64, error) {
	info, err := endpoint.GetInfo(ctx)
	if err != nil || info.Head.Height <= f.getHeadHeight() {
		return info.Head.Height, err
	}
	encoded := info.SignedHead
	if len(encoded) == 0 {
		encoded, err = endpoint.GetBlock(ctx, info.Head.Height)
	}
	if err != nil {
		return 0, err
	}
	header, err := f.config.Verifier.VerifyHeader(encoded)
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
		if height > f.getQueue().receivedHeight.Load() {
			f.stallSignal.Send()
		}
		f.considerFailback(index, height)
	}
}

func (f *Follower) considerFailback(index int, height uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if int32(index) < f.client.activeIndex.Load() && height == f.headHeight && time.Since(f.lastSwitch) > failbackDelay {
		f.client.activeIndex.Store(int32(index))
		f.endStream(errFailback)
	}
}

// detectStalls ends a stream that is open but does not deliver a block that a probe has seen. While the
// consumer has work left, the stream is not the bottleneck and is left open.
func (f *Follower) detectStalls(ctx context.Context) {
	var stalledHeight uint64
	for timeout := stallTimeoutInitial; f.stallSignal.Receive(ctx); {
		queue, headHeight := f.getQueue(), f.getHeadHeight()
		receivedHeight := queue.receivedHeight.Load()
		if receivedHeight >= headHeight || receivedHeight > queue.releasedHeight.Load() {
			continue
		}
		if receivedHeight != stalledHeight {
			timeout = stallTimeoutInitial
		}
		f.waitForReplication(ctx, headHeight, timeout)
		if queue.receivedHeight.Load() == receivedHeight {
			f.waitForTransfer(ctx, headHeight)
		}
		if queue.receivedHeight.Load() == receivedHeight {
			f.waitForFrame(ctx)
		}
		f.mutex.Lock()
		if f.queue == queue && queue.receivedHeight.Load() == receivedHeight {
			f.endStream(fmt.Errorf("stream stalled at height %d, the ledger has %d", receivedHeight, headHeight))
			stalledHeight = receivedHeight
			timeout = backoff.ComputeNext(timeout, stallTimeoutInitial, stallTimeoutMax)
		}
		f.mutex.Unlock()
	}
}

// waitForReplication waits for timeout, and for replicationLagMax more if the active endpoint answers
// and lacks only the block at headHeight.
func (f *Follower) waitForReplication(ctx context.Context, headHeight uint64, timeout time.Duration) {
	probeCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	height, err := callEndpoint(probeCtx, f.client, int(f.client.activeIndex.Load()), f.queryHeadHeight)
	<-probeCtx.Done()
	if err == nil && height+1 == headHeight && f.getQueue().receivedHeight.Load() == height {
		wait.Sleep(ctx, replicationLagMax)
	}
}

// waitForTransfer allows the time of a block as large as the last one, if the active endpoint has headHeight.
func (f *Follower) waitForTransfer(ctx context.Context, headHeight uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(f.lastBlockBytes.Load()/streamBytesPerMsMin)*time.Millisecond)
	defer cancel()
	probeCtx, cancelProbe := context.WithTimeout(ctx, f.config.ProbeInterval)
	defer cancelProbe()
	height, err := callEndpoint(probeCtx, f.client, int(f.client.activeIndex.Load()), f.queryHeadHeight)
	if err == nil && height >= headHeight {
		<-ctx.Done()
	}
}

// waitForFrame waits while a frame is arriving, since it may be far larger than the last block.
func (f *Follower) waitForFrame(ctx context.Context) {
	expectedBytesMin := int64(1)
	for range frameProgressChecksMax {
		receivedBytes := f.frameProgress.GetReceivedBytes()
		if receivedBytes < expectedBytesMin || !wait.Sleep(ctx, stallTimeoutInitial) {
			return
		}
		expectedBytesMin = receivedBytes + frameProgressBytesMin
	}
}

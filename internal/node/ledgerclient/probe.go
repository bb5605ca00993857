package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// stallChecksMax is the number of half probe intervals for which a stream may deliver nothing although a later
	// block exists. It exceeds the time by which a distant replica follows a busy leader.
	stallChecksMax = 4
	// A whole block is arriving while its frame grows by frameProgressBytesMin between two checks. Its sender may
	// have padded it, so it has a limit too, which doubles with each stall in a row until any block gets through.
	frameProgressBytesMin = 4 << 10
	frameChecksInitial    = 32
	frameDoublingsMax     = 8
	silentProbesMax       = 5
	// failbackDelay is how long a preferred endpoint stays out of use after a failure.
	failbackDelay = 10 * time.Minute
)

var errFailback = errors.New("a preferred endpoint is available again")

// MonitorEndpoints starts the use of the endpoints, and probes them until ctx ends.
func (f *Follower) MonitorEndpoints(ctx context.Context) {
	ctx = ledgerhttp.WithSigningKeys(ctx, f.config.Keys)
	for f.probeInitialHead(ctx) != nil {
		if !wait.Sleep(ctx, reconnectDelay) {
			return
		}
	}
	close(f.headKnown)
	var probes sync.WaitGroup
	defer probes.Wait()
	for index := range f.client.endpoints {
		probes.Go(func() { f.probeEndpoint(ctx, index) })
	}
	f.detectStalls(ctx)
}

func (f *Follower) probeInitialHead(ctx context.Context) error {
	err := callAll(ctx, f.client, f.config.ProbeInterval, f.queryHeadHeight, func(height uint64) bool {
		f.raiseHeadHeight(height)
		return false
	})
	if err == nil {
		f.config.HandleHead(f.GetHeights().Signed)
	}
	return err
}

// queryHeadHeight returns endpoint's height. A height above every known one needs a signed header.
func (f *Follower) queryHeadHeight(ctx context.Context, endpoint ledgerapi.Client) (uint64, error) {
	info, err := endpoint.GetInfo(ctx)
	if err != nil || info.Head.Height <= f.GetHeights().Signed {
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
	var reportedHeight uint64
	for wait.Sleep(ctx, f.config.ProbeInterval) {
		height, err := callEndpoint(ctx, f.client, index, f.queryHeadHeight)
		if err != nil {
			continue
		}
		f.raiseHeadHeight(height)
		if height > max(reportedHeight, f.GetHeights().Received) {
			reportedHeight = height
			f.config.HandleHead(height)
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

// detectStalls ends a stream that is open but does not deliver a block that the producer has signed. While the
// engine accepts no further height, the stream is not the bottleneck and is left open.
func (f *Follower) detectStalls(ctx context.Context) {
	var detector stallDetector
	for wait.Sleep(ctx, f.config.ProbeInterval/2) {
		if heights := f.GetHeights(); detector.checkStream(heights, f.frameProgress.GetReceivedBytes()) {
			f.mutex.Lock()
			f.endStream(fmt.Errorf("stream stalled at height %d, the ledger has %d", heights.Stream, heights.Signed))
			f.mutex.Unlock()
		}
	}
}

// stallDetector counts the checks since a stream last advanced.
type stallDetector struct {
	streamHeight uint64
	frameBytes   int64
	// idleCount counts the latest checks in a row at which no frame was arriving, and totalCount all checks.
	idleCount, totalCount int
	// stallCount is the number of stalls at streamHeight.
	stallCount int
}

func (d *stallDetector) checkStream(heights delivery.Heights, frameBytes int64) (hasStalled bool) {
	if heights.Stream != d.streamHeight || heights.Stream >= min(heights.Signed, heights.Accepted) {
		*d = stallDetector{streamHeight: heights.Stream}
		return false
	}
	d.idleCount++
	d.totalCount++
	if frameBytes >= d.frameBytes+frameProgressBytesMin {
		d.idleCount = 0
	}
	d.frameBytes = frameBytes
	if d.idleCount < stallChecksMax && d.totalCount < frameChecksInitial<<d.stallCount {
		return false
	}
	*d = stallDetector{streamHeight: d.streamHeight, stallCount: min(d.stallCount+1, frameDoublingsMax)}
	return true
}

// IsLedgerUnreachable reports whether no endpoint has answered for silentProbesMax probe intervals.
func (f *Follower) IsLedgerUnreachable() bool {
	answerTime := f.lastAnswerTime.Load()
	return answerTime == nil || time.Since(*answerTime) > silentProbesMax*f.config.ProbeInterval
}

func (f *Follower) raiseHeadHeight(height uint64) {
	f.lastAnswerTime.Store(new(time.Now()))
	f.runStep(func() { f.headHeight = max(height, f.headHeight) })
}

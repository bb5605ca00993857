package ledgerclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const silentProbesMax = 5

var errFailback = errors.New("a preferred endpoint is available again")

// MonitorEndpoints starts the use of the endpoints, and probes them until ctx ends.
func (f *Follower) MonitorEndpoints(ctx context.Context) {
	ctx = WithIdentityCheck(ledgerhttp.WithSigningKeys(ctx, f.config.Keys))
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { f.probeInitialHead(ctx) })
	select {
	case <-f.headKnown:
	case <-ctx.Done():
		return
	}
	for index := range f.client.endpoints {
		probes.Go(func() { f.probeEndpoint(ctx, index) })
	}
	probes.Go(func() { f.detectSilence(ctx) })
	f.detectStalls(ctx)
}

func callUnlessNil(handle func()) {
	if handle != nil {
		handle()
	}
}

// probeInitialHead starts the delivery at the first answer. Any endpoint may be behind, so the height counts as the
// ledger's only once all have answered or failed.
func (f *Follower) probeInitialHead(ctx context.Context) {
	reportFailure := sync.OnceFunc(func() { callUnlessNil(f.config.HandleInitialFailure) })
	startDelivery := sync.OnceFunc(func() {
		callUnlessNil(f.config.HandleFirstAnswer)
		close(f.headKnown)
	})
	addHeight := func(uint64) (isComplete bool) {
		startDelivery()
		f.config.HandleHead(f.GetHeights().Signed)
		f.recordAnswer()
		return false
	}
	for callAll(ctx, f.client, callTimeout, f.queryHeadHeight, addHeight) != nil {
		reportFailure()
		if !wait.Sleep(ctx, reconnectDelay) {
			return
		}
	}
	callUnlessNil(f.config.HandleInitialProbe)
}

// queryHeadHeight passes endpoint's signed head to the engine, and returns its height. Only block 0 needs no signature.
func (f *Follower) queryHeadHeight(ctx context.Context, endpoint ledgerapi.Client) (uint64, error) {
	info, err := endpoint.GetInfo(ctx)
	if err != nil {
		return 0, err
	}
	return f.verifyHead(&info)
}

func (f *Follower) verifyHead(info *ledger.Info) (_ uint64, err error) {
	if f.config.CheckIdentity != nil {
		err = f.config.CheckIdentity(info)
	}
	if err != nil || info.Head.Height == 0 {
		return 0, err
	}
	var header ledger.Header
	f.runStep(func() { header, err = f.engine.HandleLedgerHead(info.SignedHead) })
	return header.Height, err
}

func (f *Follower) probeEndpoint(ctx context.Context, index int) {
	var reportedEpoch, reportedHeight uint64
	warning := rate.Sometimes{Interval: time.Hour}
	for wait.Sleep(ctx, f.config.ProbeInterval) {
		isLeader, roundTrip := false, callTimeout
		height, err := callEndpoint(ctx, f.client, index, func(ctx context.Context, endpoint ledgerapi.Client) (uint64, error) {
			startTime := time.Now()
			info, err := endpoint.GetInfo(ctx)
			if err != nil {
				return 0, err
			}
			isLeader, roundTrip = info.IsLeader, time.Since(startTime)
			return f.verifyHead(&info)
		})
		f.recordProbe(index, isLeader && err == nil, roundTrip)
		if errors.Is(err, ErrWrongLedger) {
			warning.Do(func() {
				f.config.Logger.Error("ignoring an entry of ledger.urls", "ledger", f.client.hosts[index], "error", err)
			})
		}
		if err != nil {
			continue
		}
		if heights := f.GetHeights(); heights.Epoch > reportedEpoch || height > max(reportedHeight, heights.Received) || f.IsLedgerUnreachable() {
			reportedEpoch, reportedHeight = heights.Epoch, height
			f.config.HandleHead(height)
		}
		f.recordAnswer()
		if heights := f.GetHeights(); height == heights.Stream && heights.Stream >= heights.Signed {
			f.streamLag.confirmLastBlock(silentProbesMax * f.config.ProbeInterval)
		}
		f.considerFailback(index, height)
	}
}

func (f *Follower) considerFailback(index int, height uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if int32(index) < f.client.activeIndex.Load() && height == f.headHeight && f.failbacks[index].IsDue(time.Now()) {
		f.failbacks[index].RecordReturn()
		f.client.activeIndex.Store(int32(index))
		f.endStream(errFailback)
	}
}

// IsLedgerUnreachable reports whether no endpoint has answered for silentProbesMax probe intervals.
func (f *Follower) IsLedgerUnreachable() bool {
	answerTime := f.lastAnswerTime.Load()
	return answerTime == nil || time.Since(*answerTime) > silentProbesMax*f.config.ProbeInterval
}

// recordAnswer must follow HandleHead, so that no status combines a reachable ledger with its old height.
func (f *Follower) recordAnswer() { f.lastAnswerTime.Store(new(time.Now())) }

package service

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blocktime"
)

const (
	signerClocksPath    = "/replica/signer-clocks"
	signerClocksTimeout = time.Second
)

// fetchedClocks holds the signers' clocks as the other replicas knew them at fetchTime. It is immutable.
type fetchedClocks struct {
	clocks    blocktime.Clocks
	fetchTime time.Time
}

// clockCheck is a replica's state for package blocktime.
type clockCheck struct {
	fetched atomic.Pointer[fetchedClocks]
	// leadNs is how far the replicas' time exceeded the timestamp of the last block that this replica produced.
	leadNs atomic.Int64
	// passTime is when checkClock last needed no timeout. Only Run uses it.
	passTime time.Time
}

// estimateSignersTime returns the time by the newest authority of which a threshold has sent credentials.
func (r *replica) estimateSignersTime() (_ time.Time, found bool) {
	clocks := r.credentials.ListClocks()
	if fetched := r.clockCheck.fetched.Load(); fetched != nil {
		clocks.Merge(fetched.clocks, time.Since(fetched.fetchTime))
	}
	for _, account := range slices.Backward(r.signers.getCurrent().accounts) {
		if estimate, found := clocks.EstimateTime(account); found {
			return estimate, true
		}
	}
	return time.Time{}, false
}

// limitTime bounds the replicas' time by the signers', if that is known.
func (r *replica) limitTime(agreed time.Time) time.Time {
	if signersTime, found := r.estimateSignersTime(); found {
		return blocktime.LimitTime(agreed, signersTime)
	}
	return agreed
}

func (r *replica) computeBlockTime() time.Time {
	agreed := r.group.ComputeBlockTime()
	limited := r.limitTime(agreed)
	r.clockCheck.leadNs.Store(int64(agreed.Sub(limited)))
	if limited.Before(agreed) {
		r.config.Logger.Error("the replicas' clocks are ahead of the signers', so the block has the signers' time", "lead", agreed.Sub(limited))
	}
	return limited
}

// checkClock reports whether a timed block may be produced now.
func (r *replica) checkClock(ctx context.Context) (isUsable bool) {
	head := r.feed.GetTip().GetHead()
	gap := r.group.ComputeBlockTime().Sub(time.UnixMilli(int64(head.TimestampMs))) - r.config.BlockInterval
	timeout := blocktime.ComputeWaitTimeout(gap)
	// A genesis may have any age.
	if timeout == 0 || head.Height == 0 || len(r.signers.getCurrent().accounts) == 0 || r.learnSignersTime(ctx) {
		r.clockCheck.passTime = time.Now()
		return true
	}
	// The signers have been able to reach this replica since it started.
	remaining := timeout - min(time.Since(r.startTime), time.Since(r.clockCheck.passTime))
	if remaining >= 0 {
		r.config.Logger.Warn("the next block waits for the signers' time; check the replicas' clocks", "gap", gap, "timeout", remaining)
	}
	return remaining < 0
}

// learnSignersTime reports whether the signers' time is known. A new leader must ask the replicas that the signers use.
func (r *replica) learnSignersTime(ctx context.Context) (found bool) {
	if _, found = r.estimateSignersTime(); !found {
		r.fetchSignerClocks(ctx)
		_, found = r.estimateSignersTime()
	}
	return found
}

func (r *replica) fetchSignerClocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, signerClocksTimeout)
	defer cancel()
	fetched := &fetchedClocks{clocks: blocktime.Clocks{}, fetchTime: time.Now()}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, index := range r.peers.ListOtherVoters() {
		queries.Go(func() {
			var clocks blocktime.Clocks
			err := r.peers.Fetch(ctx, index, signerClocksPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&clocks) })
			if err != nil {
				return // A minority may be down.
			}
			mutex.Lock()
			defer mutex.Unlock()
			fetched.clocks.Merge(clocks, 0)
		})
	}
	queries.Wait()
	r.clockCheck.fetched.Store(fetched)
}

// listSignerClocks omits the fetched clocks, so that an outdated reading does not outlive the process that took it.
func (r *replica) listSignerClocks(*http.Request) (blocktime.Clocks, error) {
	return r.credentials.ListClocks(), nil
}

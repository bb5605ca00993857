package mirror

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	failbackCheckInterval = time.Second
	failbackProbeTimeout  = 5 * time.Second
)

// upstreamFailback returns a mirror to its first upstream. Without it, a rolling restart of the replicas would leave
// every mirror on one distant replica, whose loss would then stop all gateways.
type upstreamFailback struct {
	mirror      *Mirror
	delay       wait.Failback
	hasSwitched bool
}

func (f *upstreamFailback) run(ctx context.Context) {
	for wait.Sleep(ctx, failbackCheckInterval) {
		f.checkUpstream(ctx, time.Now())
	}
}

func (f *upstreamFailback) checkUpstream(ctx context.Context, now time.Time) {
	ctx, cancel := context.WithTimeout(ctx, failbackProbeTimeout)
	defer cancel()
	switch upstream := f.mirror.upstream; {
	case upstream.IsFirstURLActive():
		f.hasSwitched = false
	case !f.hasSwitched:
		f.hasSwitched = true
		f.delay.RecordFailure(now)
	case f.delay.IsDue(now) && f.returnToFirstUpstream(ctx):
		f.hasSwitched = false
		f.delay.RecordReturn()
		f.mirror.config.Logger.Info("returned to the first upstream ledger")
	}
}

// returnToFirstUpstream requires a head that this ledger's producer has signed, because the URL may now belong to another ledger.
func (f *upstreamFailback) returnToFirstUpstream(ctx context.Context) (hasReturned bool) {
	m := f.mirror
	height := m.feed.GetTip().GetHead().Height
	return m.upstream.ActivateURL(ctx, 0, height, func(info ledger.Info) bool {
		header, err := ledger.VerifyHeader(info.SignedHead, m.genesis.ChainID, m.producer)
		return err == nil && header.Height >= height
	})
}

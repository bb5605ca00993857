package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ResubmissionDelay is the time that a new leader leaves submitters to fill its mempool again: they
// reconnect, and submit through another region. It waits for at most half of the block interval.
const ResubmissionDelay = 800 * time.Millisecond

// Run produces a block every Config.BlockInterval while this replica leads, unless Config.IsManual is set.
// It returns nil when ctx ends, or the error of a failed write.
func (b *blockProducer) Run(ctx context.Context) error {
	interval := b.replica.config.BlockInterval
	dueTime := time.Now().Add(interval)
	// The transactions that answer a block get this part of the interval even after a slow commit. In the fast profile, the
	// followers have published the block before the leader's commit, which may take over half of the interval.
	pauseMin := interval / 2
	if b.replica.genesis.Profile == ledger.ProfileFast {
		pauseMin = interval / 8
	}
	for {
		var due <-chan time.Time
		leadership, changed := b.replica.group.GetLeadership()
		if leadership != nil && leadership.IsLocal && !b.replica.config.IsManual {
			due = time.After(time.Until(dueTime))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-b.replica.group.Lifetime().Done():
			return context.Cause(b.replica.group.Lifetime())
		case <-changed:
			// The head's timestamp is from another machine's clock, so the delay is bounded both ways.
			headAge := time.Since(time.UnixMilli(int64(b.replica.feed.GetTip().GetHead().TimestampMs)))
			dueTime = time.Now().Add(min(max(interval-headAge, min(ResubmissionDelay, interval/2), time.Until(dueTime)), interval))
		case <-due:
			if err := b.produceTimedBlock(ctx); err != nil && !httpapi.IsLeadershipError(err) && !errors.Is(err, errPanic) {
				return err
			}
			dueTime = time.Now().Add(max(time.Until(dueTime.Add(interval)), pauseMin))
		}
	}
}

func (b *blockProducer) produceTimedBlock(ctx context.Context) error {
	if !b.replica.checkClock(ctx) {
		return nil
	}
	_, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		depth := b.replica.config.drawForkDepth(current.Head().Height)
		switch {
		case depth == 0 || current.IsSplit() || !current.CanFork(depth):
		case b.replica.config.ForkMode != ledgerapi.ForkSplit:
			return forkLedger(current, depth, b.replica.config.ForkMode, timestampMs)
		default:
			if err := current.StartSplit(depth); err != nil {
				return ledgersim.Extension{}, err
			}
		}
		return current.ExtendChain(timestampMs), nil
	})
	return err
}

// drawForkDepth returns the depth of the fork that follows the block at headHeight, or 0 for none.
// It depends only on the seed and the height, so a restart does not change it.
func (c *Config) drawForkDepth(headHeight uint64) int {
	random := rand.New(rand.NewPCG(c.Seed, headHeight))
	if random.Float64() >= c.ForkProbability {
		return 0
	}
	return int(min(1+random.Uint64N(ledger.FinalityDepth), headHeight))
}

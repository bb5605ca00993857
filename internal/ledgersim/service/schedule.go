package service

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ResubmissionDelay is the time that a new leader leaves submitters to fill its mempool again: they
// reconnect, and submit through another region.
const ResubmissionDelay = 800 * time.Millisecond

// Run produces a block every Config.BlockInterval while this replica leads, unless Config.IsManual is set.
// It returns nil when ctx ends, or the error of a failed write.
func (p *Producer) Run(ctx context.Context) error {
	interval := p.config.BlockInterval
	dueTime := time.Now().Add(interval)
	for {
		var due <-chan time.Time
		leadership, changed := p.group.GetLeadership()
		if leadership != nil && leadership.IsLocal && !p.config.IsManual {
			due = time.After(time.Until(dueTime))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.group.Lifetime().Done():
			return context.Cause(p.group.Lifetime())
		case <-changed:
			// The head's timestamp is from another machine's clock, so the delay is bounded both ways.
			headAge := time.Since(time.UnixMilli(int64(p.feed.getTip().getHead().TimestampMs)))
			dueTime = time.Now().Add(min(max(interval-headAge, ResubmissionDelay, time.Until(dueTime)), interval))
		case <-due:
			if err := p.produceTimedBlock(); err != nil && !isLeadershipError(err) {
				return err
			}
			// Admission waits during a commit, so it gets a part of the interval even after a slow one.
			dueTime = time.Now().Add(max(time.Until(dueTime.Add(interval)), interval/2))
		}
	}
}

func (p *Producer) produceTimedBlock() error {
	_, err := p.extendChain(func(timestampMs uint64) (ledgersim.Extension, error) {
		depth := p.config.drawForkDepth(p.ledger.Head().Height)
		switch {
		case depth == 0 || p.ledger.IsSplit():
		case p.config.ForkMode != ledgerapi.ForkSplit:
			return p.forkLedger(depth, p.config.ForkMode, timestampMs)
		default:
			if err := p.ledger.StartSplit(depth); err != nil {
				return ledgersim.Extension{}, err
			}
		}
		return p.ledger.ExtendChain(timestampMs), nil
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

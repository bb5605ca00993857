package ledgerclient

import "time"

// delayTracker measures how long an idle consumer waits for a block that is known to exist.
type delayTracker struct {
	// waitStart is zero unless the consumer is waiting.
	waitStart time.Time
	lastDelay time.Duration
	// limit is the delay from which a payout is likely to miss the next block.
	limit time.Duration
}

func (d *delayTracker) startWait() {
	if d.waitStart.IsZero() {
		d.waitStart = time.Now()
	}
}

func (d *delayTracker) getCurrentDelay() time.Duration {
	if d.waitStart.IsZero() {
		return 0
	}
	return time.Since(d.waitStart)
}

func (d *delayTracker) endWait() { d.lastDelay, d.waitStart = d.getCurrentDelay(), time.Time{} }

// GetExcessiveDelay returns how long the consumer waited for its last block, or has waited for the next one,
// if that is over half of the block interval. Otherwise it returns 0.
func (f *Follower) GetExcessiveDelay() time.Duration {
	tracker := f.publishedDelay.Load()
	if delay := max(tracker.lastDelay, tracker.getCurrentDelay()); delay > tracker.limit {
		return delay
	}
	return 0
}

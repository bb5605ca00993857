package service

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

const (
	// HeadCheckDuration is the time that nodes get to show their signed heads. A node does so every second, once it has
	// had no block for 7 s.
	HeadCheckDuration = 10 * time.Second
	// headCheckQueryTimeout adds no time to a failover, although the lost leader does not answer.
	headCheckQueryTimeout = ResubmissionDelay
)

// headCheck is the period before a leader's first timed block. It has a length only if the chain may have
// continued without these disks. One node can then stop the leader before it replaces a block.
type headCheck struct {
	term            uint64
	headTimestampMs uint64
	endTime         time.Time
}

// beginHeadCheck returns the check of a local leadership. Only the first call begins it.
func (r *replica) beginHeadCheck(leadership *replication.Leadership) *headCheck {
	if check := r.headCheck.Load(); check != nil && check.term == leadership.Term {
		return check
	}
	head := r.feed.getTip().getHead()
	check := &headCheck{term: leadership.Term, headTimestampMs: head.TimestampMs}
	ctx, cancel := context.WithTimeout(leadership.Lifetime, headCheckQueryTimeout)
	defer cancel()
	// A devnet recovers a single replica with the heads of all its nodes.
	isDevelopment := r.directory.hasEntry(developmentFileName)
	isExempt := isDevelopment && (head.Height == 0 || r.peers.CountReplicas() == 1)
	if (!isDevelopment && r.mayHaveRunElsewhere()) || (!isExempt && r.group.QueryAwaitsHeads(ctx)) {
		r.config.Logger.Info("the next block waits, so that nodes can show newer blocks", "height", head.Height, "delay", HeadCheckDuration)
		check.endTime = time.Now().Add(HeadCheckDuration)
	}
	r.headCheck.Store(check)
	return check
}

// mayHaveRunElsewhere reports whether the head precedes this process by enough for a move of all replicas and their return.
// Their former watermarks would then confirm their former directories. Every such move includes a head check.
func (r *replica) mayHaveRunElsewhere() bool {
	headAge := r.group.GetAgreedTime().Sub(time.UnixMilli(int64(r.feed.getTip().getHead().TimestampMs)))
	return headAge >= time.Since(r.startTime)+HeadCheckDuration
}

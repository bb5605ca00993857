package service

import (
	"time"
)

// A timestamp in the future fixes that of every later block. Several replicas check their clocks by each other's, and a
// single one checks its clock by the signers'.

const (
	// clockLeadMax exceeds the time that a credential is in transit, and is below the age at which a proof is stale.
	clockLeadMax = time.Minute
	// A single replica whose head is older than uncheckedHeadAgeMax waits up to clockCheckTimeout for the signers.
	uncheckedHeadAgeMax = 30 * 24 * time.Hour
	clockCheckTimeout   = 5 * time.Minute
)

// limitTime returns agreed, or the signers' time if that is over clockLeadMax earlier and the replica is the only one.
func (r *replica) limitTime(agreed time.Time) time.Time {
	if r.peers.CountReplicas() > 1 {
		return agreed
	}
	if signersTime, found := r.signers.estimateTime(); found && agreed.Sub(signersTime) > clockLeadMax {
		return signersTime
	}
	return agreed
}

func (r *replica) computeBlockTime() time.Time {
	agreed := r.group.ComputeBlockTime()
	limited := r.limitTime(agreed)
	if limited.Before(agreed) {
		r.config.Logger.Error("this machine's clock is ahead of the signers', so the block has their time", "lead", agreed.Sub(limited))
		r.markFutureLosses(limited)
	}
	return limited
}

// checkClock reports whether a timed block may be produced, by a schedule that began at startTime. A genesis may have any age.
func (r *replica) checkClock(startTime time.Time) (isUsable bool) {
	head := r.feed.GetTip().GetHead()
	headAge := r.group.GetAgreedTime().Sub(time.UnixMilli(int64(head.TimestampMs)))
	if r.peers.CountReplicas() > 1 || head.Height == 0 || headAge < uncheckedHeadAgeMax || time.Since(startTime) > clockCheckTimeout {
		return true
	}
	_, isUsable = r.signers.estimateTime()
	if !isUsable {
		r.config.Logger.Error("check this machine's clock; the next block waits for the signers' time",
			"head_age", headAge, "timeout", clockCheckTimeout-time.Since(startTime))
	}
	return isUsable
}

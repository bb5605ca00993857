package blocktime

import "time"

const (
	// LeadMax exceeds the time that a credential is in transit, and is below the age at which a proof is stale.
	LeadMax = time.Minute
	// shortWaitTimeout lets running signers reconnect. A longer one would delay the cancels of every halt without a threshold.
	shortWaitTimeout = 30 * time.Second
	// A gap above plausibleGapMax is more probably a wrong clock than a halt, so it justifies longWaitTimeout.
	plausibleGapMax = 30 * 24 * time.Hour
	longWaitTimeout = 5 * time.Minute
)

// LimitTime returns replicasTime, or signersTime if that is over LeadMax earlier.
func LimitTime(replicasTime, signersTime time.Time) time.Time {
	if replicasTime.Sub(signersTime) > LeadMax {
		return signersTime
	}
	return replicasTime
}

// ComputeWaitTimeout returns how long a block waits for the clocks of a threshold, if the replicas' time exceeds the
// expected timestamp by gap. Only those clocks tell a halt from a jump of the replicas' clocks.
func ComputeWaitTimeout(gap time.Duration) time.Duration {
	switch {
	case gap <= LeadMax:
		return 0
	case gap <= plausibleGapMax:
		return shortWaitTimeout
	}
	return longWaitTimeout
}

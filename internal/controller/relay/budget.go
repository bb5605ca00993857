package relay

// The work done for peers is counted in bytes sent, or in the equivalent below.
const (
	messageCostBytes = 2 << 10
	shareCostBytes   = 512
	callCostBytes    = 16 << 10
	// submissionCostFactor accounts for the copy that each ledger endpoint gets.
	submissionCostFactor = 3
)

type rate struct{ bytesPerMs, burstBytes uint64 }

var (
	// sharedRate is a third of a 100 Mbit/s link, so that serving peers leaves room for the own signatures.
	sharedRate = rate{bytesPerMs: 4 << 10, burstBytes: 4 << 20}
	// reservedRate is what each peer gets even while others exhaust sharedRate. It covers ordinary load.
	reservedRate = rate{bytesPerMs: 32, burstBytes: 256 << 10}
)

// tokenBucket is full as its zero value.
type tokenBucket struct{ usedBytes, updatedAtMs uint64 }

func (b *tokenBucket) takeTokens(limit rate, costBytes, nowMs uint64) bool {
	b.usedBytes -= min(b.usedBytes, (nowMs-b.updatedAtMs)*limit.bytesPerMs)
	b.updatedAtMs = nowMs
	if b.usedBytes+costBytes > limit.burstBytes {
		return false
	}
	b.usedBytes += costBytes
	return true
}

// chargeBudget reports whether work of costBytes may be done for requester now.
func (r *Relay) chargeBudget(requester *peer, costBytes int) bool {
	nowMs := r.host.GetTimeMs()
	return r.sharedBudget.takeTokens(sharedRate, uint64(costBytes), nowMs) ||
		requester.reservedBudget.takeTokens(reservedRate, uint64(costBytes), nowMs)
}

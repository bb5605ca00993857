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

// The ledger gives each signer's uploads precedence up to 256 KiB/s, with a burst of 4 MiB. The submissions of 100
// elected peers may use under half of each, so the node's own batches always have precedence.
var (
	sharedPrecedenceRate = rate{bytesPerMs: 24, burstBytes: 1 << 20}
	// reservedPrecedenceRate covers one peer's posts and heartbeats.
	reservedPrecedenceRate = rate{bytesPerMs: 1, burstBytes: 8 << 10}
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

// chargeCall reports whether a ledger call of sizeBytes may be made for requester now. An unelected peer needs only
// heartbeats, so it has no part in the shared budget.
func (r *Relay) chargeCall(requester *peer, sizeBytes int) bool {
	costBytes := callCostBytes + submissionCostFactor*sizeBytes
	if !r.host.IsElected(requester.key) {
		return requester.reservedBudget.takeTokens(reservedRate, uint64(costBytes), r.host.GetTimeMs())
	}
	return r.chargeBudget(requester, costBytes)
}

// chargePrecedence reports whether requester's submission of sizeBytes may carry the node's credential.
func (r *Relay) chargePrecedence(requester *peer, sizeBytes int) bool {
	nowMs := r.host.GetTimeMs()
	return r.host.IsElected(requester.key) && (r.sharedPrecedence.takeTokens(sharedPrecedenceRate, uint64(sizeBytes), nowMs) ||
		requester.reservedPrecedence.takeTokens(reservedPrecedenceRate, uint64(sizeBytes), nowMs))
}

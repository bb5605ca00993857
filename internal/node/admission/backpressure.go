package admission

import (
	"math"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
)

// journal/backpressure.md has the measurements behind these values.
const (
	// lateBlocksMin missed blocks make a batch late. Replaying a fork, posted signatures or waiting for finality cost fewer.
	lateBlocksMin = 4
	// The limit falls by lagDecrease in each block that raises the lag, and by backlogDecrease while a long lag only lasts.
	lagDecrease, backlogDecrease = 0.75, 0.95
	// orderBytesPerSecondMin is what the clients of each node get although signers withhold: about 400 orders or 3,200 quotes a second.
	orderBytesPerSecondMin = 64 << 10
	// After recoveryMs of punctual batches, or recoveryBlocksMin, the limit is e times higher. The exponent grows with the
	// square of that time, so the limit stays near the signers' capacity for a while, but ends soon after its cause.
	recoveryMs, recoveryBlocksMin = 5 * ledger.SecondMs, 6
	// While clients wait for credit, their orders accumulate and would all arrive at once. So the exponent then grows
	// by at most waitingExponentMax in the recovery time, and the limit stays although the clients' debts leave it unused.
	waitingExponentMax = 1.5
	// Signers that have caught up after lateBlocksSampleMin late blocks have replayed the mean rate of those. An excess shows only seconds
	// later, so the limit rises cautiousDivisor times as slowly from that rate to cautiousFactorMax times it.
	lateBlocksSampleMin, cautiousDivisor, cautiousFactorMax = 12, 3, 1.75
	// unusedLimitFactor times the admitted rate is a limit that restricts nobody.
	unusedLimitFactor = 4
	// Signers that execute no batch for outageMs are absent, and fewer orders would not help them.
	outageMs = 30 * ledger.SecondMs
	// rateDecay is the part of the admitted rate's samples that each block keeps.
	rateDecay = 0.75
	// Signers undo and replace each block that a fork orphans, which explains forkCostBlocks missed blocks. Forks in quick succession add up
	// to forkBacklogBlocksMax, and signers that keep pace work off at least forkRecoveryBlocks in each block.
	forkCostBlocks, forkBacklogBlocksMax, forkRecoveryBlocks = 1.25, 6, 0.25
	// missedHeightsMax bounds the measured lag.
	missedHeightsMax = 1024
)

// Backpressure limits the new orders of one node while custody's batches are late. Signers must replay a block before they can
// sign its batch, so only smaller blocks let slow ones catch up. Every node sees the same batches, and so lowers its own rate in
// the same proportion. It takes time as an input, and is not safe for concurrent use.
type Backpressure struct {
	outageBlocks   int
	recoveryBlocks float64

	// missedHeights lists the blocks that had room for the oldest outstanding batch, and follow the block that sealed it.
	missedHeights []uint64
	// forkHeadHeight is the head of the last fork, which was produced together with the replacements below it.
	headHeight, forkHeadHeight uint64
	// forkBacklogBlocks is the part of the lag that recent forks explain.
	forkBacklogBlocks float64
	// idleBlocks counts the blocks since a batch executed or none was outstanding, and punctualBlocks those since one was nearly late.
	idleBlocks, punctualBlocks int
	// admittedBytes over admittedSeconds is the recent rate of orders.
	admittedBytes, admittedSeconds float64
	// lateRateSum adds up that rate in the last run of lateBlockCount late or nearly late blocks.
	lateRateSum    float64
	lateBlockCount int
	blockTime      time.Time
	// limit answers the lag that forks do not explain, and rises slowly. lateLimit answers the whole lag, and ends as soon as no batch is late.
	limit, lateLimit float64
}

// NewBackpressure returns a Backpressure without a limit.
func NewBackpressure(profile ledger.Profile, now time.Time) *Backpressure {
	return &Backpressure{
		outageBlocks: int(profile.CountBlocks(outageMs)), recoveryBlocks: float64(max(recoveryBlocksMin, profile.CountBlocks(recoveryMs))),
		blockTime: now, limit: math.Inf(1), lateLimit: math.Inf(1),
	}
}

// RecordOrders counts orders that the node has admitted.
func (b *Backpressure) RecordOrders(sizeBytes float64) { b.admittedBytes += sizeBytes }

// GetLimit returns the bytes of orders that the node may admit in one second, or infinity.
func (b *Backpressure) GetLimit() float64 { return min(b.limit, b.lateLimit) }

// ObserveBlock updates the limit for a new head. Forks and gaps are allowed.
func (b *Backpressure) ObserveBlock(block *event.Block, now time.Time, hasWaitingClients bool) {
	b.admittedSeconds += now.Sub(b.blockTime).Seconds()
	admittedRate := b.admittedBytes / max(b.admittedSeconds, time.Millisecond.Seconds())
	b.admittedBytes, b.admittedSeconds, b.blockTime = rateDecay*b.admittedBytes, rateDecay*b.admittedSeconds, now

	previousLag := len(b.missedHeights)
	lag := b.updateLag(block)
	if b.idleBlocks > b.outageBlocks {
		lag = 0
	}
	if lag < lateBlocksMin {
		b.lateLimit = math.Inf(1)
	} else if lag > previousLag {
		b.lateLimit = max(orderBytesPerSecondMin, lagDecrease*min(b.GetLimit(), admittedRate))
	}
	lag, previousLag = lag-int(b.forkBacklogBlocks), previousLag-int(b.forkBacklogBlocks)
	if lag >= lateBlocksMin-1 {
		if b.punctualBlocks > 0 {
			b.lateRateSum, b.lateBlockCount = 0, 0
		}
		b.lateRateSum, b.lateBlockCount = b.lateRateSum+admittedRate, b.lateBlockCount+1
	}
	if b.punctualBlocks++; lag >= lateBlocksMin-1 {
		b.punctualBlocks = 0
	}
	switch exponent := float64(2*b.punctualBlocks+1) / (b.recoveryBlocks * b.recoveryBlocks); {
	case lag < lateBlocksMin && hasWaitingClients && max(b.punctualBlocks, b.idleBlocks) <= b.outageBlocks:
		b.limit *= math.Exp(min(exponent, b.computeWaitingExponentMax()))
	case lag < lateBlocksMin:
		b.limit *= math.Exp(exponent)
		if b.limit > unusedLimitFactor*max(admittedRate, orderBytesPerSecondMin) {
			b.limit = math.Inf(1)
		}
	case lag > previousLag:
		b.limit = max(orderBytesPerSecondMin, lagDecrease*min(b.limit, admittedRate))
	case lag == previousLag && lag > 2*lateBlocksMin:
		b.limit = max(orderBytesPerSecondMin, backlogDecrease*min(b.limit, admittedRate))
	}
}

// computeWaitingExponentMax bounds the limit's growth in one block while clients wait.
func (b *Backpressure) computeWaitingExponentMax() float64 {
	signerRate := b.lateRateSum / float64(max(1, b.lateBlockCount))
	if b.lateBlockCount >= lateBlocksSampleMin && signerRate <= b.limit && b.limit < cautiousFactorMax*signerRate {
		return waitingExponentMax / b.recoveryBlocks / cautiousDivisor
	}
	return waitingExponentMax / b.recoveryBlocks
}

// updateLag returns the number of blocks that the oldest outstanding batch has missed. A block whose transfer slots custody has
// filled does not count, because a backlog of payouts says nothing about the signers. Nor do the blocks of a fork, which appear at once.
func (b *Backpressure) updateLag(block *event.Block) int {
	if block.Height <= b.headHeight {
		b.forkHeadHeight = b.headHeight + 1
		b.forkBacklogBlocks = min(b.forkBacklogBlocks+forkCostBlocks*float64(b.forkHeadHeight-block.Height), forkBacklogBlocksMax)
	} else if block.Height > b.forkHeadHeight {
		b.forkBacklogBlocks = max(0, b.forkBacklogBlocks-forkRecoveryBlocks)
	}
	b.headHeight = block.Height
	if b.idleBlocks++; len(block.Executed) > 0 || len(block.Outstanding) == 0 {
		b.idleBlocks = 0
	}
	if len(block.Outstanding) == 0 {
		b.missedHeights = b.missedHeights[:0]
		return 0
	}
	oldest := block.Outstanding[0]
	sealedHeight, transferCount := oldest.Transaction.Anchor.Height, len(oldest.Payouts)
	for _, executed := range block.Executed {
		transferCount += len(executed.Payouts)
	}
	b.missedHeights = slices.DeleteFunc(b.missedHeights, func(height uint64) bool { return height <= sealedHeight || height >= block.Height })
	if max(sealedHeight, b.forkHeadHeight) < block.Height && transferCount <= ledger.TransfersPerBlockMax {
		b.missedHeights = append(b.missedHeights[max(0, len(b.missedHeights)+1-missedHeightsMax):], block.Height)
	}
	return len(b.missedHeights)
}

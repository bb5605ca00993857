package forwarder

import (
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// limits holds the values that depend on the profile.
type limits struct {
	// batchInterval is the least time between two verifications, and between two batches that are not full.
	batchInterval time.Duration
	// inFlightBytesMax carries the profile's peak over a round trip of 220 ms. A larger window would move the queue to the
	// ledger, where urgent transactions cannot pass it.
	inFlightBytesMax, inFlightBatchesMax int
	// failureDelay is how long the entries of a failed batch wait. They keep their part of the window meanwhile.
	failureDelay time.Duration
	// omissionBlocks is how many blocks may omit an admitted transaction before it is submitted again. The delay
	// then doubles up to retryBlocksMax, because a deposit may rightly wait long for the transfer cap.
	omissionBlocks, retryBlocksMax int
	// refusalBlocksMax is how long the ledger may refuse a transaction that it admitted before. A fork that drops
	// a transaction may also drop the transfer that funded it, whose sender needs time to resubmit.
	refusalBlocksMax int
	// refusalRetentionBlocks is how long, at least, a wait by id can find a refusal.
	refusalRetentionBlocks uint64
	gapBlocksMax           int
	// confirmationBlocksMax bounds the wait for a status query. The transaction can no longer execute, and a client that still waits
	// submits it again. A mass failover repeats more transactions than the queries could cover in an hour.
	confirmationBlocksMax uint64
	// overdueBytesPerBlockMax bounds the resubmissions from pool.overdueQueue that the ledger does not newly admit.
	overdueBytesPerBlockMax int
	// A silence of outageThreshold, a lost mempool or a fork leaves a backlog whose age says nothing about the ledger's
	// capacity. For catchUpDuration after it, the queue reports no delay.
	outageThreshold, catchUpDuration time.Duration
	// pacingPeriod and ledgerDelayTarget configure the pacer.
	pacingPeriod, ledgerDelayTarget time.Duration
}

func newLimits(profile ledger.Profile) limits {
	interval := time.Duration(profile.IntervalMs()) * time.Millisecond
	countBlocks := func(seconds uint64) int { return int(profile.CountBlocks(seconds * ledger.SecondMs)) }
	result := limits{
		batchInterval: min(20*time.Millisecond, interval/25), inFlightBytesMax: 512 << 10, inFlightBatchesMax: 16,
		failureDelay:   min(200*time.Millisecond, interval/5),
		omissionBlocks: max(2, countBlocks(1)), retryBlocksMax: countBlocks(48), refusalBlocksMax: countBlocks(18),
		refusalRetentionBlocks: uint64(countBlocks(3)), gapBlocksMax: int(profile.CountBlocks(ledger.GapMsMax)),
		confirmationBlocksMax:   uint64(countBlocks(15)),
		overdueBytesPerBlockMax: 512 << 10 / countBlocks(3),
		outageThreshold:         min(time.Second, 2*interval), catchUpDuration: max(time.Second, 2*interval),
		pacingPeriod: min(interval, 500*time.Millisecond), ledgerDelayTarget: interval / 4,
	}
	if profile == ledger.ProfileFast { // Its links carry ten times as much.
		result.inFlightBytesMax, result.inFlightBatchesMax = 2<<20, 32
	}
	return result
}

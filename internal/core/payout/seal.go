package payout

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A sealed transfer cannot be overtaken, so each one delays a later limit refund. These bounds keep
// that delay, and the signing work after an outage, small.
const (
	// outstandingBlocksMax ledger blocks hold 2,000 transfers.
	outstandingBlocksMax  = 4
	outstandingBatchesMax = 32
	// outstandingCheckpointsMax bounds the batches that neither pay nor rotate.
	outstandingCheckpointsMax = 2
)

// SealRequest is the input of Seal.
type SealRequest struct {
	Rules   *protocol.Rules
	Profile ledger.Profile
	// Anchor is the block being applied.
	Anchor ledger.BlockRef
	// AnchorTransactions has at least those of its transactions that have a transfer.
	AnchorTransactions []ledger.IncludedTransaction
	// MinPayoutRunLength counts the consecutive blocks, up to Anchor, that executed at least BusyBlockPayoutsMin payouts.
	MinPayoutRunLength int
	// ExcessPayoutRunLength counts the consecutive blocks, up to Anchor, that executed more than BusyBlockPayoutsMin payouts.
	ExcessPayoutRunLength int
	// HoldingCount is the number of refunds that an eviction of all open bids would need: one for each trader and coin.
	HoldingCount int
	// AuthorityVersion and Authority are in force once every outstanding batch has executed.
	AuthorityVersion uint64
	Authority        *ledger.Authority
	// NextAuthority is nil unless a rotation is due.
	NextAuthority *ledger.Authority
	// LowersCollateral is set if the set of NextAuthority has less collateral than that of Authority.
	LowersCollateral bool
	// Checkpoint, unless it is zero, is that of Anchor's parent, and every batch carries it.
	Checkpoint protocol.Checkpoint
	// IsCheckpointDue asks for a batch even if there is nothing to pay.
	IsCheckpointDue bool
	// Outcomes, unless it is zero, is the commitment of Anchor's final height, and every batch carries it.
	Outcomes protocol.OutcomeCommitment
	// AreOutcomesDue also asks for a batch, but leaves room for that of the next due checkpoint.
	AreOutcomesDue bool
	// AreLateRefundsDue permits one batch of late refunds.
	AreLateRefundsDue bool
}

// Seal seals one block's batches and returns them: a rotation if one is due; every full batch of
// limit refunds that cannot be paced; then at most one block's worth of transfers from both queues.
//
// A batch is full when it fills a ledger block, up to its reserve, together with the outstanding batches before it.
// Cutting batches there lets a backlog drain with no other unused transfer slot (journal/batch-packing.md).
func (o *Outbox) Seal(request SealRequest) []*Batch {
	firstIndex := len(o.outstanding)
	o.outstanding = slices.Clip(o.outstanding)
	if request.NextAuthority != nil {
		// A suspension must not turn a paced eviction into a backlog, nor wait behind one.
		if request.Rules.RotatesBehindRefunds && (request.LowersCollateral || !request.Rules.PacesRefunds) {
			o.sealAllLimitRefunds(request)
		}
		o.appendBatch(request, nil)
		request.AuthorityVersion++
		request.Authority, request.NextAuthority = request.NextAuthority, nil
	}
	for o.countLimitRefunds() >= o.countFreeSlots() && !o.canPaceRefunds(&request) {
		o.appendBatch(request, o.takeLimitRefunds(o.countFreeSlots()))
	}
	o.queueNewRefunds()
	switch {
	case o.countLimitRefunds() >= o.countFreeSlots() && request.Rules.FillsPacedBatches:
		o.sealPacedRefunds(request)
	case o.countLimitRefunds() >= o.countFreeSlots():
		o.sealPacedRefundsV5(request)
	case request.Rules.ReservesDepositSlots:
		o.sealQueuedPayouts(request)
	default:
		o.sealQueuedPayoutsV2(request)
	}
	if request.AreLateRefundsDue {
		o.sealLateRefunds(request)
	}
	if len(o.outstanding) == firstIndex && o.needsCheckpointBatch(&request) {
		o.appendBatch(request, nil)
	}
	o.completeBatches(o.outstanding[firstIndex:])
	return slices.Clip(o.outstanding[firstIndex:])
}

// needsCheckpointBatch reports whether a block that has sealed nothing else seals a batch without payouts. Anyone can make
// outcomes due in every block, and a skipped checkpoint is not repeated, so outcomes never take the last free position.
func (o *Outbox) needsCheckpointBatch(request *SealRequest) bool {
	freeCount := outstandingCheckpointsMax - o.countCheckpointBatches()
	return (request.IsCheckpointDue && freeCount > 0) || (request.AreOutcomesDue && freeCount > 1)
}

// sealQueuedPayouts seals at most one block's worth of transfers. Only the limit refunds, which are fewer
// than the free slots, may use a block's reserve.
func (o *Outbox) sealQueuedPayouts(request SealRequest) {
	for sealedCount := 0; o.queue.countWithoutLateRefunds() > 0; {
		blockIndex, freeSlots := o.countPassedSlots()/ledger.TransfersPerBlockMax, o.countFreeSlots()
		refundCount, countMin := o.countLimitRefunds(), 1
		reservedSlots := o.countReservedSlots(&request, blockIndex)
		if refundCount == 0 && freeSlots <= reservedSlots {
			// The batch is for the next block. If it fitted this block's reserve, the ledger would put it there.
			blockIndex, freeSlots, countMin = blockIndex+1, ledger.TransfersPerBlockMax, freeSlots+1
			if request.Rules.CountsPayoutBacklog {
				reservedSlots = o.countReservedSlots(&request, blockIndex)
			}
		}
		fullCount := freeSlots - reservedSlots
		count := max(refundCount, min(fullCount, o.queue.countWithoutLateRefunds(), ledger.TransfersPerBlockMax-reservedSlots-sealedCount))
		if blockIndex > 0 && request.Rules.CountsPayoutBacklog && (refundCount > 0 || o.hasOutstandingRefunds()) {
			// Other payouts that were sealed ahead of time would keep the eviction's backlog for as long as their queue lasts.
			count = refundCount
		}
		if blockIndex >= outstandingBlocksMax || count < countMin || (count < fullCount && len(o.outstanding) >= outstandingBatchesMax) {
			return
		}
		o.appendBatch(request, o.dequeuePayouts(refundCount, count-refundCount))
		sealedCount += count
	}
}

func (o *Outbox) sealAllLimitRefunds(request SealRequest) {
	request.NextAuthority = nil
	for o.countLimitRefunds() > 0 {
		o.appendBatch(request, o.takeLimitRefunds(min(o.countLimitRefunds(), o.countFreeSlots())))
	}
}

// takeLimitRefunds removes count limit refunds: the queued ones, and then those of this block.
func (o *Outbox) takeLimitRefunds(count int) []Payout {
	queued := o.dequeuePayouts(min(count, o.queue.limitRefunds.Len()), 0)
	taken := slices.Clip(o.newRefunds[:count-len(queued)])
	o.newRefunds = o.newRefunds[len(taken):]
	if len(queued) == 0 {
		return taken
	}
	return append(queued, taken...)
}

// dequeuePayouts removes refundCount limit refunds and otherCount other payouts. Their slots alternate between the
// round robin, so that nothing starves, and the largest amount, so that dust from any number of
// accounts cannot delay a real withdrawal.
func (o *Outbox) dequeuePayouts(refundCount, otherCount int) []Payout {
	payouts := make([]Payout, refundCount+otherCount)
	for index := range payouts {
		var next indexItem
		switch {
		case index < refundCount:
			next, _ = o.queue.limitRefunds.Min()
		case (index-refundCount)%2 == 0:
			next, _ = o.queue.byRound.Min()
			o.round = next.entry.round
		default:
			next, _ = o.queue.byAmount.Min()
		}
		payouts[index] = o.removeEntry(next.entry)
	}
	return payouts
}

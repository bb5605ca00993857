package payout

import "github.com/kaldera-market/kaldera/ledger"

// A large eviction would take every transfer slot for up to the whole deadline, just when traders withdraw. So its
// batches are reduced for as long as it still ends well before the deadline (journal/markets-under-stress.md).
const (
	// RefundDeadlineMs is the time within which an excess over the limit is to be refunded.
	RefundDeadlineMs = 120 * ledger.SecondMs
	// pacedRefundsPerBlock leaves 100 slots to other transfers.
	pacedRefundsPerBlock = ledger.TransfersPerBlockMax - reservedSlotsMax
	// pacedAheadMs bounds how far ahead a reduced batch is sealed, which is the next block of 3 s. A later eviction cannot
	// use the slots that such a batch leaves. Short blocks need two, because a batch can take longer than one to be signed.
	// A block executes only one such batch, so a larger bound would turn one late batch into a permanent backlog.
	pacedAheadMs = 500
)

// canPaceRefunds reports whether the unsealed limit refunds end within two thirds of the oldest one's deadline if each
// block after the outstanding batches pays only pacedRefundsPerBlock.
func (o *Outbox) canPaceRefunds(request *SealRequest) bool {
	if !request.Rules.PacesRefunds {
		return false
	}
	causeHeight := request.Anchor.Height
	if oldest, found := o.queue.limitRefunds.Min(); found {
		causeHeight = oldest.entry.CauseHeight
	}
	blockCount := countBlocks(o.countPassedSlots(), ledger.TransfersPerBlockMax) + countBlocks(o.countLimitRefunds(), pacedRefundsPerBlock)
	return request.Anchor.Height+blockCount <= causeHeight+2*request.Profile.CountBlocks(RefundDeadlineMs)/3
}

func countBlocks(transferCount, transfersPerBlock int) uint64 {
	return uint64((transferCount + transfersPerBlock - 1) / transfersPerBlock)
}

// sealPacedRefunds seals at most one batch. It brings its block to pacedRefundsPerBlock transfers with limit refunds, and
// adds the other payouts that fit beside the reserve for deposits. While the refunds wait for late batches, the other payouts do not.
func (o *Outbox) sealPacedRefunds(request SealRequest) {
	passedSlots := o.countPassedSlots()
	blockIndex, usedSlots := passedSlots/ledger.TransfersPerBlockMax, passedSlots%ledger.TransfersPerBlockMax
	lastBlockIndex := int(request.Profile.CountBlocks(pacedAheadMs)) - 1
	if usedSlots >= pacedRefundsPerBlock && blockIndex < lastBlockIndex {
		blockIndex, usedSlots = blockIndex+1, 0
	}
	refundCount := max(0, min(o.countLimitRefunds(), pacedRefundsPerBlock-usedSlots))
	// The free slots of the next block remain for a later eviction, which can still fill them.
	if blockIndex > lastBlockIndex || (refundCount == 0 && (blockIndex == 0 || len(o.outstanding) >= outstandingBatchesMax)) {
		return
	}
	otherSlots := ledger.TransfersPerBlockMax - usedSlots - refundCount - o.countReservedSlots(&request, blockIndex)
	if otherCount := max(0, min(o.CountQueuedOthers(), otherSlots)); refundCount+otherCount > 0 {
		o.appendBatch(request, o.dequeuePayouts(refundCount, otherCount))
	}
}

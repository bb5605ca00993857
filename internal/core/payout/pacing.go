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
	// use the slots that such a batch leaves. Short blocks need several, because a batch can take longer than one to be signed.
	pacedAheadMs = 750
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
// adds the other payouts that fit beside the reserve for deposits.
func (o *Outbox) sealPacedRefunds(request SealRequest) {
	passedSlots := o.countPassedSlots()
	blockIndex, usedSlots := passedSlots/ledger.TransfersPerBlockMax, passedSlots%ledger.TransfersPerBlockMax
	if usedSlots >= pacedRefundsPerBlock {
		blockIndex, usedSlots = blockIndex+1, 0
	}
	if uint64(blockIndex) >= request.Profile.CountBlocks(pacedAheadMs) {
		return
	}
	refundCount := min(o.countLimitRefunds(), pacedRefundsPerBlock-usedSlots)
	otherCount := min(o.CountQueuedOthers(), reservedSlotsMax-o.countReservedSlots(&request, blockIndex))
	o.appendBatch(request, o.dequeuePayouts(refundCount, otherCount))
}

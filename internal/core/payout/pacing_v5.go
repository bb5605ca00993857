package payout

import "github.com/kaldera-market/kaldera/ledger"

// pacedAheadMs bounds how far ahead a reduced batch is sealed, which is the next block of 3 s. A later eviction cannot
// use the slots that such a batch leaves. Short blocks need two, because a batch can take longer than one to be signed.
// A block executes only one such batch, so a larger bound would turn one late batch into a permanent backlog.
const pacedAheadMs = 500

// sealPacedRefundsV5 seals at most one batch. It brings its block to pacedRefundsPerBlock transfers with limit refunds, and
// adds the other payouts that fit beside the reserve for deposits. While the refunds wait for late batches, the other payouts do not.
func (o *Outbox) sealPacedRefundsV5(request SealRequest) {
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

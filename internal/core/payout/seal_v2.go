package payout

import "github.com/kaldera-market/kaldera/ledger"

const outstandingTransfersMaxV2 = 2000

// sealQueuedPayoutsV2 is sealQueuedPayouts under rules versions 1 and 2, which reserve no slot for deposits.
// Its behaviour must never change.
func (o *Outbox) sealQueuedPayoutsV2(request SealRequest) {
	for budget := ledger.TransfersPerBlockMax; o.countOutstandingTransfers() < outstandingTransfersMaxV2; {
		freeSlots := o.countFreeSlots()
		count := min(budget, freeSlots, len(o.queue.byID))
		if count == 0 || (count < freeSlots && len(o.outstanding) >= outstandingBatchesMax) {
			return
		}
		refundCount := min(count, o.countLimitRefunds())
		o.appendBatch(request, o.dequeuePayouts(refundCount, count-refundCount))
		budget -= count
	}
}

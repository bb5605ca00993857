package payout

import "github.com/kaldera-market/kaldera/ledger"

// CountQueuedOthers returns Stats.QueuedOthers in constant time.
func (o *Outbox) CountQueuedOthers() int { return o.queue.byRound.Len() }

// CountSlotsBeforeNewRefund returns the number of the ledger's transfer slots that pass before a new limit
// refund: those of the outstanding batches, those that they leave unusable, and the queued limit refunds.
func (o *Outbox) CountSlotsBeforeNewRefund() int {
	slotCount := 0
	for _, batch := range o.outstanding {
		if freeCount := ledger.TransfersPerBlockMax - slotCount%ledger.TransfersPerBlockMax; len(batch.Payouts) > freeCount {
			slotCount += freeCount
		}
		slotCount += len(batch.Payouts)
	}
	return slotCount + o.queue.limitRefunds.Len()
}

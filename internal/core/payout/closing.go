package payout

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A late refund returns a deposit that arrived after a closing began to pay. Anyone can cause any number of them, so they
// have their own queue, which no other payout waits for (journal/late-refunds.md).

// EnqueueClosingPayout queues payout in the next round, even if its owner has withdrawals in later ones.
func (o *Outbox) EnqueueClosingPayout(payout Payout) { o.enqueueInRound(payout, o.round+1) }

// CountClosingPayouts returns the number of closing payouts that are not sealed.
func (o *Outbox) CountClosingPayouts() int { return o.queue.closingPayoutCount }

// EnqueueLateRefund queues refund, whose Kind must be protocol.DepositRefund, until a SealRequest has AreLateRefundsDue.
func (o *Outbox) EnqueueLateRefund(refund Payout) { o.enqueueInRound(refund, 0) }

// CountLateRefunds returns the number of late refunds that are not sealed.
func (o *Outbox) CountLateRefunds() int { return o.queue.lateByAge.Len() }

// SumLateRefunds returns the part of Unpaid that is in the late refunds that are not sealed.
func (o *Outbox) SumLateRefunds() [protocol.PrimaryAssetsMax]uint64 { return o.queue.lateAmounts }

// sealLateRefunds seals at most one batch, and none while an earlier transfer is outstanding. Its slots alternate between
// the oldest refund and the largest, for the reasons of dequeuePayouts.
func (o *Outbox) sealLateRefunds(request SealRequest) {
	if o.CountLateRefunds() == 0 || o.countOutstandingTransfers() > 0 {
		return
	}
	indexes := [...]*entryIndex{o.queue.lateByAge, o.queue.lateByAmount}
	refunds := make([]Payout, min(o.CountLateRefunds(), ledger.TransfersPerBlockMax))
	for slot := range refunds {
		next, _ := indexes[slot%len(indexes)].Min()
		refunds[slot] = o.removeEntry(next.entry)
	}
	o.appendBatch(request, refunds)
}

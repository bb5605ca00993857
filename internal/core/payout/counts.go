package payout

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// SumRefundsBeforeRotation returns the limit refunds that precede the oldest outstanding rotation, indexed by AssetID.
func (o *Outbox) SumRefundsBeforeRotation() (amounts [protocol.PrimaryAssetsMax]uint64) {
	for _, batch := range o.outstanding[:max(0, slices.IndexFunc(o.outstanding, (*Batch).IsRotation))] {
		for index := range batch.Payouts {
			if payout := &batch.Payouts[index]; payout.Kind == protocol.LimitRefund {
				amounts[payout.Asset] += payout.Amount
			}
		}
	}
	return amounts
}

// CountQueuedOthers returns Stats.QueuedOthers without the late refunds, in constant time.
func (o *Outbox) CountQueuedOthers() int { return o.queue.byRound.Len() }

// CountSlotsBeforeNewRefund returns the number of the ledger's transfer slots that pass before a new limit
// refund: those of the outstanding batches, those that they leave unusable, and the queued limit refunds.
func (o *Outbox) CountSlotsBeforeNewRefund() int {
	return o.countPassedSlots() + o.queue.limitRefunds.Len()
}

// countFreeSlots returns the size, 1 to TransfersPerBlockMax, of the next batch that ends at a block boundary.
func (o *Outbox) countFreeSlots() int { return countSlotsToBoundary(o.countPassedSlots()) }

func countSlotsToBoundary(slotCount int) int {
	return ledger.TransfersPerBlockMax - slotCount%ledger.TransfersPerBlockMax
}

// countPassedSlots returns the transfer slots, used or not, that pass while the ledger fills blocks with the
// outstanding batches in order.
func (o *Outbox) countPassedSlots() int {
	slotCount := 0
	for _, batch := range o.outstanding {
		if freeCount := countSlotsToBoundary(slotCount); len(batch.Payouts) > freeCount {
			slotCount += freeCount
		}
		slotCount += len(batch.Payouts)
	}
	return slotCount
}

// countLimitRefunds returns the number of unsealed limit refunds.
func (o *Outbox) countLimitRefunds() int { return o.queue.limitRefunds.Len() + len(o.newRefunds) }

func (o *Outbox) countCheckpointBatches() int {
	count := 0
	for _, batch := range o.outstanding {
		if batch.IsCheckpointOnly() {
			count++
		}
	}
	return count
}

func (o *Outbox) countOutstandingTransfers() int {
	count := 0
	for _, batch := range o.outstanding {
		count += len(batch.Payouts)
	}
	return count
}

// hasOutstandingRefunds relies on a batch's limit refunds preceding its other payouts.
func (o *Outbox) hasOutstandingRefunds() bool {
	return slices.ContainsFunc(o.outstanding, func(batch *Batch) bool {
		return len(batch.Payouts) > 0 && batch.Payouts[0].Kind == protocol.LimitRefund
	})
}

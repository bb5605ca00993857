package payout

import (
	"iter"

	"github.com/kaldera-market/kaldera/protocol"
)

// Stats summarises an Outbox.
type Stats struct {
	// QueuedLimitRefunds and QueuedOthers count the payouts that are not sealed yet.
	QueuedLimitRefunds   int
	QueuedOthers         int
	OutstandingBatches   int
	OutstandingTransfers int
	// UnpaidLimitRefunds counts queued and sealed limit refunds. OldestLimitRefundHeight is the
	// earliest CauseHeight among them, or 0.
	UnpaidLimitRefunds      int
	OldestLimitRefundHeight uint64
	// AcceptedCount and RefusedCount count the payouts of ListAccepted and ScanRefused.
	AcceptedCount, RefusedCount int
}

// Location is where an unpaid payout waits.
type Location struct {
	Payout Payout
	// Batch is nil until the payout is sealed.
	Batch *Batch
	// TransfersAhead is exact for a sealed payout. For a queued one it is its position in the round
	// robin: a large amount can be paid sooner, and a later limit refund goes ahead of it.
	TransfersAhead int
	// Deferral is set, in place of Batch and TransfersAhead, once the custody contract has accepted the batch.
	Deferral *Deferral
}

// Outstanding returns the sealed batches that the ledger has not executed, in sequence order.
// The slice is immutable.
func (o *Outbox) Outstanding() []*Batch { return o.outstanding }

// NextSequence returns the custody sequence number that the next batch takes.
func (o *Outbox) NextSequence() uint64 { return o.nextSequence }

// Unpaid returns the sum of the queued and the sealed payouts, indexed by AssetID.
func (o *Outbox) Unpaid() [protocol.PrimaryAssetsMax]uint64 { return o.unpaid }

// GetStats returns the outbox's counts, in time proportional to the outstanding transfers.
func (o *Outbox) GetStats() Stats {
	stats := Stats{
		QueuedLimitRefunds:   o.queue.limitRefunds.Len(),
		QueuedOthers:         o.queue.byRound.Len() + o.CountLateRefunds(),
		OutstandingBatches:   len(o.outstanding),
		OutstandingTransfers: o.countOutstandingTransfers(),
		AcceptedCount:        len(o.incomplete.Payouts),
		RefusedCount:         o.CountRefused(),
	}
	addRefunds := func(count int, causeHeight uint64) {
		if stats.UnpaidLimitRefunds == 0 {
			stats.OldestLimitRefundHeight = causeHeight
		}
		stats.UnpaidLimitRefunds += count
	}
	for _, batch := range o.outstanding {
		if refunds := batch.listLimitRefunds(); len(refunds) > 0 {
			addRefunds(len(refunds), refunds[0].CauseHeight)
		}
	}
	if oldest, found := o.queue.limitRefunds.Min(); found {
		addRefunds(stats.QueuedLimitRefunds, oldest.entry.CauseHeight)
	}
	return stats
}

// Find locates an unpaid payout, in time proportional to the outstanding transfers.
func (o *Outbox) Find(id protocol.PayoutID) (Location, bool) {
	if e, found := o.queue.byID[id]; found {
		return Location{Payout: e.Payout, TransfersAhead: o.countOutstandingTransfers() + o.queue.countAhead(e)}, true
	}
	transfersAhead, prefix := 0, getIDPrefix(&id)
	for _, batch := range o.outstanding {
		for index, candidate := range batch.idPrefixes {
			if candidate == prefix && batch.Payouts[index].ID == id {
				return Location{Payout: batch.Payouts[index], Batch: batch, TransfersAhead: transfersAhead + index}, true
			}
		}
		transfersAhead += len(batch.Payouts)
	}
	if deferral := o.findDeferral(id); deferral != nil {
		return Location{Payout: deferral.Payout, Deferral: deferral}, true
	}
	return Location{}, false
}

// All iterates over every queued and sealed payout in the order of Location.TransfersAhead.
func (o *Outbox) All() iter.Seq[Payout] {
	return func(yield func(Payout) bool) {
		for _, batch := range o.outstanding {
			for _, payout := range batch.Payouts {
				if !yield(payout) {
					return
				}
			}
		}
		o.queue.scanEntries(func(e *entry) bool { return yield(e.Payout) })
	}
}

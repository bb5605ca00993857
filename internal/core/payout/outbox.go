package payout

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Outbox holds every payout that has not reached its recipient. Its read methods are safe for
// concurrent use between blocks.
type Outbox struct {
	chainID ledger.ChainID
	custody ledger.Address
	catalog protocol.Catalog

	summary
	queue *queue
	undo  *Undo
	// newRefunds holds the current block's limit refunds until Seal, which puts most of them into
	// batches at once. newRefundsEnd is the entry sequence number after the last of them.
	newRefunds    []Payout
	newRefundsEnd uint64
}

// summary is the state outside the queue. An Undo keeps a copy of it.
type summary struct {
	// nextSequence is the custody sequence number of the next batch.
	nextSequence      uint64
	nextEntrySequence uint64
	// round is the round of the entry that the round robin served last.
	round uint64
	// outstanding is in sequence order. Its elements are never overwritten, so copies stay valid.
	outstanding []*Batch
	// unpaid sums the queued and the outstanding payouts by asset.
	unpaid [protocol.PrimaryAssetsMax]uint64
	// refused is nil on the simulated ledger, which defers no payment.
	refused    *refusedSet
	incomplete incompleteBatch
}

// Undo reverses the changes of one block.
type Undo struct {
	summary  summary
	inserted []*entry
	removed  []*entry
}

// NewOutbox returns the empty outbox of genesis.
func NewOutbox(genesis *protocol.Genesis) *Outbox {
	o := &Outbox{
		chainID: genesis.ChainID,
		custody: genesis.Custody.Address,
		catalog: genesis.SelectPrimary(),
		summary: summary{nextSequence: genesis.Custody.Sequence},
		queue:   newQueue(),
	}
	if genesis.EVM != nil {
		o.refused = newEmptyRefusedSet()
	}
	return o
}

// BeginBlock must precede a block's changes. It returns the record that collects their inverse.
func (o *Outbox) BeginBlock() *Undo {
	o.undo = &Undo{summary: o.summary}
	return o.undo
}

// Rollback reverses the newest block, whose record is undo.
func (o *Outbox) Rollback(undo *Undo) {
	// An entry can be both inserted and removed in one block, so the removals are reversed first.
	for _, e := range undo.removed {
		o.queue.insert(e)
	}
	for _, e := range undo.inserted {
		o.queue.remove(e)
	}
	o.summary, o.undo = undo.summary, nil
}

// HasCapacity reports whether owner may queue a withdrawal or a deposit refund. An owner with none
// queued always may, so that filling the queue cannot lock anyone out.
func (o *Outbox) HasCapacity(owner ledger.Address, queueMax uint64) bool {
	return uint64(o.queue.byRound.Len()) < queueMax || o.queue.findLastRound(owner) == 0
}

// Enqueue queues a withdrawal or a deposit refund. Each owner has one payout in a round, and a new
// payout never joins the round in progress, so every round ends and no payout starves.
func (o *Outbox) Enqueue(payout Payout) {
	o.enqueueInRound(payout, max(o.round, o.queue.findLastRound(payout.Owner))+1)
}

func (o *Outbox) enqueueInRound(payout Payout, round uint64) {
	o.insertEntry(&entry{Payout: payout, sequence: o.nextEntrySequence, round: round})
	o.nextEntrySequence++
	o.unpaid[payout.Asset] += payout.Amount
}

// EnqueueLimitRefunds queues copies of the count refunds of one eviction behind those of earlier evictions,
// largest first. It returns them in that order, which the caller must not modify. Seal must follow in the same block.
func (o *Outbox) EnqueueLimitRefunds(count int, getRefund func(index int) *Payout) []Payout {
	refunds := sortRefunds(count, getRefund)
	o.queueNewRefunds()
	for index := range refunds {
		o.unpaid[refunds[index].Asset] += refunds[index].Amount
	}
	o.nextEntrySequence += uint64(len(refunds))
	o.newRefunds, o.newRefundsEnd = refunds, o.nextEntrySequence
	return refunds
}

// sortRefunds returns copies of count refunds by descending amount, and then by ID.
func sortRefunds(count int, getRefund func(index int) *Payout) []Payout {
	const prefixBits, refundsPerTask = 20, 4096
	entries := make([]dense.SortEntry, count)
	dense.ProcessInParallel(count, refundsPerTask, func(first, end int) {
		for index := first; index < end; index++ {
			refund := getRefund(index)
			entries[index] = dense.SortEntry{Major: ^refund.Amount, Minor: uint64(getIDPrefix(&refund.ID) >> (32 - prefixBits)), Value: uint32(index)}
		}
	})
	dense.SortEntries(entries)
	sorted := make([]Payout, count)
	dense.ProcessInParallel(count, refundsPerTask, func(first, end int) {
		var queue dense.PrefetchQueue
		queue.ProcessInStages(first, end,
			func(index int) { dense.Prefetch(&queue, getRefund(int(entries[index].Value))) },
			func(index int) { sorted[index] = *getRefund(int(entries[index].Value)) })
	})
	for first, end := 0, 0; first < len(entries); first = end {
		for end < len(entries) && entries[end].Major == entries[first].Major && entries[end].Minor == entries[first].Minor {
			end++
		}
		slices.SortFunc(sorted[first:end], func(a, b Payout) int { return slices.Compare(a.ID[:], b.ID[:]) })
	}
	return sorted
}

func (o *Outbox) queueNewRefunds() {
	for index, refund := range o.newRefunds {
		o.insertEntry(&entry{Payout: refund, sequence: o.newRefundsEnd - uint64(len(o.newRefunds)-index)})
	}
	o.newRefunds = nil
}

func (o *Outbox) insertEntry(e *entry) {
	o.queue.insert(e)
	o.undo.inserted = append(o.undo.inserted, e)
}

func (o *Outbox) removeEntry(e *entry) Payout {
	o.queue.remove(e)
	o.undo.removed = append(o.undo.removed, e)
	return e.Payout
}

// MatchExecuted removes and returns the batch that the ledger executed as transactionID. The ledger
// executes sequence numbers in order, so anything but the oldest outstanding batch is a theft.
func (o *Outbox) MatchExecuted(transactionID ledger.Hash) (*Batch, bool) {
	if len(o.outstanding) == 0 || o.outstanding[0].ID != transactionID {
		return nil, false
	}
	batch := o.outstanding[0]
	o.outstanding = slices.Clone(o.outstanding[1:])
	for _, payout := range batch.Payouts {
		o.unpaid[payout.Asset] -= payout.Amount
	}
	return batch, true
}

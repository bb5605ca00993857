package payout

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The simulated ledger makes a batch's transfers when it executes the batch. The custody contract of an EVM chain can run
// out of gas, and its token can refuse a transfer. So there a payout stays in the outbox until a report shows its payment.

// Payment is consecutive transfers of one batch that have reached their recipients.
type Payment struct {
	BatchID    ledger.Hash
	FirstIndex int
	Payouts    []Payout
}

// Deferral is a payout whose batch the contract has accepted, and whose coins are still in the contract.
type Deferral struct {
	Payout
	BatchID ledger.Hash
	// Index is that of the batch's transfer.
	Index int
	// RefusedHeight is the block in which the token refused the transfer, or 0 until the contract has attempted it.
	RefusedHeight uint64
}

// incompleteBatch is the transfers of the latest batch that the contract has not attempted. It accepts no other meanwhile.
type incompleteBatch struct {
	Payment
	sequence uint64
}

func (b *incompleteBatch) getDeferral(offset int) Deferral {
	return Deferral{Payout: b.Payouts[offset], BatchID: b.BatchID, Index: b.FirstIndex + offset}
}

// refusedSet holds the refused payouts. It is immutable, and a copy shares its nodes.
type refusedSet struct {
	byID, byRecipient *btree.BTreeG[*Deferral]
	getDigest         func() ledger.Hash
}

func isLessByID(a, b *Deferral) bool { return bytes.Compare(a.ID[:], b.ID[:]) < 0 }

func isLessByRecipient(a, b *Deferral) bool {
	return cmp.Or(a.To.Compare(b.To), cmp.Compare(a.Asset, b.Asset), bytes.Compare(a.ID[:], b.ID[:])) < 0
}

func newRefusedSet(byID, byRecipient *btree.BTreeG[*Deferral]) *refusedSet {
	set := &refusedSet{byID: byID, byRecipient: byRecipient}
	set.getDigest = sync.OnceValue(func() ledger.Hash { return ledger.ComputeDigest("kaldera/refused-payouts", "", set.appendTo(nil)) })
	return set
}

func newEmptyRefusedSet() *refusedSet {
	options := btree.Options{NoLocks: true}
	return newRefusedSet(btree.NewBTreeGOptions(isLessByID, options), btree.NewBTreeGOptions(isLessByRecipient, options))
}

// applyChanges returns a set that has added and lacks removed.
func (s *refusedSet) applyChanges(added, removed []Deferral) *refusedSet {
	if len(added)+len(removed) == 0 {
		return s
	}
	next := newRefusedSet(s.byID.Copy(), s.byRecipient.Copy())
	for _, deferral := range added {
		next.byID.Set(&deferral)
		next.byRecipient.Set(&deferral)
	}
	for index := range removed {
		next.byID.Delete(&removed[index])
		next.byRecipient.Delete(&removed[index])
	}
	return next
}

func (s *refusedSet) scanRecipient(recipient ledger.Address, coin protocol.AssetID) iter.Seq[Deferral] {
	return func(yield func(Deferral) bool) {
		s.byRecipient.Ascend(&Deferral{Payout: Payout{To: recipient, Asset: coin}}, func(refused *Deferral) bool {
			return refused.To == recipient && refused.Asset == coin && yield(*refused)
		})
	}
}

// AcceptBatch must follow MatchExecuted. It returns the payments that the execution alone has made.
func (o *Outbox) AcceptBatch(batch *Batch) []Payment {
	payment := Payment{BatchID: batch.ID, Payouts: batch.Payouts}
	if o.refused == nil {
		return []Payment{payment}
	}
	o.incomplete = incompleteBatch{payment, batch.Transaction.Sequence}
	return nil
}

// ApplyReport takes a report of the block at height. It ignores that of an unsealed batch.
func (o *Outbox) ApplyReport(report protocol.PaymentReport, height uint64) (payments []Payment, refused []Deferral) {
	if o.refused == nil {
		return nil, nil
	}
	switch report := report.(type) {
	case protocol.TransferReport:
		return o.applyTransfers(report, height)
	case protocol.ClaimReport:
		if coin, isListed := o.catalog.FindCoin(report.Coin); isListed {
			claimed := slices.Collect(o.refused.scanRecipient(report.Recipient, coin))
			for _, deferral := range claimed {
				payments = append(payments, Payment{BatchID: deferral.BatchID, FirstIndex: deferral.Index, Payouts: []Payout{deferral.Payout}})
			}
			o.refused = o.refused.applyChanges(nil, claimed)
		}
	}
	return payments, nil
}

func (o *Outbox) applyTransfers(report protocol.TransferReport, height uint64) (payments []Payment, refused []Deferral) {
	batch := &o.incomplete
	if report.Sequence != batch.sequence || report.FirstIndex != batch.FirstIndex || report.EndIndex > batch.FirstIndex+len(batch.Payouts) {
		return nil, nil
	}
	takeTransfers := func(count int) Payment {
		taken := Payment{BatchID: batch.BatchID, FirstIndex: batch.FirstIndex, Payouts: batch.Payouts[:count]}
		batch.FirstIndex, batch.Payouts = batch.FirstIndex+count, batch.Payouts[count:]
		return taken
	}
	for _, index := range report.RefusedIndexes {
		payments = append(payments, takeTransfers(index-batch.FirstIndex))
		deferral := batch.getDeferral(0)
		deferral.RefusedHeight = height
		refused = append(refused, deferral)
		takeTransfers(1)
	}
	o.refused = o.refused.applyChanges(refused, nil)
	return append(payments, takeTransfers(report.EndIndex-batch.FirstIndex)), refused
}

// ListAccepted returns the payouts that wait for the contract's resumeBatch.
func (o *Outbox) ListAccepted() (accepted []Deferral) {
	for offset := range o.incomplete.Payouts {
		accepted = append(accepted, o.incomplete.getDeferral(offset))
	}
	return accepted
}

// ScanRefused iterates over the payouts that wait for the contract's claimPayment, by ID.
func (o *Outbox) ScanRefused(yield func(Deferral) bool) {
	if o.refused != nil {
		o.refused.byID.Scan(func(refused *Deferral) bool { return yield(*refused) })
	}
}

// CountRefused returns the number of payouts of ScanRefused.
func (o *Outbox) CountRefused() int {
	if o.refused == nil {
		return 0
	}
	return o.refused.byID.Len()
}

// HasRefusalCapacity reports whether owner may withdraw coin to recipient. Only a claim removes a refused payout. So beyond
// countMax of them, an owner may withdraw only to itself, and only while the token has not refused it.
func (o *Outbox) HasRefusalCapacity(owner, recipient ledger.Address, coin protocol.AssetID, countMax uint64) bool {
	if o.refused == nil || uint64(o.CountRefused()) < countMax {
		return true
	}
	for range o.refused.scanRecipient(owner, coin) {
		return false
	}
	return recipient == owner
}

func (o *Outbox) findDeferral(id protocol.PayoutID) *Deferral {
	if o.refused == nil {
		return nil
	}
	if offset := slices.IndexFunc(o.incomplete.Payouts, func(payout Payout) bool { return payout.ID == id }); offset >= 0 {
		return new(o.incomplete.getDeferral(offset))
	}
	refused, _ := o.refused.byID.Get(&Deferral{Payout: Payout{ID: id}})
	return refused
}

// appendDeferrals appends nothing on the simulated ledger. For a hash, it replaces the refused payouts by their digest.
func (o *Outbox) appendDeferrals(buffer []byte, isForHash bool) []byte {
	if o.refused == nil {
		return buffer
	}
	batch := &o.incomplete
	if buffer = codec.AppendCount(buffer, len(batch.Payouts)); len(batch.Payouts) > 0 {
		buffer = codec.AppendUint(codec.AppendCount(append(buffer, batch.BatchID[:]...), batch.FirstIndex), batch.sequence)
	}
	for index := range batch.Payouts {
		buffer = batch.Payouts[index].appendTo(buffer)
	}
	if isForHash {
		digest := o.refused.getDigest()
		return append(buffer, digest[:]...)
	}
	return o.refused.appendTo(buffer)
}

func (s *refusedSet) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, s.byID.Len())
	for refused := range s.byID.Scan {
		buffer = append(refused.appendTo(buffer), refused.BatchID[:]...)
		buffer = codec.AppendUint(codec.AppendCount(buffer, refused.Index), refused.RefusedHeight)
	}
	return buffer
}

func (o *Outbox) readDeferrals(reader *codec.Reader, refusedCountMax int) {
	if o.refused == nil {
		return
	}
	readIndex := func() int { return int(min(reader.ReadUint(), ledger.TransfersPerBlockMax)) }
	batch := &o.incomplete
	if batch.Payouts = make([]Payout, reader.ReadCount("accepted payouts", ledger.TransfersPerBlockMax)); len(batch.Payouts) > 0 {
		reader.ReadFixed(batch.BatchID[:])
		batch.FirstIndex, batch.sequence = readIndex(), reader.ReadUint()
	}
	for index := range batch.Payouts {
		batch.Payouts[index] = o.readPayout(reader)
	}
	var refused []Deferral
	for count := reader.ReadCount("refused payouts", refusedCountMax); count > 0 && reader.Err() == nil; count-- {
		deferral := Deferral{Payout: o.readPayout(reader)}
		reader.ReadFixed(deferral.BatchID[:])
		deferral.Index, deferral.RefusedHeight = readIndex(), reader.ReadUint()
		if len(refused) > 0 && !isLessByID(&refused[len(refused)-1], &deferral) {
			reader.Failf("refused payout %s is not in ascending order", deferral.ID)
		}
		refused = append(refused, deferral)
	}
	o.refused = o.refused.applyChanges(refused, nil)
}

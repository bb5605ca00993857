package payout

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkpointMarker is no valid payout count. It precedes the checkpoint and the count of a batch that has one,
// so batches with and without a checkpoint can be outstanding together.
const checkpointMarker = ledger.TransfersPerBlockMax + 1

// outcomesMarker likewise precedes the outcome commitment, and then the checkpointMarker, of a batch that has one.
const outcomesMarker = checkpointMarker + 1

// ComputeHash commits to everything that AppendTo encodes. It rehashes only the changed leaves.
func (o *Outbox) ComputeHash() ledger.Hash {
	buffer := o.appendCounters(nil)
	for _, batch := range o.outstanding {
		buffer = append(buffer, batch.digest[:]...)
	}
	queueRoot := o.queue.computeRoot()
	return ledger.ComputeDigest("kaldera/outbox", o.chainID, o.appendDeferrals(buffer, true), queueRoot[:])
}

// AppendTo appends the encoding of the outbox to buffer, for a snapshot.
func (o *Outbox) AppendTo(buffer []byte) []byte {
	snapshot := o.CaptureSnapshot()
	for part := range snapshot.CountParts() {
		buffer = snapshot.AppendPart(buffer, part)
	}
	return buffer
}

// entriesPerPart queued payouts take as long to encode as a full batch.
const entriesPerPart = ledger.TransfersPerBlockMax

// Snapshot is an Outbox as it was at CaptureSnapshot. It shares the batches and the queued payouts, which are immutable.
type Snapshot struct {
	counters, deferrals []byte
	batches             []*Batch
	entries             []*entry
}

// CaptureSnapshot encodes no batch and no queued payout.
func (o *Outbox) CaptureSnapshot() *Snapshot {
	return &Snapshot{
		counters: o.appendCounters(nil), deferrals: o.appendDeferrals(nil, false), batches: o.outstanding,
		entries: slices.AppendSeq(make([]*entry, 0, len(o.queue.byID)), o.queue.scanEntries),
	}
}

// CountParts returns the number of parts of the encoding.
func (s *Snapshot) CountParts() int { return 1 + len(s.batches) + len(s.entries)/entriesPerPart + 1 }

// AppendPart appends one part of the encoding.
func (s *Snapshot) AppendPart(buffer []byte, part int) []byte {
	if part == 0 {
		return append(buffer, s.counters...)
	}
	if part <= len(s.batches) {
		return s.batches[part-1].appendTo(buffer)
	}
	first := (part - 1 - len(s.batches)) * entriesPerPart
	if first == 0 {
		buffer = codec.AppendCount(buffer, len(s.entries))
	}
	for _, e := range s.entries[first:min(first+entriesPerPart, len(s.entries))] {
		buffer = e.appendTo(buffer)
	}
	if part == s.CountParts()-1 {
		buffer = append(buffer, s.deferrals...)
	}
	return buffer
}

func (o *Outbox) appendCounters(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, o.nextSequence-uint64(len(o.outstanding)))
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.nextEntrySequence), o.round)
	return codec.AppendCount(buffer, len(o.outstanding))
}

// ReadOutbox reads the result of AppendTo and reports errors through reader. It accepts any input
// without panicking; the result is valid only if its hash is that of a replayed state.
func ReadOutbox(reader *codec.Reader, genesis *protocol.Genesis) *Outbox {
	o := NewOutbox(genesis)
	o.nextSequence, o.nextEntrySequence, o.round = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	countMax := genesis.ComputeRecordCountMax(protocol.PayoutQueueMax)
	for count := reader.ReadCount("batches", countMax); count > 0 && reader.Err() == nil; count-- {
		if countMax -= o.readBatch(reader); countMax < 0 {
			reader.Failf("the batches have %d payouts more than the genesis allows", -countMax)
		}
	}
	if reader.Err() != nil {
		return o
	}
	o.completeBatches(o.outstanding)
	sequences := make(map[uint64]bool)
	for count := reader.ReadCount("queued payouts", max(countMax, 0)); count > 0 && reader.Err() == nil; count-- {
		e := &entry{sequence: reader.ReadUint(), round: reader.ReadUint(), Payout: o.readPayout(reader)}
		if sequences[e.sequence] || o.queue.byID[e.ID] != nil {
			reader.Failf("payout %s with sequence %d is duplicated", e.ID, e.sequence)
		}
		sequences[e.sequence] = true
		o.queue.insert(e)
	}
	o.readDeferrals(reader, 2*genesis.ComputeRecordCountMax(protocol.PayoutQueueMax))
	for payout := range o.All() {
		o.unpaid[payout.Asset] += payout.Amount
	}
	return o
}

func (b *Batch) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, b.Transaction.AuthorityVersion)
	buffer = codec.AppendUint(b.Authority.AppendTo(buffer), b.Transaction.Anchor.Height)
	buffer = append(buffer, b.Transaction.Anchor.Hash[:]...)
	if !b.Outcomes.Chain.IsZero() {
		buffer = append(codec.AppendUint(codec.AppendCount(buffer, outcomesMarker), b.Outcomes.Height), b.Outcomes.Chain[:]...)
	}
	if !b.Checkpoint.IsZero() {
		buffer = protocol.AppendCheckpoint(codec.AppendCount(buffer, checkpointMarker), b.Checkpoint)
		buffer = codec.AppendBool(buffer, b.IsCheckpointOnly())
	}
	buffer = codec.AppendCount(buffer, len(b.Payouts))
	if b.IsRotation() {
		return b.Transaction.Operations[0].Authority.AppendTo(buffer)
	}
	for index := range b.Payouts {
		buffer = b.Payouts[index].appendTo(buffer)
	}
	return buffer
}

// readBatch returns the number of payouts that it has read.
func (o *Outbox) readBatch(reader *codec.Reader) int {
	request := SealRequest{AuthorityVersion: reader.ReadUint(), Authority: ledger.ReadAuthority(reader)}
	request.Anchor.Height = reader.ReadUint()
	reader.ReadFixed(request.Anchor.Hash[:])
	payoutCount := reader.ReadUint()
	if payoutCount == outcomesMarker {
		request.Outcomes.Height = reader.ReadUint()
		reader.ReadFixed(request.Outcomes.Chain[:])
		if payoutCount = reader.ReadUint(); request.Outcomes.Chain.IsZero() || payoutCount != checkpointMarker {
			reader.Failf("batch has an outcome commitment that is zero or precedes no checkpoint")
			return 0
		}
	}
	isCheckpointOnly := false
	if payoutCount == checkpointMarker {
		request.Checkpoint = protocol.ReadCheckpoint(reader)
		isCheckpointOnly = reader.ReadBool()
		payoutCount = reader.ReadUint()
		if request.Checkpoint.IsZero() || (isCheckpointOnly && payoutCount > 0) {
			reader.Failf("batch with %d payouts has an invalid checkpoint", payoutCount)
			return 0
		}
	}
	if payoutCount > ledger.TransfersPerBlockMax {
		reader.Failf("batch has %d payouts, the maximum is %d", payoutCount, ledger.TransfersPerBlockMax)
		return 0
	}
	payouts := make([]Payout, payoutCount)
	if payoutCount == 0 && !isCheckpointOnly {
		request.NextAuthority = ledger.ReadAuthority(reader)
	}
	for index := range payouts {
		payouts[index] = o.readPayout(reader)
	}
	o.appendBatch(request, payouts)
	return len(payouts)
}

func (e *entry) appendTo(buffer []byte) []byte {
	return e.Payout.appendTo(codec.AppendUint(codec.AppendUint(buffer, e.sequence), e.round))
}

func (p *Payout) appendTo(buffer []byte) []byte {
	buffer = append(append(append(buffer, p.ID[:]...), p.Owner[:]...), p.To[:]...)
	buffer = codec.AppendUint(append(buffer, byte(p.Kind), byte(p.Asset)), p.Amount)
	return codec.AppendBytes(codec.AppendUint(buffer, p.CauseHeight), p.Memo)
}

func (o *Outbox) readPayout(reader *codec.Reader) (p Payout) {
	reader.ReadFixed(p.ID[:])
	reader.ReadFixed(p.Owner[:])
	reader.ReadFixed(p.To[:])
	p.Kind, p.Asset = protocol.PayoutKind(reader.ReadUint8()), protocol.AssetID(reader.ReadUint8())
	p.Amount, p.CauseHeight = reader.ReadUint(), reader.ReadUint()
	p.Memo = reader.ReadString("payout memo", protocol.WithdrawalMemoBytesMax)
	if !o.catalog.IsCoin(p.Asset) {
		reader.Failf("payout %s has asset %d, which is not a coin", p.ID, p.Asset)
		return Payout{}
	}
	return p
}

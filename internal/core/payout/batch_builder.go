package payout

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// batchesPerTask batches share one scratch buffer.
const batchesPerTask = 16

// appendBatch seals the rotation of request if it has one, and otherwise payouts. The batch lacks its transfers and
// its hashes until completeBatches.
func (o *Outbox) appendBatch(request SealRequest, payouts []Payout) {
	var operations []ledger.Operation
	if request.NextAuthority != nil {
		operations = append(operations, ledger.Operation{Authority: request.NextAuthority})
	}
	if !request.Outcomes.Chain.IsZero() {
		operations = append(operations, ledger.Operation{Data: protocol.EncodeOutcomeData(request.Outcomes)})
	}
	if !request.Checkpoint.IsZero() {
		operations = append(operations, ledger.Operation{Data: protocol.EncodeCheckpointData(request.Checkpoint)})
	}
	o.outstanding = append(o.outstanding, &Batch{
		Authority: request.Authority, Payouts: payouts, Checkpoint: request.Checkpoint, Outcomes: request.Outcomes,
		Transaction: ledger.Transaction{
			Sender:           o.custody,
			Lane:             protocol.LaneTransfer,
			Sequence:         o.nextSequence,
			AuthorityVersion: request.AuthorityVersion,
			Anchor:           request.Anchor,
			Operations:       operations,
		},
	})
	o.nextSequence++
}

// completeBatches does the work of appendBatch that grows with the payouts. One eviction can seal thousands of batches,
// so it uses every core.
func (o *Outbox) completeBatches(batches []*Batch) {
	dense.ProcessInParallel(len(batches), batchesPerTask, func(first, end int) {
		var buffer []byte
		for _, batch := range batches[first:end] {
			buffer = o.prependTransfers(batch, buffer[:0])
			buffer = batch.Transaction.AppendTo(buffer[:0])
			batch.ID = ledger.ComputeTransactionID(o.chainID, buffer)
			buffer = batch.appendTo(buffer[:0])
			batch.digest = sha256.Sum256(buffer)
			batch.idPrefixes = make([]uint32, len(batch.Payouts))
			for index := range batch.Payouts {
				batch.idPrefixes[index] = getIDPrefix(&batch.Payouts[index].ID)
			}
		}
	})
}

func getIDPrefix(id *protocol.PayoutID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// prependTransfers gives batch one operation for each payout. All share one array and one string. It returns buffer,
// which it uses as scratch memory.
func (o *Outbox) prependTransfers(batch *Batch, buffer []byte) []byte {
	var memoOffsets [ledger.TransfersPerBlockMax + 1]int
	for index := range batch.Payouts {
		payout := &batch.Payouts[index]
		buffer = protocol.PayoutMemo{Kind: payout.Kind, ID: payout.ID, Text: payout.Memo}.AppendTo(buffer)
		memoOffsets[index+1] = len(buffer)
	}
	memos, transfers := string(buffer), make([]ledger.Transfer, len(batch.Payouts))
	operations := make([]ledger.Operation, len(transfers), len(transfers)+len(batch.Transaction.Operations))
	for index := range transfers {
		payout, transfer := &batch.Payouts[index], &transfers[index]
		transfer.To, transfer.Coin, transfer.Amount = payout.To, o.catalog.Assets[payout.Asset].Symbol, payout.Amount
		transfer.Memo = memos[memoOffsets[index]:memoOffsets[index+1]]
		operations[index].Transfer = transfer
	}
	batch.Transaction.Operations = append(operations, batch.Transaction.Operations...)
	return buffer
}

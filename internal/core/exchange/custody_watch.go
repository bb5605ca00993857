package exchange

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CustodyWatch follows custody through the blocks that a State cannot apply because it lacks their rules. It
// recognizes only the batches that were outstanding, so it cannot tell a payout of the new rules from a theft.
type CustodyWatch struct {
	// UnsealedCount counts the other custody transactions. FirstUnsealed is the evidence of the first, or nil.
	UnsealedCount uint64
	FirstUnsealed *event.Theft
	// UnsealedAmounts sums their transfers by asset.
	UnsealedAmounts [protocol.PrimaryAssetsMax]uint64

	state       *State
	outstanding []*payout.Batch
}

// WatchCustody returns a CustodyWatch of the blocks after s, which must not change any more.
func (s *State) WatchCustody() *CustodyWatch {
	return &CustodyWatch{state: s, outstanding: s.outbox.Outstanding()}
}

// ObserveFinalBlock takes the next block and returns the outstanding batches that it executed.
func (w *CustodyWatch) ObserveFinalBlock(block *ledger.Block) (executed []*payout.Batch) {
	for index := range block.Transactions {
		transaction := &block.Transactions[index]
		if transaction.Sender != w.state.custody {
			continue
		}
		id := transaction.ComputeID(w.state.chainID)
		// A theft can take the sequence number of the oldest batch, and leave the later ones valid.
		if batchIndex := slices.IndexFunc(w.outstanding, func(batch *payout.Batch) bool { return batch.ID == id }); batchIndex >= 0 {
			executed = append(executed, w.outstanding[batchIndex])
			w.outstanding = slices.Concat(w.outstanding[:batchIndex], w.outstanding[batchIndex+1:])
			continue
		}
		if w.FirstUnsealed == nil {
			w.FirstUnsealed = &event.Theft{Height: block.Height, TransactionID: id, Signers: w.state.ListSigners(transaction)}
		}
		w.addUnsealed(transaction.Operations)
	}
	return executed
}

func (w *CustodyWatch) addUnsealed(operations []ledger.Operation) {
	w.UnsealedCount++
	for _, operation := range operations {
		transfer := operation.Transfer
		if transfer == nil || transfer.To == w.state.custody {
			continue
		}
		if coin, isListed := w.state.catalog.FindCoin(transfer.Coin); isListed {
			w.UnsealedAmounts[coin] += min(transfer.Amount, math.MaxUint64-w.UnsealedAmounts[coin])
		}
	}
}

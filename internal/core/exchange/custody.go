package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// matchCustodyTransactions records the batches that the block executed and their payments, and the first
// custody transaction that is not a sealed batch as a theft.
func (x *executor) matchCustodyTransactions() {
	for index := range x.events.Source.Transactions {
		transaction := &x.events.Source.Transactions[index]
		if transaction.Sender != x.custody {
			if protocol.IsReportTransaction(&transaction.Transaction) {
				payments, refused := x.outbox.ApplyReport(protocol.DecodePaymentReport(&transaction.Transaction), x.checkpoint.Height)
				x.events.Payments, x.events.Deferrals = append(x.events.Payments, payments...), append(x.events.Deferrals, refused...)
			}
			continue
		}
		id := transaction.ComputeID(x.chainID)
		if batch, isSealed := x.outbox.MatchExecuted(id); isSealed {
			x.events.Executed = append(x.events.Executed, batch)
			x.events.Payments = append(x.events.Payments, x.outbox.AcceptBatch(batch)...)
		} else if x.theft == nil {
			x.theft = &event.Theft{Height: x.checkpoint.Height, TransactionID: id, Signers: x.ListSigners(transaction)}
		}
	}
	if len(x.events.Executed) > 0 {
		x.events.Deferrals = append(x.events.Deferrals, x.outbox.ListAccepted()...)
	}
}

// ListSigners returns the owners of the keys that signed a custody transaction.
// Only sealed rotations may have changed the authority before it.
func (s *State) ListSigners(transaction *ledger.IncludedTransaction) []ledger.Address {
	set, found := s.registry.FindSet(transaction.AuthorityVersion)
	if !found {
		return nil
	}
	var owners []ledger.Address
	for index, member := range set.ListKeyHolders() {
		if transaction.Signers.Has(index) {
			owners = append(owners, member.Owner)
		}
	}
	return owners
}

// IsCustodyFrozen reports whether the oldest batch has been unpaid for so long that matching stops.
func (s *State) IsCustodyFrozen() bool {
	outstanding := s.outbox.Outstanding()
	return len(outstanding) > 0 && s.registry.IsFrozenSince(outstanding[0].Transaction.Anchor.Height)
}

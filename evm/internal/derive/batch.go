package derive

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/ledger"
)

// UndecodableData ends a custody transaction that stands for one that the ledger cannot hold. No sealed batch has it, so
// the nodes report a theft by the transaction's signers.
const UndecodableData = "undecodable batch"

// applyBatch includes the contract's own bytes, so the id is the one that the signers have signed.
func (b *builder) applyBatch(event *contracts.BatchAccepted) {
	if !reserveBudget(&b.batchCount, 1, batchCountMax) {
		return
	}
	transaction, err := ledger.DecodeTransaction(event.Transaction)
	if err != nil || transaction.Sender != b.custody {
		transaction = b.newMarkedTransaction(salvageOperations(event.Transaction))
	}
	// The budget changes what the block shows, but not custody's state.
	operations := transaction.Operations
	if !reserveBudget(&b.batchBytes, ComputeCost(transaction), batchBytesMax) {
		transaction = b.newMarkedTransaction(nil)
	}
	b.block.Transactions = append(b.block.Transactions, ledger.IncludedTransaction{Transaction: *transaction, Signers: event.ConvertSigners()})
	b.tip.Sequence, b.tip.BatchHeight = b.tip.Sequence+1, b.tip.Height
	for _, operation := range operations {
		if operation.Authority != nil {
			b.replaceAuthority(operation.Authority)
		} else if transfer := operation.Transfer; transfer != nil && transfer.To != b.custody {
			if coinIndex := b.FindCoin(transfer.Coin); coinIndex >= 0 {
				b.tip.Balances[coinIndex] -= min(transfer.Amount, b.tip.Balances[coinIndex])
			}
		}
	}
}

func (b *builder) newMarkedTransaction(operations []ledger.Operation) *ledger.Transaction {
	operations = append(operations, ledger.Operation{Data: []byte(UndecodableData)})
	return &ledger.Transaction{Sender: b.custody, Sequence: b.tip.Sequence, AuthorityVersion: b.tip.AuthorityVersion, Operations: operations}
}

// salvageOperations returns the rotation and the transfers of a batch without its memos. The contract checks everything
// but their UTF-8, so thieves could otherwise hide what they have taken.
func salvageOperations(encoded []byte) (operations []ledger.Operation) {
	reader := codec.NewReader(encoded)
	reader.ReadFixed(make([]byte, ledger.AddressSize+1))
	for range 5 { // The sequence number, the authority version, the expiry height, the flags and the anchor's height.
		reader.ReadUint()
	}
	reader.ReadFixed(make([]byte, len(ledger.Hash{})))
	for index := range reader.ReadCount("operations", ledger.OperationsMax) {
		switch kind := ledger.OperationKind(reader.ReadUint8()); {
		case kind == ledger.KindSetAuthority && index == 0:
			operations = append(operations, ledger.Operation{Authority: ledger.ReadAuthority(reader)})
		case kind == ledger.KindTransfer && len(operations) <= ledger.TransfersPerBlockMax:
			transfer := new(ledger.Transfer)
			reader.ReadFixed(transfer.To[:])
			transfer.Coin, transfer.Amount = reader.ReadString("coin", ledger.CoinBytesMax), reader.ReadUint()
			reader.ReadBytes("memo", ledger.MemoBytesMax)
			operations = append(operations, ledger.Operation{Transfer: transfer})
		default:
			reader.ReadBytes("data", ledger.DataBytesMax)
		}
	}
	if reader.Finish() != nil {
		return nil
	}
	return operations
}

func (b *builder) replaceAuthority(next *ledger.Authority) {
	previous := b.tip.Keys.Authority
	for _, authority := range []*ledger.Authority{previous, next} {
		for _, seat := range authority.Keys {
			if key := b.tables.GetSubstitute(seat.Owner); !key.IsZero() && next.EndsSubstitute(previous, seat.Owner, key) {
				b.tables.SetSubstitute(seat.Owner, ledger.PublicKey{})
			}
		}
	}
	b.tip.Keys.Authority, b.hasKeyChange = next, true
	b.tip.AuthorityVersion++
}

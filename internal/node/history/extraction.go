package history

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Extraction is a block's Records together with its ledger transactions. It is immutable.
type Extraction struct {
	*Records
	extractor extractor
}

// ExtractBlock returns the extraction of block.
func ExtractBlock(genesis *protocol.Genesis, block *event.Block) Extraction {
	source := newExtractor(genesis, block)
	return Extraction{Records: source.extractRecords(), extractor: source}
}

// GetSource returns the ledger block.
func (e Extraction) GetSource() *ledger.Block { return e.extractor.Source }

// GetTransactionIDs returns the id of each transaction of the ledger block.
func (e Extraction) GetTransactionIDs() []ledger.Hash { return e.extractor.transactionIDs }

// BuildTransactions returns the record of each transaction of the ledger block. That of a transaction
// which does not concern the exchange has no operations.
func (e Extraction) BuildTransactions() []Transaction {
	source := e.GetSource()
	transactions := make([]Transaction, len(source.Transactions))
	for index := range transactions {
		transactions[index] = Transaction{Height: source.Height, TimestampMs: source.TimestampMs, Sender: source.Transactions[index].Sender}
	}
	operations := make([]Operation, 0, source.CountOperations())
	e.extractor.extractTransactions(e.Records, func(index int, transaction *Transaction) {
		start := len(operations)
		operations = append(operations, transaction.Operations...)
		transactions[index].Operations = slices.Clip(operations[start:])
		transactions[index].WalletTransfers = transaction.WalletTransfers
	})
	return transactions
}

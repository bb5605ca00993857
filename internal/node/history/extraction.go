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
	return ExtractWithoutTrading(genesis, block).AddTrading()
}

// ExtractWithoutTrading returns the extraction of block without the records of orders, rejections and trades, which take most of the time and the memory.
func ExtractWithoutTrading(genesis *protocol.Genesis, block *event.Block) Extraction {
	source := newExtractor(genesis, block)
	source.omitsTrading = true
	return Extraction{Records: source.extractRecords(), extractor: source}
}

// AddTrading returns a copy of a result of ExtractWithoutTrading that has all records.
func (e Extraction) AddTrading() Extraction {
	e.Records, e.extractor.omitsTrading = new(*e.Records), false
	e.extractor.extractOrders(e.Records)
	e.extractor.extractTrades(e.Records)
	return e
}

// ListOrderEvents returns the events of the accepted orders, which the caller must not modify.
func (e Extraction) ListOrderEvents() []event.Order { return e.extractor.Orders }

// BuildOrder returns the record of one of ListOrderEvents.
func (e Extraction) BuildOrder(order *event.Order) Order {
	return Order{Origin: e.extractor.getOrigin(order.Cause), Order: *order}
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

package exchange

import (
	"iter"

	"github.com/kaldera-market/kaldera/internal/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// windowLength is the number of instructions that are prefetched together.
const windowLength = 64

// instruction is a decoded ledger operation that is addressed to the exchange.
type instruction struct {
	cause  event.Cause
	sender ledger.Address
	// deposit is set for a transfer into custody, and operation for a data operation that is well formed.
	deposit   *ledger.Transfer
	operation protocol.Operation
}

// decodeInstructions yields the instructions of block in ledger order, in windows of at most
// windowLength. A window is valid until the next one is requested.
func decodeInstructions(block *ledger.Block, custody ledger.Address) iter.Seq[[]instruction] {
	return func(yield func([]instruction) bool) {
		window := make([]instruction, 0, windowLength)
		for transactionIndex := range block.Transactions {
			transaction := &block.Transactions[transactionIndex]
			for operationIndex := range transaction.Operations {
				decoded := instruction{sender: transaction.Sender}
				decoded.cause = event.Cause{TransactionIndex: int32(transactionIndex), OperationIndex: int32(operationIndex)}
				switch operation := &transaction.Operations[operationIndex]; {
				case operation.Kind() == ledger.KindData:
					decoded.operation, _ = protocol.DecodeOperation(operation.Data)
				case operation.Kind() == ledger.KindTransfer && operation.Transfer.To == custody:
					decoded.deposit = operation.Transfer
				default:
					continue
				}
				if window = append(window, decoded); len(window) == windowLength {
					if !yield(window) {
						return
					}
					window = window[:0]
				}
			}
		}
		yield(window)
	}
}

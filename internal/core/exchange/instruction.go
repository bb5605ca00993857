package exchange

import (
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// instructionsPerChunk makes the cost of passing a chunk between goroutines negligible.
	instructionsPerChunk = 512
	// chunksAheadMax bounds how far decoding runs ahead of matching.
	chunksAheadMax = 64
)

// instruction is a decoded ledger operation that is addressed to the exchange.
type instruction struct {
	cause  event.Cause
	sender trader
	// deposit is set for a transfer into custody, and operation for a data operation that is well formed.
	deposit    *ledger.Transfer
	operation  protocol.Operation
	conditions protocol.Conditions
	prediction book.Prediction
	// isKeyRotation is set for a trader's set_authority.
	isKeyRotation bool
	// isDefined is set if the rules define operation and its conditions.
	isDefined bool
}

// trader is an address and its account, or noAccount.
type trader struct {
	owner   ledger.Address
	account book.AccountID
}

// PreparedBlock is a ledger block and the results of the decoding that can precede Apply.
type PreparedBlock struct {
	Source *ledger.Block
	// operationCount counts the ledger operations of Source.
	operationCount int
	// weight is operationCount with each quote of a ladder as one operation.
	weight int
	// nonDataTransactions has the few transactions with a transfer or a change of keys, so that Apply need not search for them.
	nonDataTransactions []ledger.IncludedTransaction
	// instructions is nil for a large block, which Apply decodes on another core while it matches.
	instructions []instruction
}

// PrepareBlock needs no State, so it can run while an earlier block is applied. Apply writes to the
// result, so two States must not apply it concurrently.
func PrepareBlock(block *ledger.Block, custody ledger.Address) PreparedBlock {
	prepared := PreparedBlock{Source: block, operationCount: block.CountOperations()}
	for index := range block.Transactions {
		operations := block.Transactions[index].Operations
		prepared.weight += protocol.SumWeights(operations)
		for position := range operations {
			if operations[position].Kind() != ledger.KindData {
				prepared.nonDataTransactions = append(prepared.nonDataTransactions, block.Transactions[index])
				break
			}
		}
	}
	if prepared.operationCount < instructionsPerChunk {
		prepared.instructions = decodeChunks(block, custody, make([]instruction, 0, prepared.operationCount), nil)
	}
	return prepared
}

// chunkPool recycles the chunks of large blocks, which would otherwise be a fifth of their garbage.
var chunkPool = sync.Pool{New: func() any { return new([instructionsPerChunk]instruction) }}

func takeChunk() []instruction { return chunkPool.Get().(*[instructionsPerChunk]instruction)[:0] }

// instructionDecoder does the work on a block's operations that does not depend on their effects.
type instructionDecoder struct {
	block    PreparedBlock
	custody  ledger.Address
	accounts *accountTable
	rules    *protocol.Rules
	// accountCount is the number of accounts before the block. Only those are resolved, so that the
	// result does not depend on the progress of matching.
	accountCount book.AccountID
}

// decodeConcurrently calls consume with all the instructions in ledger order. For a large block,
// another goroutine decodes while consume runs.
func (d instructionDecoder) decodeConcurrently(consume func([]instruction)) {
	if d.block.instructions != nil {
		consume(d.resolveSenders(d.block.instructions))
		return
	}
	chunks := make(chan []instruction, chunksAheadMax)
	go func() {
		defer close(chunks)
		last := decodeChunks(d.block.Source, d.custody, takeChunk(), func(full []instruction) []instruction {
			chunks <- d.resolveSenders(full)
			return takeChunk()
		})
		chunks <- d.resolveSenders(last)
	}()
	for chunk := range chunks {
		consume(chunk)
		chunkPool.Put((*[instructionsPerChunk]instruction)(chunk[:instructionsPerChunk]))
	}
}

// decodeChunks appends the instructions of block to chunk, calls replaceChunk whenever that is full, and
// returns the last one.
func decodeChunks(
	block *ledger.Block, custody ledger.Address, chunk []instruction, replaceChunk func([]instruction) []instruction,
) []instruction {
	for transactionIndex := range block.Transactions {
		transaction := &block.Transactions[transactionIndex]
		if protocol.IsReportTransaction(&transaction.Transaction) {
			continue
		}
		for operationIndex := range transaction.Operations {
			decoded := instruction{sender: trader{owner: transaction.Sender}}
			decoded.cause = event.Cause{TransactionIndex: int32(transactionIndex), OperationIndex: int32(operationIndex)}
			switch operation := &transaction.Operations[operationIndex]; {
			case operation.Kind() == ledger.KindData && transaction.Sender != custody: // Custody's data is a checkpoint.
				decoded.operation, decoded.conditions, _ = protocol.DecodeWithConditions(operation.Data)
			case operation.Kind() == ledger.KindTransfer && operation.Transfer.To == custody:
				decoded.deposit = operation.Transfer
			case operation.Kind() == ledger.KindSetAuthority && transaction.Sender != custody:
				decoded.isKeyRotation = true
			default:
				continue
			}
			chunk = append(chunk, decoded)
			if len(chunk) == instructionsPerChunk {
				chunk = replaceChunk(chunk)
			}
		}
	}
	return chunk
}

// resolveSenders sets the account, the prediction and isDefined of each instruction in chunk, and returns chunk.
func (d instructionDecoder) resolveSenders(chunk []instruction) []instruction {
	d.accounts.ownersMutex.RLock()
	defer d.accounts.ownersMutex.RUnlock()
	d.accounts.prefetchSenders(chunk)
	for index := range chunk {
		chunk[index].prediction = book.Prediction{} // Another state may have applied the same prepared block.
		chunk[index].isDefined = d.rules.DefinesOperation(chunk[index].operation) && (d.rules.HasConditions || chunk[index].conditions.IsZero())
		sender := &chunk[index].sender
		sender.account = d.accounts.find(sender.owner)
		if sender.account >= d.accountCount {
			sender.account = noAccount
		} else {
			chunk[index].predictAccesses()
		}
	}
	return chunk
}

func (i *instruction) predictAccesses() {
	switch operation := i.operation.(type) {
	case protocol.CancelOrder:
		i.prediction.AddRemoval(i.sender.account, operation.ID)
	case protocol.PlaceOrder:
		i.prediction.AddInsertion(i.sender.account, &operation)
	case protocol.ReplaceLadder:
		i.prediction.AddLadder(i.sender.account, operation.Market)
	case protocol.ReplaceOrder:
		i.prediction.AddRemoval(i.sender.account, operation.ID)
		i.prediction.AddInsertion(i.sender.account, &operation.Order)
	}
}

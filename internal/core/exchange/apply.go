package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// executor applies one block to a State.
type executor struct {
	*State
	events *event.Block
	undo   *undoRecord
	// cause is the ledger operation being applied, and sender the sender of its transaction.
	cause      event.Cause
	sender     trader
	parameters protocol.Parameters
	limit      limit
	// fees sums this block's trading fees by asset, until the registry takes them.
	fees [protocol.AssetsMax]uint64
	// failedVisitCounts counts the resting orders that each account's failed FOK orders have reached.
	failedVisitCounts map[book.AccountID]int
	// identified is the latest transaction whose id was needed, and transactionID is that id.
	identified    *ledger.IncludedTransaction
	transactionID ledger.Hash
}

// Apply executes prepared, which must be the verified child of the current block and have the hash
// blockHash. Its only error is registry.ErrUpgradeRequired, after which nothing has changed.
func (s *State) Apply(prepared PreparedBlock, blockHash ledger.Hash) (*event.Block, error) {
	block := prepared.Source
	var nextRegistry *registry.Registry
	if s.theft == nil {
		var err error
		if nextRegistry, err = s.registry.BeginBlock(s.checkpoint.StateHash); err != nil {
			return nil, err
		}
	}
	x := &executor{
		State: s, events: &event.Block{Source: block}, undo: s.startUndoRecord(),
		failedVisitCounts: map[book.AccountID]int{},
	}
	s.checkpoint = protocol.Checkpoint{Height: block.Height, BlockHash: blockHash}

	x.matchCustodyTransactions()
	// After a theft the balances are no longer backed, so they stay as the previous block left them.
	if s.theft == nil {
		s.registry = nextRegistry
		x.executeBlock(prepared)
	}
	s.checkpoint.StateHash = s.computeHash()

	x.events.Checkpoint, x.events.Theft = s.checkpoint, s.theft
	x.events.Levels, x.events.Exposure = s.book.DrainLevelChanges(), s.GetExposure()
	return x.events, nil
}

func (x *executor) executeBlock(block PreparedBlock) {
	x.recordSettlement()
	x.parameters, x.limit = x.registry.Parameters(), x.computeLimit()
	x.applyTransactions(block)
	x.cause, x.sender = event.NoCause, trader{account: noAccount}
	x.expireOrders()

	isRotationDue := x.registry.EndBlock(x.fees, x.accounts)
	x.limit = x.computeLimit()
	x.evictBids()
	x.sealBatches(isRotationDue)
}

func (x *executor) applyTransactions(block PreparedBlock) {
	x.reserveEvents()
	decoder := instructionDecoder{
		block: block, custody: x.custody, accounts: x.accounts,
		accountCount: book.AccountID(x.accounts.count()),
	}
	decoder.decodeConcurrently(func(chunk []instruction) {
		for index := range chunk {
			x.prefetchAhead(chunk, index)
			x.applyInstruction(&chunk[index])
		}
		x.events.OperationCount += len(chunk)
	})
	x.operationCount += uint64(x.events.OperationCount)
}

// reserveEvents sizes the two long event lists for a typical mix of operations. Growing them by
// appending would copy every event several times.
func (x *executor) reserveEvents() {
	operationCount := x.events.Source.CountOperations()
	x.events.Orders = make([]event.Order, 0, operationCount+operationCount/8)
	x.events.Trades = make([]event.Trade, 0, operationCount/16)
}

func (x *executor) applyInstruction(current *instruction) {
	if x.cause, x.sender = current.cause, current.sender; x.sender.account == noAccount {
		x.sender.account = x.accounts.find(x.sender.owner)
	}
	reason := protocol.ReasonMalformedOperation
	if current.deposit != nil {
		reason = x.applyDeposit(current.deposit)
	} else if current.operation != nil {
		reason = x.applyOperation(current.operation)
	}
	if reason != protocol.ReasonNone {
		x.events.Rejections = append(x.events.Rejections, event.Rejection{Cause: x.cause, Reason: reason})
	}
}

// applyOperation executes operation. Unless it returns ReasonNone, nothing has changed.
func (x *executor) applyOperation(operation protocol.Operation) protocol.Reason {
	switch operation := operation.(type) {
	case protocol.PlaceOrder:
		return x.placeOrder(&operation)
	case protocol.CancelOrder:
		return x.cancelOrder(operation.ID, protocol.ReasonCancelled)
	case protocol.CancelAll:
		return x.cancelAllOrders(operation.Market)
	case protocol.ReplaceOrder:
		return x.replaceOrder(&operation)
	case protocol.Withdraw:
		return x.withdrawCoins(&operation)
	case protocol.TransferToken:
		return x.transferTokens(&operation)
	case protocol.NoOp:
		return protocol.ReasonNone
	default:
		return x.registry.Apply(x.sender.owner, operation, x.accounts)
	}
}

// runAtomically calls apply and reverts its changes if it returns a reason. apply may fail only
// before it has accepted an order or queued a payout.
func (x *executor) runAtomically(apply func() protocol.Reason) protocol.Reason {
	accountCount, balanceLogLength := x.accounts.count(), len(x.undo.balances)
	orderLogLength, orderEventCount := x.undo.orders.Len(), len(x.events.Orders)
	reason := apply()
	if reason != protocol.ReasonNone {
		x.book.Revert(&x.undo.orders, orderLogLength)
		x.accounts.revert(&x.undo.balances, balanceLogLength, accountCount)
		x.events.Orders = x.events.Orders[:orderEventCount]
	}
	return reason
}

// computeTransactionID returns the id of the transaction being applied. It hashes the transaction
// once, however many of its operations ask.
func (x *executor) computeTransactionID() ledger.Hash {
	if transaction := &x.events.Source.Transactions[x.cause.TransactionIndex]; transaction != x.identified {
		x.identified, x.transactionID = transaction, transaction.ComputeID(x.chainID)
	}
	return x.transactionID
}

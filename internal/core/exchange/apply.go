package exchange

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// executor applies one block to a State.
type executor struct {
	*State
	rules   *protocol.Rules
	matcher matcher
	resourceBounds
	events *event.Block
	undo   *undoRecord
	parent parentReader
	// cause is the ledger operation being applied, conditions are its own, and sender is the trader for whom it acts.
	cause       event.Cause
	conditions  protocol.Conditions
	sender      trader
	parameters  protocol.Parameters
	marketRules []protocol.MarketRules
	limit       limit
	// custodyCap is 0 without a cap.
	custodyCap   uint64
	closingStage registry.ClosingStage
	// heldValueMax is the held value up to which bids are admitted, and admissionLimit that value at a fresh price.
	heldValueMax, admissionLimit uint64
	// remainingPriorHeld is what orders held before the block, less what it has cancelled or filled of them.
	remainingPriorHeld coinAmounts
	// agedBids rested during the whole previous block, so any of its transactions could have taken them.
	agedBids       restingBidTotals
	bidReleases    bidReleaseLog
	recentBids     recentBidIndex
	bidIndex       bidIndex
	standingQuotes standingQuotes
	// provisionalBids is oldest first, and may have bids that have since been closed.
	provisionalBids []provisionalBid
	// isMatchingStopped is set while custody is frozen, and after a halt.
	isMatchingStopped bool
	// hasDueSwitches is set if triggerDueSwitches has left a due switch.
	hasDueSwitches bool
	// isReceiptAwaited becomes the block's outcomeEntry.isAwaited.
	isReceiptAwaited bool
	// taker is the order being placed. As a local variable it would escape to the heap through matcher.
	taker book.Order
	// initialOrderCount is the number of resting orders before the block.
	initialOrderCount int
	// expectedEventCount and expectedTradeCount are the order events and the trades that reserveEvents expected of the block's operations.
	expectedEventCount, expectedTradeCount int
	// cancelledSlots is a buffer for cancelAccountOrders.
	cancelledSlots []book.Slot
	// prefetches is for the goroutine that applies the operations.
	prefetches dense.PrefetchQueue
	// makerPrefetches is indexed by market and side.
	makerPrefetches [protocol.MarketsMax][2]makerPrefetch
	// fees sums this block's trading fees by asset, until the registry takes them.
	fees [protocol.AssetsMax]uint64
	// failedVisitCounts counts the resting orders that each account's failed FOK orders and swaps have reached.
	failedVisitCounts map[book.AccountID]int
	// identified is the latest transaction whose id was needed, and transactionID is that id.
	identified    *ledger.IncludedTransaction
	transactionID ledger.Hash
}

// Apply executes prepared, which must be the verified child of the current block and have the hash
// blockHash. Its errors are registry.ErrUpgradeRequired and ErrInvariantViolated, after which the state is
// that of the parent block.
func (s *State) Apply(prepared PreparedBlock, blockHash ledger.Hash) (*event.Block, error) {
	block := prepared.Source
	var nextRegistry *registry.Registry
	if s.theft == nil {
		var err error
		nextRegistry, err = s.registry.BeginBlock(s.checkpoint.StateHash, block.Version())
		if err != nil {
			return nil, err
		}
	}
	finalHeight := s.FinalHeight()
	x := &executor{
		State: s, events: &event.Block{Source: block}, undo: s.startUndoRecord(),
		failedVisitCounts: map[book.AccountID]int{},
	}
	x.parent = parentReader{s, x.undo, finalHeight}
	s.checkpoint = protocol.Checkpoint{Height: block.Height, BlockHash: blockHash}

	x.matchCustodyTransactions()
	// After a theft the balances are no longer backed, so they stay as the previous block left them.
	if s.theft == nil {
		s.registry = nextRegistry
		s.adoptCatalog()
		s.book.ExtendMarkets(len(s.markets))
		x.executeBlock(prepared)
	}
	dense.RunTasks(s.book.CountUnfinished(), s.book.FinishModifications, func() { s.checkpoint.StateHash = s.computeHash() })

	s.previousOrderEventCount = len(x.events.Orders)
	x.events.Checkpoint = s.checkpoint
	x.events.OrderCount = s.orderCount
	x.events.Theft, x.events.Catalog = s.theft, s.catalog
	x.events.Exposure = s.GetExposure()
	s.advanceTotals(x.events)
	if err := s.checkInvariants(&x.events.Exposure); err != nil {
		s.Rollback()
		return nil, fmt.Errorf("%w in block %d: %w", ErrInvariantViolated, block.Height, err)
	}
	return x.events, nil
}

func (x *executor) executeBlock(block PreparedBlock) {
	x.recordSettlement()
	x.beginTrading(block)
	defer x.startBufferAllocation()()
	if x.undo.summary.getRules().BudgetsRemovals && !x.rules.BudgetsRemovals {
		x.closeVoidOrdersV2()
	}
	x.applyListingChanges()
	x.closeAllOrders()
	x.closeOrdersExpiredByTime()
	x.matcher.triggerDueSwitches()
	x.applyTransactions(block)
	x.clearCause()
	x.triggerStops()
	x.matcher.endTrading()
	x.updateStandingQuotes()
	x.reimburseRelays()
	x.sweepBalances()

	x.registry.RecordSubstitutes(block.nonDataTransactions)
	isRotationDue := x.registry.EndBlock(x.fees[:len(x.catalog.Assets)], operatorBalances{x})
	x.limit = x.computeLimit()
	x.evictBids()
	x.enforceMarketLimits()
	x.sealBatches(isRotationDue, block.nonDataTransactions)
}

// beginTrading reads the conditions that stay fixed while the block's operations are applied.
func (x *executor) beginTrading(block PreparedBlock) {
	x.clearCause()
	x.parameters = x.registry.Parameters()
	x.rules = x.getRules()
	operationCount := block.operationCount
	if x.rules.HasLadders {
		operationCount = block.weight
	}
	x.operationCount += uint64(operationCount - block.operationCount) // Snapshots are spaced by work, so each quote counts.
	x.reserveEvents(2*operationCount - block.operationCount)          // A quote usually closes one order and places another.
	if x.rules.PausesAfterHalt {
		x.detectHalt()
	}
	if x.rules.HasDeadlines {
		x.timestampMs = x.events.Source.TimestampMs
	}
	x.matcher, x.resourceBounds = x.newMatcher(operationCount), x.newResourceBounds(operationCount)
	x.marketRules = x.registry.ListMarketRules()
	x.custodyCap, x.closingStage = x.registry.ComputeCustodyCap(), x.registry.Closing().Stage
	x.isMatchingStopped = x.IsMatchingStopped()
	x.initialOrderCount = x.book.Len()
	x.limit = x.computeLimit()
	x.remainingPriorHeld = x.accounts.sumHeld()
	if x.rules.HasDisplacement {
		x.agedBids = x.restrictions.earlierBids
		x.restrictions.earlierBids = x.captureRestingBidTotals()
	}
	x.updateHeldValueMax()
	x.initializeStandingQuotes()
}

func (x *executor) endTrading() {
	x.closeExpiredOrders(x.checkpoint.Height)
	x.admitProvisionalBids()
	if x.rules.TrimsBook {
		x.trimOrders()
	}
}

func (x *executor) clearCause() {
	x.cause, x.conditions = event.NoCause, protocol.Conditions{}
	x.sender = trader{account: noAccount}
}

func (x *executor) applyTransactions(block PreparedBlock) {
	decoder := instructionDecoder{
		block: block, custody: x.custody, accounts: x.accounts, rules: x.rules,
		accountCount: book.AccountID(x.accounts.count()),
	}
	decoder.decodeConcurrently(func(chunk []instruction) {
		for first := 0; first < len(chunk); first += instructionsPerPrefetch {
			batch := chunk[first:min(first+instructionsPerPrefetch, len(chunk))]
			x.prefetchInstructions(batch)
			for index := range batch {
				x.applyInstruction(&batch[index])
			}
		}
		x.events.OperationCount += len(chunk)
		if x.serveReads != nil {
			x.serveReads(&x.parent)
		}
	})
	x.operationCount += uint64(x.events.OperationCount)
}

func (x *executor) applyInstruction(current *instruction) {
	if current.isKeyRotation {
		x.applyKeyRotation(current.sender.owner)
		return
	}
	if current.cause.TransactionIndex != x.cause.TransactionIndex {
		x.updateStandingQuotes()
	}
	x.cause, x.conditions = current.cause, current.conditions
	x.sender = current.sender
	if x.sender.account == noAccount {
		x.sender.account = x.accounts.find(x.sender.owner)
	}
	x.matcher.beginOperation()
	operation, reason := current.operation, protocol.ReasonMalformedOperation
	if !current.isDefined {
		operation = nil
	}
	switch {
	case current.deposit != nil:
		reason = x.applyDeposit(current.deposit)
	case operation == nil:
	case !x.isForThisExchange(operation):
		reason = protocol.ReasonWrongExchange
	case x.closingStage == registry.StageClosed && !IsAllowedAfterClosing(operation):
		reason = protocol.ReasonVenueClosed
	case !x.hasValidPayeeForm(operation):
		reason = protocol.ReasonInvalidRecipient
	default:
		reason = x.applyOperation(operation)
	}
	x.isReceiptAwaited = x.isReceiptAwaited || current.deposit != nil || isReceiptAwaited(operation, reason)
	if reason != protocol.ReasonNone {
		x.events.Rejections = append(dense.Reserve(x.events.Rejections),
			event.Rejection{Cause: x.cause, Account: x.sender.owner, Reason: reason, IsOrderIDOpen: x.isOrderIDOpen(operation)})
	}
}

// isOrderIDOpen reports whether operation places an order with the id of one of the sender's open orders.
func (x *executor) isOrderIDOpen(operation protocol.Operation) bool {
	switch operation := operation.(type) {
	case protocol.PlaceOrder:
		return x.sender.account != noAccount && x.book.Find(x.sender.account, operation.ID) != book.NoSlot
	case protocol.ReplaceOrder:
		return x.isOrderIDOpen(operation.Order)
	case protocol.Delegated:
		return x.isOrderIDOpen(operation.Operation)
	default:
		return false
	}
}

func (x *executor) beginOperation() {
	x.failedVisits.allowanceUsed = 0
	x.triggerSwitchIfDue(x.sender.account)
}

// applyOperation executes operation. Unless it returns ReasonNone, nothing has changed, except as replaceOrder says.
func (x *executor) applyOperation(operation protocol.Operation) protocol.Reason {
	switch operation := operation.(type) {
	case protocol.PlaceOrder:
		return x.placeOrder(&operation, inheritedTerms{})
	case protocol.CancelOrder:
		return x.cancelOrder(operation.ID)
	case protocol.CancelAll:
		return x.cancelAllOrders(operation.Market)
	case protocol.ReplaceOrder:
		return x.replaceOrder(&operation)
	case protocol.ReplaceLadder:
		return x.replaceLadder(&operation)
	case protocol.Swap:
		return x.applySwap(&operation)
	case protocol.Withdraw:
		return x.withdrawCoins(&operation)
	case protocol.TransferToken:
		return x.transferTokens(&operation)
	case protocol.IssueToken:
		return x.issueToken(&operation)
	case protocol.GrantTradeKey:
		return x.grantTradeKey(&operation)
	case protocol.RevokeTradeKey:
		return x.revokeTradeKey(operation.Key)
	case protocol.ScheduleCancelAll:
		return x.scheduleCancelAll(&operation)
	case protocol.Delegated:
		return x.applyDelegated(&operation)
	case protocol.NoOp:
		return protocol.ReasonNone
	default:
		return x.registry.Apply(x.sender.owner, operation, operatorBalances{x})
	}
}

// runAtomically calls apply and reverts its changes if it returns a reason. apply may fail only
// before it has accepted an order, queued a payout or changed a control record.
func (x *executor) runAtomically(apply func() protocol.Reason) protocol.Reason {
	accountCount := x.accounts.count()
	balanceLogLength := x.accounts.markSavepoint()
	orderLogLength := x.undo.orders.Len()
	orderEventCount := len(x.events.Orders)
	remainingPriorHeld := x.remainingPriorHeld
	releaseCount := x.bidReleases.begin()
	reason := apply()
	if reason != protocol.ReasonNone {
		x.book.Revert(&x.undo.orders, orderLogLength)
		x.accounts.revert(&x.undo.balances, balanceLogLength, accountCount)
		x.events.Orders = x.events.Orders[:orderEventCount]
		x.remainingPriorHeld = remainingPriorHeld
		x.revertBidReleases(releaseCount)
	}
	x.bidReleases.end()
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

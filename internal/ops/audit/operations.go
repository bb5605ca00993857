package audit

import (
	"cmp"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// operationContext is one ledger operation's position in its block and what the state machine made of it.
type operationContext struct {
	transaction *ledger.IncludedTransaction
	// transactionID is zero until an operation of the transaction needs it.
	transactionID  ledger.Hash
	operationIndex int
	isRejected     bool
}

// auditTransactions takes amounts and addresses from the ledger's operations, never from the events.
func (a *Auditor) auditTransactions(events *event.Block) {
	isRejected := make(map[event.Cause]bool, len(events.Rejections))
	for _, rejection := range events.Rejections {
		isRejected[rejection.Cause] = true
		a.Rejections[rejection.Reason.String()]++
	}
	outcomes := make(map[event.Cause][]event.Deposit, len(events.Deposits))
	for _, deposit := range events.Deposits {
		outcomes[deposit.Cause] = append(outcomes[deposit.Cause], deposit)
	}
	for transactionIndex := range events.Source.Transactions {
		source := operationContext{transaction: &events.Source.Transactions[transactionIndex]}
		a.getHead().TransferCount += source.transaction.CountTransfers()
		if source.transaction.Sender == a.genesis.Custody.Address {
			a.auditCustodyTransaction(source.transaction)
			continue
		}
		if protocol.IsReportTransaction(&source.transaction.Transaction) {
			a.auditReport(protocol.DecodePaymentReport(&source.transaction.Transaction))
			continue
		}
		if source.transaction.Lane == protocol.LaneSignatures {
			a.Custody.recordPosts(source.transaction, a.getRegistry())
		}
		for operationIndex, operation := range source.transaction.Operations {
			cause := event.Cause{TransactionIndex: int32(transactionIndex), OperationIndex: int32(operationIndex)}
			source.operationIndex = operationIndex
			source.isRejected = isRejected[cause]
			if transfer := operation.Transfer; transfer != nil && transfer.To == a.genesis.Custody.Address {
				a.auditDeposit(&source, transfer, outcomes[cause])
			} else if operation.Kind() == ledger.KindSetAuthority {
				a.auditKeyRotation(source.transaction.Sender)
			} else if operation.Kind() == ledger.KindData && !source.isRejected && !a.hasTheft() {
				// A payload that does not decode has no effect here, so any effect that it had fails a balance check.
				decoded, conditions, _ := protocol.DecodeWithConditions(operation.Data)
				a.checkExchangeID(&source, decoded, conditions.ExchangeID)
				a.checkPayeeForm(&source, decoded, conditions.NamesWallet)
				a.Expiries.recordConditions(cause, conditions)
				a.applyOperation(&source, decoded)
				a.Expiries.recordOperation(cause, source.transaction.Sender, decoded)
			}
		}
	}
	a.checkCover(events, isRejected)
}

// auditDeposit checks that a transfer into custody had exactly one outcome, and books it.
func (a *Auditor) auditDeposit(source *operationContext, transfer *ledger.Transfer, outcomes []event.Deposit) {
	sender := source.transaction.Sender
	a.Evidence.P3.DepositCount++
	asset, isCoin := a.genesis.FindCoin(transfer.Coin)
	if isCoin {
		a.Custody.Balances[asset] += transfer.Amount
		a.recordTokenTransfer(tokenTransfer{Coin: transfer.Coin, Wallet: sender, IsDeposit: true}, transfer.Amount)
	}
	switch {
	case a.hasTheft():
	case isCoin && a.Closing.HaveRefundsEnded && len(outcomes) == 0:
		a.bookLostDeposit(sender, asset, transfer)
	case !isCoin || len(outcomes) != 1:
		a.addViolation(PromiseDeposits, "the deposit of %d base units of %q from %s was credited or refunded %d times",
			transfer.Amount, transfer.Coin, sender, len(outcomes))
	case outcomes[0].RefundReason != protocol.ReasonNone:
		a.Evidence.P3.RefundedCount++
		a.addPayout(PayoutRecord{
			ID: a.computePayoutID(source), Kind: protocol.DepositRefund, To: sender, Asset: asset, Amount: transfer.Amount,
			IsLateRefund: a.Closing.HaveRefundsEnded,
		})
		if a.Closing.HaveRefundsEnded {
			a.Closing.LateAmounts[asset] += transfer.Amount
			a.Closing.LateCount++
		}
	default:
		a.Evidence.P3.CreditedCount++
		memo, err := a.getRules().parseMemo(a.getCatalog(), asset, transfer.Memo)
		if err != nil || source.isRejected {
			memo = protocol.DepositMemo{}
		}
		a.Balances.creditAccount(cmp.Or(memo.Beneficiary, sender), asset, transfer.Amount)
		a.applyOperation(source, memo.Operation)
	}
}

// applyOperation books an accepted operation. Orders are booked from their events.
func (a *Auditor) applyOperation(source *operationContext, operation protocol.Operation) {
	sender := source.transaction.Sender
	switch operation := operation.(type) {
	case protocol.Withdraw:
		a.checkWithdrawalOrder(source)
		a.Balances.debitAccount(sender, operation.Asset, operation.Amount)
		a.addPayout(PayoutRecord{
			ID: a.computePayoutID(source), Kind: protocol.Withdrawal,
			To: cmp.Or(operation.To, sender), Asset: operation.Asset, Amount: operation.Amount,
		})
	case protocol.TransferToken:
		a.Balances.debitAccount(sender, operation.Asset, operation.Amount)
		a.Balances.creditAccount(operation.To, operation.Asset, operation.Amount)
	case protocol.IssueToken:
		a.applyIssuance(sender, operation)
	case protocol.ListingVote, protocol.DelistingVote:
		a.recordListingBallot(sender, operation)
	case protocol.GrantTradeKey:
		a.TradeKeys[tradeKey{sender, operation.Key}] = a.Expiries.computeLastHeight(operation)
		a.recordFeeAllowance(sender, operation)
	case protocol.RevokeTradeKey:
		delete(a.TradeKeys, tradeKey{sender, operation.Key})
	case protocol.Delegated:
		a.checkDelegation(tradeKey{operation.Account, sender})
	case protocol.Heartbeat:
		a.auditHeartbeat(sender, operation)
	default:
		a.Governance.applyOperation(a.getHead().Height, sender, operation)
	}
}

// lanePosition orders the operations of one lane of an account.
type lanePosition struct {
	Sequence       uint64
	OperationIndex int
}

// checkWithdrawalOrder finds a repeated withdrawal whose first record has been compacted. addPayout finds the others.
func (a *Auditor) checkWithdrawalOrder(source *operationContext) {
	transaction := source.transaction
	account := a.Balances.ensureAccount(transaction.Sender)
	if account.WithdrawalEnds == nil {
		account.WithdrawalEnds = map[uint8]lanePosition{}
	}
	lane := transaction.Lane
	if a.genesis.EVM != nil && transaction.Sequence >= ledger.ComputeEVMSequence(1, 0) {
		lane = ledger.LaneCount // A wallet's logs are numbered apart from the transactions that its key sends in bundles.
	}
	end := account.WithdrawalEnds[lane]
	if cmp.Or(cmp.Compare(transaction.Sequence, end.Sequence), cmp.Compare(source.operationIndex, end.OperationIndex)) >= 0 {
		account.WithdrawalEnds[lane] = lanePosition{transaction.Sequence, source.operationIndex + 1}
	} else if a.Payouts.byID[a.computePayoutID(source)] == nil {
		a.addViolation(getPromise(protocol.Withdrawal), "a withdrawal of %s has sequence %d of lane %d, which was already used",
			transaction.Sender, transaction.Sequence, transaction.Lane)
	}
}

func (a *Auditor) computePayoutID(source *operationContext) protocol.PayoutID {
	if source.transactionID.IsZero() {
		source.transactionID = source.transaction.ComputeID(a.genesis.ChainID)
	}
	return protocol.ComputePayoutID(a.genesis.ChainID, source.transactionID, source.operationIndex)
}

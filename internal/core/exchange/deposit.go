package exchange

import (
	"cmp"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// applyDeposit credits or refunds a transfer into custody, and returns why its memo had no effect.
func (x *executor) applyDeposit(transfer *ledger.Transfer) protocol.Reason {
	asset, isListed := x.catalog.FindCoin(transfer.Coin)
	if !isListed { // A node refuses to start on a ledger that has such a coin.
		return protocol.ReasonUnknownAsset
	}
	if transfer.Amount == 0 {
		return protocol.ReasonInvalidAmount
	}
	isLate := x.closingStage >= registry.StagePaying
	if isLate && !x.canRefundLateDeposit(transfer, asset) {
		return protocol.ReasonDepositLost
	}
	sender := x.sender.owner
	deposit := event.Deposit{Cause: x.cause, From: sender, Beneficiary: sender, Asset: asset, Amount: transfer.Amount}
	isRepresentable := deposit.Amount <= protocol.AmountMax-x.sumClaims(deposit.Asset)
	reason := protocol.ReasonCustodyCap
	if x.closingStage != registry.StageOpen {
		reason = protocol.ReasonVenueClosed
	} else if isRepresentable {
		reason = x.applyMemo(&deposit, transfer.Memo)
	}
	switch {
	case reason == protocol.ReasonNone:
	case !isLate && isRepresentable && !x.hasPayoutCapacity(sender, asset, deposit.Amount) && x.canCreditSender(&deposit):
		// The queue is bounded, and the sender can withdraw a credit later.
		fee := x.computeOpeningFee(sender, asset)
		x.accounts.creditOwner(sender, asset, deposit.Amount-fee)
		x.collectOpeningFee(sender, asset, fee)
	default:
		deposit.RefundReason = reason
		x.queuePayout(payout.Payout{
			Kind: protocol.DepositRefund, Owner: sender, To: sender, Asset: deposit.Asset, Amount: deposit.Amount,
		})
	}
	x.events.Deposits = append(x.events.Deposits, deposit)
	return reason
}

// canCreditSender reports whether the sender of deposit has an account, or deposit can open one.
func (x *executor) canCreditSender(deposit *event.Deposit) bool {
	fee := x.computeOpeningFee(deposit.From, deposit.Asset)
	return fee == 0 || (x.rules.CreditOpensAccount && fee < deposit.Amount)
}

// applyMemo credits deposit and runs the command in its memo. Unless it returns ReasonNone,
// nothing has changed.
func (x *executor) applyMemo(deposit *event.Deposit, text string) protocol.Reason {
	parseMemo := protocol.ParseDepositMemo
	if x.rules.AcceptsBech32m {
		parseMemo = protocol.ParseDepositMemoV1
	}
	memo, err := parseMemo(x.catalog, deposit.Asset, text)
	switch {
	case err != nil:
		return protocol.ReasonUnreadableMemo
	case memo.Beneficiary == x.custody:
		return protocol.ReasonInvalidRecipient
	case x.exceedsCustodyCap(deposit) && !isWithdrawnInFull(deposit, memo.Operation):
		return protocol.ReasonCustodyCap
	}
	beneficiary := cmp.Or(memo.Beneficiary, deposit.From)
	fee := x.computeOpeningFee(beneficiary, deposit.Asset)
	if fee >= deposit.Amount {
		return protocol.ReasonStateFull
	}
	reason := x.runAtomically(func() protocol.Reason {
		x.accounts.creditOwner(beneficiary, deposit.Asset, deposit.Amount-fee)
		x.sender.account = x.accounts.find(x.sender.owner)
		return x.applyMemoCommand(memo.Operation)
	})
	if reason == protocol.ReasonNone {
		deposit.Beneficiary = beneficiary
		x.collectOpeningFee(beneficiary, deposit.Asset, fee)
	}
	return reason
}

// isWithdrawnInFull reports whether command takes at least deposit out of custody again. The custody
// cap exempts such a deposit, since a plain wallet has no other way to withdraw.
func isWithdrawnInFull(deposit *event.Deposit, command protocol.Operation) bool {
	withdraw, isWithdraw := command.(protocol.Withdraw)
	return isWithdraw && withdraw.Asset == deposit.Asset && withdraw.Amount >= deposit.Amount
}

// sumClaims returns the amount of an asset in balances, open orders and unclaimed fees.
func (x *executor) sumClaims(coin protocol.AssetID) uint64 {
	total := x.accounts.totals[coin]
	return total.Available + total.Held + x.fees[coin] + x.registry.SumUnclaimedFees(coin)
}

func (x *executor) exceedsCustodyCap(deposit *event.Deposit) bool {
	if x.custodyCap == 0 {
		return false
	}
	unpaid := x.outbox.Unpaid()
	value := x.limit.computeValue(func(coin protocol.AssetID) uint64 {
		return x.sumClaims(coin) + min(unpaid[coin], protocol.AmountMax)
	}, deposit.Asset, deposit.Amount)
	return value > x.custodyCap
}

func (x *executor) applyMemoCommand(command protocol.Operation) protocol.Reason {
	switch command := command.(type) {
	case nil:
		return protocol.ReasonNone
	case protocol.PlaceOrder:
		if x.isOutOfBand(&command) {
			return protocol.ReasonPriceOutOfBand
		}
		command.ID = protocol.ComputeMemoOrderID(x.chainID, x.computeTransactionID(), int(x.cause.OperationIndex))
		return x.applyOperation(command)
	case protocol.Withdraw:
		command.To = cmp.Or(command.To, x.sender.owner)
		return x.applyOperation(command)
	default:
		return x.applyOperation(command)
	}
}

// isOutOfBand reports whether the price of order is so far through the market that it is probably a typo.
func (x *executor) isOutOfBand(order *protocol.PlaceOrder) bool {
	edge := x.computeBandEdge(order.Side, x.findMarketPrice(order.Market, order.Side))
	return !isWithinLimitPrice(order.Side, edge, order.Price)
}

// findMarketPrice returns the price of the best order opposite side, or the reference price if there is none.
func (x *executor) findMarketPrice(market protocol.MarketID, side protocol.Side) uint64 {
	if best := x.book.FindBest(market, side.Opposite()); best != book.NoSlot {
		return x.book.Get(best).Price
	}
	return x.registry.Prices()[market]
}

package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// withdrawCoins queues only a transfer that the ledger must accept, since one invalid transfer
// would block its batch and every later one.
func (x *executor) withdrawCoins(request *protocol.Withdraw) protocol.Reason {
	sender := x.sender.owner
	switch {
	case int(request.Asset) >= len(x.catalog.Assets):
		return protocol.ReasonUnknownAsset
	case !x.catalog.IsCoin(request.Asset):
		return protocol.ReasonNotACoin
	case !isValidAmount(request.Amount):
		return protocol.ReasonInvalidAmount
	case request.Amount < x.catalog.Assets[request.Asset].WithdrawalMin:
		return protocol.ReasonBelowMinimum
	case !x.isValidRecipient(request.To) || slices.Contains(x.predecessors, request.To):
		return protocol.ReasonInvalidRecipient
	case len(request.Memo) > protocol.WithdrawalMemoBytesMax:
		return protocol.ReasonMemoTooLong
	case !x.hasPayoutCapacity(sender, request.Asset, request.Amount),
		!x.outbox.HasRefusalCapacity(sender, request.To, request.Asset, x.parameters[protocol.PayoutQueueMax]):
		return protocol.ReasonPayoutQueueFull
	}
	if !x.accounts.tryDebit(x.sender.account, request.Asset, request.Amount) {
		return protocol.ReasonInsufficientBalance
	}
	x.queuePayout(payout.Payout{
		Kind: protocol.Withdrawal, Owner: sender, To: request.To, Asset: request.Asset,
		Amount: request.Amount, Memo: request.Memo,
	})
	return protocol.ReasonNone
}

func (x *executor) transferTokens(request *protocol.TransferToken) protocol.Reason {
	sender := x.sender.owner
	switch {
	case int(request.Asset) >= len(x.catalog.Assets):
		return protocol.ReasonUnknownAsset
	case !x.catalog.IsToken(request.Asset):
		return protocol.ReasonNotAToken
	case !isValidAmount(request.Amount):
		return protocol.ReasonInvalidAmount
	case !x.isValidRecipient(request.To) || request.To == sender:
		return protocol.ReasonInvalidRecipient
	}
	fee := x.computeOpeningFee(request.To, request.Asset)
	if fee >= request.Amount {
		return protocol.ReasonStateFull
	}
	if x.catalog.Assets[request.Asset].IsListed() {
		if fee += x.computeHolderFee(x.accounts.find(request.To), request.Asset); fee >= request.Amount {
			return protocol.ReasonHoldersFull
		}
	}
	if !x.accounts.tryDebit(x.sender.account, request.Asset, request.Amount) {
		return protocol.ReasonInsufficientBalance
	}
	x.accounts.creditOwner(request.To, request.Asset, request.Amount-fee)
	x.collectOpeningFee(request.To, request.Asset, fee)
	x.events.TokenTransfers = append(dense.Reserve(x.events.TokenTransfers), event.TokenTransfer{
		Cause: x.cause, From: sender, To: request.To, Asset: request.Asset, Amount: request.Amount,
	})
	return protocol.ReasonNone
}

func isValidAmount(amount uint64) bool { return amount > 0 && amount <= protocol.AmountMax }

func (x *executor) isValidRecipient(address ledger.Address) bool {
	return !address.IsZero() && address != x.custody
}

// queuePayout queues the withdrawal or deposit refund that the current ledger operation causes.
func (x *executor) queuePayout(queued payout.Payout) {
	queued.ID = protocol.ComputePayoutID(x.chainID, x.computeTransactionID(), int(x.cause.OperationIndex))
	queued.CauseHeight = x.checkpoint.Height
	if queued.Kind == protocol.DepositRefund && x.closingStage >= registry.StagePaying {
		x.outbox.EnqueueLateRefund(queued)
	} else {
		x.outbox.Enqueue(queued)
	}
	x.events.Queued = append(dense.Reserve(x.events.Queued), event.QueuedPayout{Cause: x.cause, Payout: queued})
}

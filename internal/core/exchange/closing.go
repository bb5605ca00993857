package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// sweptAccountsPerBlockMax bounds the work of a block among accounts without coins.
	sweptAccountsPerBlockMax = 32_768
	// sweepQueueLengthMax keeps every batch full, and leaves the rest of the queue to withdrawals.
	sweepQueueLengthMax = 2 * ledger.TransfersPerBlockMax
	// lateRefundIntervalMs spaces the batches of late refunds. Each costs the operators gas, or a successor one of its blocks.
	lateRefundIntervalMs = 30 * ledger.SecondMs
	// A late deposit below WithdrawalMin is queued only among the first lateDustCountMax refunds, and the rising minimum begins at
	// lateFreeCount, so dust cannot raise it. PayoutQueueMax scales neither: only gas bounds the deposits of an EVM block, and a
	// snapshot's bound on payouts must cover both queues.
	lateDustCountMax = 200_000
	lateFreeCount    = 2 * lateDustCountMax
)

// closeAllOrders precedes the operations of the block. From the first block of a closing on, every market is halted.
func (x *executor) closeAllOrders() {
	if x.closingStage == registry.StageOpen || x.book.Len() == 0 {
		return
	}
	slots := make([]book.Slot, 0, x.book.Len())
	for slot := range x.book.All() {
		slots = append(slots, slot)
	}
	x.closeOrders(slots, protocol.ReasonVenueClosed)
}

// IsAllowedAfterClosing reports whether operation leaves the balances as a successor inherits them.
func IsAllowedAfterClosing(operation protocol.Operation) bool {
	switch operation.(type) {
	case protocol.NoOp, protocol.Heartbeat, protocol.PostSignatures, protocol.AnnounceSupport, protocol.SetEndpoint, protocol.SetLocation,
		protocol.PriceFeed, protocol.ListedPriceFeed, protocol.SetCrossRates:
		return true
	default:
		return false
	}
}

// sweepBalances continues to queue each account's coins, however few, for its owner.
func (x *executor) sweepBalances() {
	if x.closingStage != registry.StagePaying {
		return
	}
	cursor, accountCount := x.registry.Closing().SweptAccountCount, uint64(x.accounts.count())
	for end := min(accountCount, cursor+sweptAccountsPerBlockMax); cursor < end && x.sweepAccount(book.AccountID(cursor)); {
		cursor++
	}
	x.registry.RecordSweep(cursor, x.areAllCoinsPaid())
}

// sweepAccount returns false if the queue has no room for all of the account's coins.
func (x *executor) sweepAccount(account book.AccountID) bool {
	countQueued, enqueue := x.outbox.CountQueuedOthers, x.outbox.Enqueue
	if x.rules.SweepsBesideWithdrawals {
		countQueued, enqueue = x.outbox.CountClosingPayouts, x.outbox.EnqueueClosingPayout
	}
	for coin := range protocol.AssetID(x.accounts.denseAssetCount) {
		amount := x.accounts.getBalance(account, coin).Available
		if amount == 0 || !x.catalog.IsCoin(coin) {
			continue
		}
		if uint64(countQueued()) >= min(sweepQueueLengthMax, x.parameters[protocol.PayoutQueueMax]) {
			return false
		}
		owner := x.accounts.getOwner(account)
		swept := payout.Payout{
			ID: protocol.ComputeClosingPayoutID(x.chainID, x.custody, owner, coin), Kind: protocol.ClosingPayout,
			Owner: owner, To: owner, Asset: coin, Amount: amount, CauseHeight: x.checkpoint.Height,
		}
		x.accounts.subtractAvailable(account, coin, amount)
		enqueue(swept)
		x.events.Queued = append(x.events.Queued, event.QueuedPayout{Cause: event.NoCause, Payout: swept})
	}
	return true
}

// areAllCoinsPaid does not wait for a late refund or for a payout that a token has refused, or one account could lock the bonds for ever.
func (x *executor) areAllCoinsPaid() bool {
	lateAmounts := x.outbox.SumLateRefunds()
	for coin, unpaid := range x.outbox.Unpaid() {
		if x.catalog.IsCoin(protocol.AssetID(coin)) && unpaid-lateAmounts[coin]+x.sumClaims(protocol.AssetID(coin)) > 0 {
			return false
		}
	}
	return x.outbox.GetStats().AcceptedCount == 0
}

// canRefundLateDeposit reports whether a deposit of coin from StagePaying on is refunded. The refund of another exchange is not,
// because that exchange would refund it again, without end.
func (x *executor) canRefundLateDeposit(transfer *ledger.Transfer, coin protocol.AssetID) bool {
	if memo, err := protocol.ParsePayoutMemo(transfer.Memo); !x.rules.RefundsLateDeposits || (err == nil && memo.Kind == protocol.DepositRefund) {
		return false
	}
	queuedCount, withdrawalMin := x.outbox.CountLateRefunds(), x.catalog.Assets[coin].WithdrawalMin
	if transfer.Amount < withdrawalMin {
		return queuedCount < lateDustCountMax
	}
	return transfer.Amount >= newPayoutCapacity(lateFreeCount).computePrice(queuedCount, withdrawalMin)
}

// areLateRefundsDue holds first in the block of the last other payment, so that the refunds can execute before operators stop their nodes.
// From half of a full queue on it holds in every block, so that 500 deposits a block cannot fill the queue while its batches execute.
func (x *executor) areLateRefundsDue() bool {
	paidHeight := x.registry.Closing().PaidHeight
	return paidHeight != 0 && ((x.checkpoint.Height-paidHeight)%x.registry.Profile().CountBlocks(lateRefundIntervalMs) == 0 ||
		2*uint64(x.outbox.CountLateRefunds()) >= min(x.parameters[protocol.PayoutQueueMax], lateDustCountMax))
}

package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The rules refund a late deposit behind fewer than lateFreeCount refunds, or lateDustCountMax if it is below WithdrawalMin.
const lateDustCountMax, lateFreeCount = 200_000, 400_000

// closingBook is the audit's own account of a closing.
type closingBook struct {
	// Height is the block in which venue_closed took effect, or 0.
	Height uint64
	// HaveRefundsEnded is set after the last block whose deposits the bonds wait for. Of the later ones, LostAmounts sums
	// those without a refund, and LateAmounts the LateCount refunds that no batch has executed.
	HaveRefundsEnded         bool
	LostAmounts, LateAmounts amounts
	LateCount                uint64
	// OwingHeight is the last block of the closing after which custody owed a coin, apart from late refunds.
	OwingHeight uint64
}

// auditClosing books the closing payouts, and checks the order of a closing. checkParameters has checked its vote.
// It must precede the booking of the block's batches.
func (a *Auditor) auditClosing(events *event.Block) {
	book, height, state := &a.Closing, a.getHead().Height, a.chain.State()
	for index := range events.Queued {
		if queued := &events.Queued[index]; queued.Kind == protocol.ClosingPayout {
			a.bookClosingPayout(queued.Owner, queued.Asset, queued.Amount)
		}
	}
	if book.Height == 0 && a.getRegistry().GetParameter(protocol.VenueClosed) != 0 {
		book.Height = height
	}
	if book.Height == 0 {
		return
	}
	for range state.Orders() {
		a.addViolation(PromiseDeposits, "the exchange has an open order, although it began to close in block %d", book.Height)
		break
	}
	if a.genesis.EVM != nil {
		book.HaveRefundsEnded = book.HaveRefundsEnded || height >= book.Height+a.getRegistry().GetParameter(protocol.ClosingNoticeBlocks)/30
	} else {
		book.HaveRefundsEnded = book.HaveRefundsEnded || a.Custody.getAuthority().RefusesTransfers
	}
	hasAcceptedPayouts := slices.ContainsFunc(a.Deferrals.Accepted, func(id protocol.PayoutID) bool {
		record := a.Payouts.byID[id]
		return record == nil || !record.IsLateRefund
	})
	for coin := range protocol.AssetID(a.genesis.CountPrimaryAssets()) {
		if a.genesis.IsCoin(coin) && (a.Custody.Balances[coin] != book.LostAmounts[coin]+book.LateAmounts[coin] || hasAcceptedPayouts) {
			book.OwingHeight = height
		}
	}
}

// bookLostDeposit checks that the rules excuse a transfer of coin from sender that was neither credited nor refunded.
func (a *Auditor) bookLostDeposit(sender ledger.Address, coin protocol.AssetID, transfer *ledger.Transfer) {
	a.Closing.LostAmounts[coin] += transfer.Amount
	memo, err := protocol.ParsePayoutMemo(transfer.Memo)
	isRefund := err == nil && memo.Kind == protocol.DepositRefund
	isDust := transfer.Amount < a.genesis.Assets[coin].WithdrawalMin
	isQueueFull := a.Closing.LateCount >= lateFreeCount || (isDust && a.Closing.LateCount >= lateDustCountMax)
	if a.getRegistry().Rules().RefundsLateDeposits && !isRefund && !isQueueFull {
		a.addViolation(PromiseDeposits, "the deposit of %s from %s was not refunded, although only %d late refunds are unpaid",
			a.formatAmount(coin, transfer.Amount), sender, a.Closing.LateCount)
	}
}

// bookLateRefundPayment checks that custody had paid everything else before the block that pays refund.
func (a *Auditor) bookLateRefundPayment(refund *PayoutRecord) {
	a.Closing.LateAmounts[refund.Asset] -= refund.Amount
	a.Closing.LateCount--
	if a.Closing.OwingHeight+1 >= a.getHead().Height {
		a.addViolation(PromisePayouts, "late refund %s was paid ahead of the closing's other payouts", refund.ID)
	}
}

// bookClosingPayout checks that a closing pays the whole balance, once no deposit can follow.
func (a *Auditor) bookClosingPayout(owner ledger.Address, coin protocol.AssetID, amount uint64) {
	if remainder := a.chain.State().GetAccount(owner).SumBalances()[coin]; !a.Closing.HaveRefundsEnded || remainder != 0 {
		a.addViolation(PromisePayouts, "a closing payout leaves %s to %s, or precedes the end of the deposits", a.formatAmount(coin, remainder), owner)
	}
	a.Balances.debitAccount(owner, coin, amount)
	a.addPayout(PayoutRecord{
		ID:   protocol.ComputeClosingPayoutID(a.genesis.ChainID, a.genesis.Custody.Address, owner, coin),
		Kind: protocol.ClosingPayout, To: owner, Asset: coin, Amount: amount,
	})
}

// mayReleaseBonds reports whether the exchange has closed, and custody has owed nothing since a final block.
func (a *Auditor) mayReleaseBonds() bool {
	return a.getRegistry().Closing().Stage == registry.StageClosed && a.Closing.HaveRefundsEnded &&
		a.Closing.OwingHeight < ledger.ComputeFinalHeight(a.getHead().Height)
}

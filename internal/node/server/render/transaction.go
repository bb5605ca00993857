package render

import (
	"cmp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// EffectResolver returns the order and the payout that the entry of history.Transaction.Operations at index
// created for account. Either may be nil.
type EffectResolver func(index int, account ledger.Address) (*api.Order, *api.Payout)

// AccountUsage is what the exchange currently holds for an address.
type AccountUsage struct {
	Exists         bool
	OpenOrderCount int
	// FindTradedAccount returns the other account that the transaction's sender probably meant, or zero.
	FindTradedAccount func() ledger.Address
}

// UsageResolver returns the AccountUsage of account, or nil while the node has no state.
type UsageResolver func(account ledger.Address) *AccountUsage

// RenderTransaction completes lookup, whose ID is set, with an included transaction.
func (r Renderer) RenderTransaction(
	lookup *api.TransactionLookup, transaction *history.Transaction, resolveUsage UsageResolver, resolveEffect EffectResolver,
) {
	lookup.Status = api.TransactionIncluded
	lookup.Inclusion = new(r.RenderInclusion(transaction.GetOrigin(lookup.ID, 0)))
	lookup.Operations = make([]api.OperationOutcome, len(transaction.Operations))
	for index := range transaction.Operations {
		lookup.Operations[index] = r.renderOperation(lookup.ID, transaction, index, resolveUsage, resolveEffect)
	}
	lookup.SetSender(r.ChainID, transaction.Sender)
	lookup.WalletTransfers = MapList(transaction.WalletTransfers, r.RenderWalletTransfer)
	lookup.Summary = api.SummarizeTransaction(*lookup)
}

func (r Renderer) renderOperation(
	id ledger.Hash, transaction *history.Transaction, index int, resolveUsage UsageResolver, resolveEffect EffectResolver,
) api.OperationOutcome {
	operation := &transaction.Operations[index]
	origin := transaction.GetOrigin(id, operation.Index)
	outcome := api.OperationOutcome{Index: operation.Index, Kind: GetRequestKind(operation.Request), Status: api.OperationApplied}
	if operation.Kind == ledger.KindTransfer && operation.Deposit == nil && operation.Payout != nil {
		outcome.Kind = "payout"
	}
	decoded, account := operation.DecodeOperation(transaction.Sender)
	if account != transaction.Sender {
		outcome.Account = account
	}
	outcome.Order, outcome.Payout = resolveEffect(index, account)
	if operation.Reason != protocol.ReasonNone {
		rejection := history.Rejection{Origin: origin, Sender: transaction.Sender, Account: account, Request: operation.Request}
		outcome.Status, outcome.Reason = api.OperationRejected, explainRejection(&rejection)
		if order, found := rejection.GetOrder(len(r.Markets)); found {
			outcome.Order = cmp.Or(outcome.Order, new(r.RenderOrder(order)))
		}
	} else if transfer, isTransfer := decoded.(protocol.TransferToken); isTransfer {
		moved := event.TokenTransfer{From: transaction.Sender, To: transfer.To, Asset: transfer.Asset, Amount: transfer.Amount}
		outcome.TokenTransfer = new(r.RenderTokenTransfer(history.TokenTransfer{Origin: origin, TokenTransfer: moved}))
	}
	if operation.Deposit != nil {
		outcome.Deposit = new(r.RenderDeposit(*operation.Deposit))
	}
	if outcome.Kind == api.KindCancelAll || outcome.Kind == api.KindScheduleCancelAll {
		outcome.Account = account
		setOrderCount(&outcome, operation, transaction.Sender, resolveUsage)
	}
	if ladder, isLadder := decoded.(protocol.ReplaceLadder); isLadder {
		outcome.Account, outcome.OrderCount = account, new(0)
		if operation.Ladder != nil {
			outcome.Quotes = api.BuildQuoteOutcomes(r.Catalog, ladder, operation.Ladder.Outcomes, ExplainReason)
			*outcome.OrderCount = operation.Ladder.ClosedCount
		}
	}
	if swap, isSwap := decoded.(protocol.Swap); isSwap && operation.Swap != nil {
		outcome.Swap = r.renderSwap(swap, operation.Swap)
	}
	outcome.Summary = r.SummarizeOutcome(outcome, decoded)
	return outcome
}

// setOrderCount says how many orders a cancel-all or a dead-man switch covers, so that its sender notices a wrong account.
func setOrderCount(outcome *api.OperationOutcome, operation *history.Operation, sender ledger.Address, resolveUsage UsageResolver) {
	isRejected := outcome.Status == api.OperationRejected
	if outcome.Kind == api.KindCancelAll && !isRejected {
		if operation.HasOrder || operation.CancelledCount > 0 {
			outcome.OrderCount = new(max(1, operation.CancelledCount))
		}
		return
	}
	if isRejected {
		outcome.OrderCount = new(0)
	} else if operation.CoveredCount != nil {
		if outcome.OrderCount = new(*operation.CoveredCount); *outcome.OrderCount > 0 {
			return
		}
	}
	usage := resolveUsage(outcome.Account)
	if usage == nil {
		return
	}
	outcome.IsUnusedAccount = isRejected && !usage.Exists
	if outcome.Account == sender && usage.Exists && usage.OpenOrderCount == 0 {
		outcome.TradedAccount = usage.FindTradedAccount()
	}
}

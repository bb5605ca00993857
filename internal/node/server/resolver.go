package server

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The methods of this file find the current status of orders and payouts. The state has those that
// are open or unpaid and the history has the others, so both must be at the same block.

func (r *historyReader) findUnpaidPayout(id protocol.PayoutID) (location payout.Location, found bool) {
	r.readState(func(state *exchange.State) { location, found = state.Payouts().Find(id) })
	return location, found
}

func (r *historyReader) findOpenOrder(owner ledger.Address, id uint64) (order exchange.Order, found bool) {
	r.readState(func(state *exchange.State) { order, found = state.GetOrder(owner, id) })
	return order, found
}

// findCause returns the record of the block that queued a payout, as far as history has it.
func (r *historyReader) findCause(owed payout.Payout) history.Payout {
	if queued, found := r.view.FindQueuedPayout(owed.ID, owed.CauseHeight); found {
		return queued
	}
	return render.AttachCauseHeight(owed)
}

// resolveQueuedPayout returns the current status of a payout from the record of its cause.
func (r *historyReader) resolveQueuedPayout(queued history.Payout) api.Payout {
	if paid, found := r.view.FindPaidPayout(queued.ID, queued.CauseHeight); found {
		return r.RenderPaidPayout(queued, &paid.Origin)
	}
	if location, found := r.findUnpaidPayout(queued.ID); found {
		return r.RenderUnpaidPayout(queued, location)
	}
	// A payout leaves the state only by being paid, so the payment is in a block that history lacks.
	return r.RenderPaidPayout(queued, nil)
}

// findPayout returns the current status of a payout, or nil if it is unknown.
func (r *historyReader) findPayout(id protocol.PayoutID) *api.Payout {
	if queued, found := r.view.FindQueuedPayout(id, 0); found {
		return new(r.resolveQueuedPayout(queued))
	}
	if location, found := r.findUnpaidPayout(id); found {
		return new(r.RenderUnpaidPayout(render.AttachCauseHeight(location.Payout), location))
	}
	if paid, found := r.view.FindPaidPayout(id, 0); found {
		return new(r.RenderPaidPayout(render.AttachCauseHeight(paid.Payout), &paid.Origin))
	}
	return nil
}

// findLastOrder returns owner's open order with that id, or else the one that closed last.
func (r *historyReader) findLastOrder(owner ledger.Address, id uint64) (history.Order, bool) {
	if open, found := r.findOpenOrder(owner, id); found {
		return render.ConvertOpenOrder(open), true
	}
	return r.view.FindLastClosedOrder(owner, id)
}

// findPlacedOrder returns the order that operation placed at height, or nil if history lacks its close.
func (r *historyReader) findPlacedOrder(owner ledger.Address, operation history.Operation, height uint64) *api.Order {
	if open, found := r.findOpenOrder(owner, operation.OrderID); found && open.Sequence == operation.OrderSequence {
		return new(r.RenderOpenOrder(open))
	}
	if closed, found := r.view.FindClosedOrder(owner, operation.OrderID, operation.OrderSequence, height); found {
		return new(r.RenderOrder(closed))
	}
	return nil
}

// findRefund returns the payout of an evicted order, and nil for any other.
func (r *historyReader) findRefund(order *api.Order) *api.Payout {
	if order == nil || order.RefundID == (protocol.PayoutID{}) {
		return nil
	}
	return r.findPayout(order.RefundID)
}

// resolveOperation returns the outcome of one operation of the transaction with that id.
func (r *historyReader) resolveOperation(
	id ledger.Hash,
	transaction *history.Transaction,
	operation history.Operation,
) api.OperationOutcome {
	origin := transaction.GetOrigin(id, operation.Index)
	outcome := api.OperationOutcome{
		Index:  operation.Index,
		Kind:   render.GetRequestKind(operation.Request),
		Status: api.OperationApplied,
	}
	decoded, account := operation.DecodeOperation(transaction.Sender)
	if account != transaction.Sender {
		outcome.Account = account
	}
	if operation.Reason != protocol.ReasonNone {
		outcome.Status, outcome.Reason = api.OperationRejected, render.ExplainReason(operation.Reason)
		rejection := history.Rejection{Origin: origin, Sender: transaction.Sender, Account: account, Request: operation.Request}
		if order, found := rejection.GetOrder(len(r.Markets)); found {
			outcome.Order = new(r.RenderOrder(order))
		}
	} else if transfer, isTransfer := decoded.(protocol.TransferToken); isTransfer {
		moved := event.TokenTransfer{From: transaction.Sender, To: transfer.To, Asset: transfer.Asset, Amount: transfer.Amount}
		outcome.TokenTransfer = new(r.RenderTokenTransfer(history.TokenTransfer{Origin: origin, TokenTransfer: moved}))
	}
	if operation.Deposit != nil {
		outcome.Deposit = new(r.RenderDeposit(*operation.Deposit))
	}
	switch {
	case operation.HasOrder:
		outcome.Order = r.findPlacedOrder(account, operation, transaction.Height)
		outcome.Payout = r.findRefund(outcome.Order)
	case operation.Payout != nil && transaction.Sender == r.server.options.Genesis.Custody.Address:
		outcome.Kind, outcome.Payout = "payout", new(r.RenderPaidPayout(r.findCause(operation.Payout.Payout), &origin))
	case operation.Payout != nil:
		outcome.Payout = new(r.resolveQueuedPayout(*operation.Payout))
	}
	outcome.Summary = r.SummarizeOutcome(outcome, decoded)
	return outcome
}

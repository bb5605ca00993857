package server

import (
	"github.com/kaldera-market/kaldera/api"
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
	for _, view := range r.listViews() {
		if paid, found := view.FindPaidPayout(queued.ID, queued.CauseHeight); found {
			return r.RenderPaidPayout(queued, &paid.Origin)
		}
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
		// The transaction may be final while a later fill is not.
		order := r.RenderOpenOrder(open)
		order.LastFill = r.findLastFill(render.ConvertOpenOrder(open))
		return &order
	}
	for _, view := range r.listViews() {
		if closed, found := view.FindClosedOrder(owner, operation.OrderID, operation.OrderSequence, height); found {
			return new(r.RenderOrder(closed))
		}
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

// resolveEffect returns the current state of the order and the payout that an operation of transaction created.
func (r *historyReader) resolveEffect(
	id ledger.Hash, transaction *history.Transaction, operation history.Operation, account ledger.Address,
) (*api.Order, *api.Payout) {
	switch isBatch := transaction.Sender == r.server.options.Genesis.Custody.Address; {
	case operation.HasOrder:
		order := r.findPlacedOrder(account, operation, transaction.Height)
		return order, r.findRefund(order)
	case operation.Payout == nil:
		return nil, nil
	case isBatch && r.server.options.Genesis.EVM != nil: // The contract may have deferred the payment.
		return nil, new(r.resolveQueuedPayout(r.findCause(operation.Payout.Payout)))
	case isBatch:
		return nil, new(r.RenderPaidPayout(r.findCause(operation.Payout.Payout), new(transaction.GetOrigin(id, operation.Index))))
	default:
		return nil, new(r.resolveQueuedPayout(*operation.Payout))
	}
}

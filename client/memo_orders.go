package client

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/protocol"
)

// memoOrder is the order in the memo of one operation of a signed deposit. The ledger orders transactions only within a lane, so a
// later cancel or ladder may execute first. That call neither waits for the deposit nor is signed again, and reports the order.
type memoOrder struct {
	deposit        *entry
	operationIndex int
	id             uint64
}

// listMemoOrders returns the orders that call would undo in the memos of earlier deposits that are not final. It needs the mutex.
func (s *Sender) listMemoOrders(call *traderCall) (orders []memoOrder) {
	if !call.undoesCalls || call.request.Lane == protocol.LaneTransfer {
		return nil
	}
	for _, id := range s.machine.ListLane(submit.Lane{Account: call.request.Key.Address(), Index: protocol.LaneTransfer}) {
		e := s.entries[id]
		if e == nil || e.call == nil || e.call.registration == nil || !e.call.registration.isSupersededBy(call.registration) {
			continue
		}
		for index, operation := range s.decodeOperations(e.transaction.Operations) {
			order, isOrder := operation.(protocol.PlaceOrder)
			if !isOrder || e.transaction.Operations[index].Transfer == nil {
				continue
			}
			order.ID = protocol.ComputeMemoOrderID(s.chainID, id, index)
			if slices.ContainsFunc(call.registration.listOperations(), func(later protocol.Operation) bool { return supersedes(later, order) }) {
				orders = append(orders, memoOrder{e, index, order.ID})
			}
		}
	}
	return orders
}

// checkMemoOrders returns ErrPartiallyExecuted if one of c.memoOrders may have outlived c, whose outcome has an inclusion. It needs the mutex.
func (c *traderCall) checkMemoOrders(outcome *api.TransactionLookup) error {
	for _, order := range c.memoOrders {
		if order.mayOutliveCall(outcome) {
			return fmt.Errorf("%w: it may have overtaken deposit %s, whose memo places order %d; await that deposit and cancel the order",
				ErrPartiallyExecuted, order.deposit.submission.id, order.id)
		}
	}
	return nil
}

func (o memoOrder) mayOutliveCall(outcome *api.TransactionLookup) bool {
	deposit := o.deposit.claimed
	if o.deposit.call.finalOutcome != nil {
		deposit = o.deposit.call.finalOutcome
	}
	switch {
	case o.deposit.hasFailed:
		return false
	case deposit == nil:
		return true
	case deposit.Inclusion.Height < outcome.Inclusion.Height:
		return false
	}
	isClosed := slices.ContainsFunc(deposit.Operations, func(operation api.OperationOutcome) bool {
		return operation.Index == o.operationIndex &&
			(operation.Status == api.OperationRejected || (operation.Order != nil && operation.Order.Status != api.OrderOpen))
	})
	isKeptAsQuote := slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return slices.ContainsFunc(operation.Quotes, func(quote api.QuoteOutcome) bool { return quote.OrderID == o.id })
	})
	return !isClosed && !isKeptAsQuote
}

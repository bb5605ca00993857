package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// memoOrder is the order in the memo of one operation of a signed deposit. The ledger orders transactions only within a lane, so a
// later cancel or ladder may execute first. That call neither waits for the deposit nor is signed again, and reports the order.
type memoOrder struct {
	deposit        *entry
	operationIndex int
}

// listMemoOrders returns the orders that call would undo in the memos of earlier deposits that are not final. It needs the mutex.
func (s *Sender) listMemoOrders(call *traderCall) (orders []memoOrder) {
	if !call.undoesCalls || call.request.Lane == protocol.LaneTransfer {
		return nil
	}
	deposits := slices.Clone(s.walletDeposits)
	for _, id := range s.machine.ListLane(submit.Lane{Account: call.request.Key.Address(), Index: protocol.LaneTransfer}) {
		deposits = append(deposits, s.entries[id])
	}
	for _, e := range deposits {
		if e == nil || e.call == nil || e.call.registration == nil || !e.call.registration.isSupersededBy(call.registration) {
			continue
		}
		for index, operation := range s.decodeOperations(e.transaction.Operations) {
			order, isOrder := operation.(protocol.PlaceOrder)
			if !isOrder || e.transaction.Operations[index].Transfer == nil {
				continue
			}
			if slices.ContainsFunc(call.registration.listOperations(), func(later protocol.Operation) bool { return supersedes(later, order) }) {
				orders = append(orders, memoOrder{e, index})
			}
		}
	}
	return orders
}

// startWalletCall ends registration, whose EVM transaction with operation has hash, and shows a deposit's memo to listMemoOrders
// until endWalletCall. The Sender does not deliver the returned entry.
func (s *Sender) startWalletCall(registration *callRegistration, operation ledger.Operation, hash ledger.Hash) *entry {
	e := &entry{submission: newSubmission(), call: &traderCall{sendOptions: sendOptions{registration: registration}}}
	e.submission.id, e.transaction.Operations = hash, []ledger.Operation{operation}
	s.update(func() {
		if registration.endRegistration(); operation.Transfer != nil && operation.Transfer.Memo != "" {
			s.walletDeposits = append(s.walletDeposits, e)
		}
	})
	return e
}

func (s *Sender) endWalletCall(e *entry, outcome *api.TransactionLookup, err error) {
	s.update(func() {
		s.walletDeposits = slices.DeleteFunc(s.walletDeposits, func(other *entry) bool { return other == e })
		if _, e.hasFailed = errors.AsType[*RefusedError](err); outcome != nil {
			e.claimed = &api.TransactionLookup{Inclusion: outcome.Inclusion, Operations: slices.Clone(outcome.Operations)} // The caller may modify outcome.
		}
	})
}

// checkMemoOrders returns ErrPartiallyExecuted if one of c.memoOrders may have outlived c, whose outcome has an inclusion. It needs the mutex.
func (c *traderCall) checkMemoOrders(outcome *api.TransactionLookup) error {
	for _, order := range c.memoOrders {
		if order.mayOutliveCall(outcome) {
			return fmt.Errorf("%w: it may have overtaken deposit %s, whose memo places an order; await that deposit and cancel the order",
				ErrPartiallyExecuted, order.deposit.submission.id)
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
	case deposit == nil || deposit.Inclusion == nil:
		return true
	case deposit.Inclusion.Height < outcome.Inclusion.Height:
		return false
	}
	index := slices.IndexFunc(deposit.Operations, func(operation api.OperationOutcome) bool { return operation.Index == o.operationIndex })
	if index < 0 {
		return true
	}
	order := deposit.Operations[index].Order
	isClosed := deposit.Operations[index].Status == api.OperationRejected || (order != nil && order.Status != api.OrderOpen)
	isKeptAsQuote := order != nil && slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return slices.ContainsFunc(operation.Quotes, func(quote api.QuoteOutcome) bool { return quote.OrderID == order.ID })
	})
	return !isClosed && !isKeptAsQuote
}

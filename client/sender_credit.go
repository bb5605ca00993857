package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// orderTimeout is how long an order waits for credit, or for a node that does not decline it.
const orderTimeout = 10 * time.Second

var errOvertaken = newOverloadError(errors.New("a later call cancelled it while it waited for capacity"))

func newOverloadError(cause error) error {
	return fmt.Errorf("%w, so nothing was sent: %s", ErrOverloaded, cause.Error())
}

// explainOverload returns readErr, the failure of an order's read, as ErrOverloaded if that is its cause.
func explainOverload(readErr error) error {
	if unavailable, isUnavailable := errors.AsType[*nodepool.UnavailableError](readErr); isUnavailable {
		if index := slices.IndexFunc(unavailable.Failures, nodepool.IsOverloaded); index >= 0 {
			return newOverloadError(unavailable.Failures[index])
		}
	}
	return readErr
}

// sendCall starts the delivery of an urgent request, and lets any other wait for credit without a sequence number.
func (s *Sender) sendCall(ctx context.Context, call *traderCall, request Request) error {
	formatErrors, err := s.prepareRequests(ctx, []Request{request})
	if err != nil {
		return err
	}
	if err := s.checkKeyInAuthority(ctx, request.Key); err != nil {
		return err
	}
	call.request, call.formatErr, call.deadline = request, formatErrors[0], submit.Never
	if call.isOrder {
		call.deadline = time.Since(s.startTime) + orderTimeout
	}
	isUrgent := !call.isOrder && api.IsUrgent(request.Operations)
	return s.updateWithCapacity(ctx, 1, func() error {
		if !isUrgent {
			s.machine.RequestCredit(&submit.Ticket{Deadline: call.deadline, Call: call})
			return nil
		}
		// A cancel or a revocation would find nothing, and the order or the grant would then outlive it.
		operations := sync.OnceValue(func() []protocol.Operation { return decodeOperations(request.Operations) })
		s.failWaitingCalls(errOvertaken, func(waiting *traderCall) bool { return waiting.isSupersededBy(operations()) })
		s.startCall(call)
		return nil
	})
}

// decodeOperations returns the operations that the exchange sees, without their delegation. One that it ignores is nil.
func decodeOperations(operations []ledger.Operation) []protocol.Operation {
	decoded := make([]protocol.Operation, len(operations))
	for index, operation := range operations {
		decoded[index], _ = protocol.DecodeOperation(operation.Data)
		if delegated, isDelegated := decoded[index].(protocol.Delegated); isDelegated {
			decoded[index] = delegated.Operation
		}
	}
	return decoded
}

// isSupersededBy reports whether an operation of later would undo one of call, if that had executed first.
func (c *traderCall) isSupersededBy(later []protocol.Operation) bool {
	if c.operations == nil {
		c.operations = decodeOperations(c.request.Operations)
	}
	return slices.ContainsFunc(later, func(urgent protocol.Operation) bool {
		return slices.ContainsFunc(c.operations, func(earlier protocol.Operation) bool { return supersedes(urgent, earlier) })
	})
}

func supersedes(urgent, earlier protocol.Operation) bool {
	switch earlier := earlier.(type) {
	case protocol.PlaceOrder:
		return cancelsOrders(urgent, earlier.Market, earlier.ID, 1)
	case protocol.ReplaceOrder: // With the same id, it is rejected after the cancel.
		cancel, isCancel := urgent.(protocol.CancelOrder)
		return isCancel && cancel.ID == earlier.Order.ID && cancel.ID != earlier.ID
	case protocol.ReplaceLadder:
		return earlier.CountQuotes() > 0 && cancelsOrders(urgent, earlier.Market, earlier.FirstID, earlier.CountQuotes())
	case protocol.GrantTradeKey:
		revocation, isRevocation := urgent.(protocol.RevokeTradeKey)
		return isRevocation && revocation.Key == earlier.Key
	case protocol.ScheduleCancelAll:
		_, isSwitch := urgent.(protocol.ScheduleCancelAll)
		return isSwitch
	default:
		return false
	}
}

// cancelsOrders reports whether urgent cancels any of count orders in market, whose ids start at firstID.
func cancelsOrders(urgent protocol.Operation, market protocol.MarketID, firstID uint64, count int) bool {
	switch cancel := urgent.(type) {
	case protocol.CancelAll:
		return cancel.Market == protocol.AllMarkets || cancel.Market == market
	case protocol.ReplaceLadder:
		return cancel.Market == market
	case protocol.CancelOrder:
		return cancel.ID-firstID < uint64(count)
	default:
		return false
	}
}

// startCall gives call its sequence number. It needs the mutex.
func (s *Sender) startCall(call *traderCall) {
	if call.precondition != nil {
		if err := call.precondition(); err != nil {
			s.failCall(call, err)
			return
		}
	}
	call.entry = s.newRequestEntry(call.request)
	call.entry.call = call
	s.startRequestEntry(call.entry, call.formatErr)
}

// failCall ends a call that has no sequence number. It needs the mutex.
func (s *Sender) failCall(call *traderCall, err error) {
	s.capacity.Release(1)
	call.unsentErr = err
	call.changed.Send()
}

// failWaitingCalls ends the calls that wait for credit and that isSelected accepts. It needs the mutex.
func (s *Sender) failWaitingCalls(err error, isSelected func(*traderCall) bool) {
	s.machine.RemoveTickets(func(ticket *submit.Ticket) bool {
		call := ticket.Call.(*traderCall)
		if !isSelected(call) {
			return false
		}
		s.failCall(call, err)
		return true
	})
}

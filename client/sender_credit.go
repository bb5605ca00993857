package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
)

// orderTimeout is how long an order waits for credit, or for a node that does not decline it.
const orderTimeout = 10 * time.Second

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
func (s *Sender) sendCall(ctx context.Context, call *traderCall, request Request, findMarket marketFinder) error {
	if err := s.prepareRequests(ctx, []Request{request}); err != nil {
		return err
	}
	if err := s.checkKeyInAuthority(ctx, request.Key); err != nil {
		return err
	}
	isUrgent := !call.isOrder && api.IsUrgent(request.Operations)
	if !isUrgent {
		var err error
		if call.needsConditions, err = s.confirmConditions(ctx, request.Operations); err != nil {
			return err
		}
	}
	if !isUrgent && call.undoesCalls {
		if err := s.waitForSupersededCalls(ctx, call.registration); err != nil {
			return err
		}
	}
	call.request, call.deadline = request, submit.Never
	if call.isOrder {
		call.deadline = time.Since(s.startTime) + orderTimeout
	}
	for {
		var checks []chan struct{}
		err := s.updateWithCapacity(ctx, 1, func() error {
			if call.registration.isOvertaken {
				return errOvertaken
			}
			if checks, call.registration.marketChecks = call.registration.marketChecks, nil; len(checks) > 0 {
				return errMarketUnchecked
			}
			if call.registration.endPreparation(); !isUrgent {
				s.machine.RequestCredit(&submit.Ticket{Deadline: call.deadline, Call: call})
				return nil
			}
			s.failSupersededCalls(call.registration, findMarket)
			s.startCall(call)
			return nil
		})
		if !errors.Is(err, errMarketUnchecked) {
			return err
		}
		if err := waitForSignals(ctx, checks...); err != nil {
			return err
		}
	}
}

// startCall gives call its sequence number. It needs the mutex.
func (s *Sender) startCall(call *traderCall) {
	call.registration.endRegistration()
	if call.precondition != nil {
		if err := call.precondition(); err != nil {
			s.failCall(call, err)
			return
		}
	}
	call.memoOrders = s.listMemoOrders(call)
	var switchRequests []switchRequest
	call.request.Operations, switchRequests = s.attachCallConditions(call)
	call.entry = s.newRequestEntry(call.request)
	call.entry.call = call
	if s.startRequestEntry(call.entry, s.checkFormat(call.request.Operations)); !call.entry.submission.isDone() {
		s.recordSwitchRequests(switchRequests)
	}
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

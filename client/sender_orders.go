package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
)

const (
	// unsentOrdersMax bounds the orders that have a sequence number but that no node has admitted. A cancel waits for those,
	// or for no-ops that cost as much, and overtakes all others.
	unsentOrdersMax = 2 * api.SubmitTransactionsMax
	// orderDelayMax is how long nodes may decline an order, from its call on. It waits for a slot for at most orderSlotTimeout.
	orderDelayMax    = 15 * time.Second
	orderSlotTimeout = orderDelayMax * 2 / 3
)

func newOverloadError(cause error) error {
	return fmt.Errorf("%w, so nothing was sent: %s", ErrOverloaded, cause.Error())
}

// checkPause returns ErrOverloaded while new orders must fail without a request.
func (s *Sender) checkPause() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.machine.SetTime(time.Since(s.startTime)); s.machine.IsPaused() {
		return newOverloadError(errors.New("an overloaded node has paused orders"))
	}
	return nil
}

// pauseOrdersAfter returns readErr, the failure of an order's read. If the cause is an overload, it starts a pause and returns ErrOverloaded.
func (s *Sender) pauseOrdersAfter(readErr error) error {
	if unavailable, isUnavailable := errors.AsType[*nodepool.UnavailableError](readErr); isUnavailable {
		if index := slices.IndexFunc(unavailable.Failures, nodepool.IsOverloaded); index >= 0 {
			s.update(func() { s.machine.PauseOrders(s.machine.Node, nodepool.GetRetryAfter(unavailable.Failures[index])) })
			return newOverloadError(unavailable.Failures[index])
		}
	}
	return readErr
}

// acquireOrderSlot holds the order of call back before it gets a sequence number.
func (s *Sender) acquireOrderSlot(ctx context.Context, call *traderCall) error {
	select {
	case s.orderSlots <- struct{}{}:
		call.hasOrderSlot = true
		return s.checkPause()
	case <-time.After(orderSlotTimeout):
		return newOverloadError(fmt.Errorf("earlier orders held it back for %s", orderSlotTimeout))
	case <-s.lifetime.Done():
		return ErrClosed
	case <-ctx.Done():
		return nodepool.GetContextError(ctx)
	}
}

// releaseOrderSlot accepts nil, and a call without a slot.
func (s *Sender) releaseOrderSlot(call *traderCall) {
	if call != nil && call.hasOrderSlot {
		call.hasOrderSlot = false
		<-s.orderSlots
	}
}

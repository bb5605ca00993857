package client

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var errOvertaken = newOverloadError(errors.New("a later call cancelled it before it was signed"))

// callRegistration is a call from the start of its method until it has a sequence number.
//
// Invariant: no call is signed after a later one that would have undone it. An urgent later call fails it, and any other waits for it.
type callRegistration struct {
	sender *Sender
	// previous is the call that entered Sender.newestCall before this one, until both have an ordinal.
	previous *callRegistration
	// ordinal orders the calls as they were made.
	ordinal   uint64
	startTime time.Time
	// listOperations returns the fields of the call's operations that supersedes reads. It is called with the Sender's mutex.
	listOperations func() []protocol.Operation
	// cancel ends the call's reads.
	cancel context.CancelCauseFunc
	// done is closed when it leaves driver.preparingCalls.
	done chan struct{}

	// The Sender's mutex guards the following fields.

	// element is its position in driver.preparingCalls, or nil once it has left.
	element *list.Element
	// orderIDs lists its keys in callIndex.byOrderID.
	orderIDs []uint64
	// marketChecks has a channel for each startMarketCheck that it has yet to await. checkedIDCount counts the ids of all.
	marketChecks   []chan struct{}
	checkedIDCount int
	// isOvertaken is set if a later call has failed it.
	isOvertaken bool
}

// registerCall must precede every read of a call, and the call must defer finish. The returned context ends if a later call fails it.
func (s *Sender) registerCall(ctx context.Context, listOperations func() []protocol.Operation) (context.Context, *callRegistration) {
	registration := &callRegistration{sender: s, startTime: time.Now(), listOperations: listOperations, done: make(chan struct{})}
	ctx, registration.cancel = context.WithCancelCause(ctx)
	// The call takes its position without the mutex, which a later cancel can get ahead of hundreds of waiting orders.
	for isAdded := false; !isAdded; {
		registration.previous = s.newestCall.Load()
		isAdded = s.newestCall.CompareAndSwap(registration.previous, registration)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.assignOrdinals()
	return ctx, registration
}

// assignOrdinals moves the calls of newestCall to preparingCalls, oldest first. It needs the mutex.
func (s *Sender) assignOrdinals() {
	var calls []*callRegistration
	for call := s.newestCall.Swap(nil); call != nil; call = call.previous {
		calls = append(calls, call)
	}
	for _, call := range slices.Backward(calls) {
		s.callCount++
		call.previous, call.ordinal, call.element = nil, s.callCount, s.preparingCalls.PushBack(call)
		s.unsignedCalls.addCall(call)
	}
}

// registerRequest is registerCall for a call whose operations are complete.
func (s *Sender) registerRequest(ctx context.Context, operations []ledger.Operation) (context.Context, *callRegistration) {
	return s.registerCall(ctx, sync.OnceValue(func() []protocol.Operation { return s.decodeOperations(operations) }))
}

// registerOperation is registerCall for a call with one operation, of which supersedes reads only what is known at the start.
func (s *Sender) registerOperation(ctx context.Context, operation protocol.Operation) (context.Context, *callRegistration) {
	return s.registerCall(ctx, func() []protocol.Operation { return []protocol.Operation{operation} })
}

// findKnownMarket returns protocol.AllMarkets, which only a cancel of all markets matches, if the Trader's catalog lacks symbol.
func (t *Trader) findKnownMarket(symbol string) protocol.MarketID {
	market, err := t.Catalog().FindMarket(normalizeMarket(symbol))
	if err != nil {
		return protocol.AllMarkets
	}
	return market
}

// endPreparation needs the mutex.
func (r *callRegistration) endPreparation() {
	if r.element != nil {
		r.sender.preparingCalls.Remove(r.element)
		r.element = nil
		close(r.done)
	}
}

// endRegistration follows the signature or the failure of the call, which no later one can then fail. It needs the mutex.
func (r *callRegistration) endRegistration() {
	r.endPreparation()
	r.sender.unsignedCalls.removeCall(r)
}

// finish replaces *err with errOvertaken if a later call has ended the reads of this one.
func (r *callRegistration) finish(err *error) {
	r.cancel(nil)
	r.sender.mutex.Lock()
	defer r.sender.mutex.Unlock()
	if r.endRegistration(); r.isOvertaken && errors.Is(*err, context.Canceled) && !errors.As(*err, new(*UnconfirmedError)) {
		*err = errOvertaken
	}
}

// isSupersededBy reports whether r precedes later, and an operation of later would undo one of r. It needs the mutex.
func (r *callRegistration) isSupersededBy(later *callRegistration) bool {
	if r.ordinal >= later.ordinal {
		return false
	}
	operations := r.listOperations()
	return slices.ContainsFunc(later.listOperations(), func(urgent protocol.Operation) bool {
		return slices.ContainsFunc(operations, func(earlier protocol.Operation) bool { return supersedes(urgent, earlier) })
	})
}

// failSupersededCalls fails the unsigned calls that urgent would have undone. A cancel or a revocation would find nothing, and the
// order or the grant would then outlive it. It needs the mutex.
func (s *Sender) failSupersededCalls(urgent *callRegistration, findMarket marketFinder) {
	superseded := s.unsignedCalls.listSupersededCalls(urgent)
	s.failUnsignedCalls(s.startMarketCheck(urgent, superseded, findMarket))
}

// failUnsignedCalls needs the mutex.
func (s *Sender) failUnsignedCalls(calls []*callRegistration) {
	hasTicket := false
	for _, call := range calls {
		if call.isOvertaken = true; call.element == nil {
			hasTicket = true
		} else {
			call.cancel(errOvertaken)
		}
		call.endRegistration()
	}
	if hasTicket {
		s.failWaitingCalls(errOvertaken, func(waiting *traderCall) bool { return waiting.registration.isOvertaken })
	}
}

// waitForSupersededCalls returns once the calls that later would undo have ended their reads, so that they wait for credit ahead of it.
func (s *Sender) waitForSupersededCalls(ctx context.Context, later *callRegistration) error {
	for {
		earlier := s.findLastSupersededCall(later)
		if earlier == nil {
			return nil
		}
		if err := waitForSignals(ctx, earlier.done); err != nil {
			return err
		}
	}
}

// waitForSignals returns once each of signals is closed.
func waitForSignals(ctx context.Context, signals ...chan struct{}) error {
	for _, signal := range signals {
		select {
		case <-signal:
		case <-ctx.Done():
			return nodepool.GetContextError(ctx)
		}
	}
	return nil
}

// findLastSupersededCall returns the last preparing call that later would undo, or nil. Each of a burst of ladders finds its predecessor at once.
func (s *Sender) findLastSupersededCall(later *callRegistration) *callRegistration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := later.element; element != nil; element = element.Prev() {
		if earlier := element.Value.(*callRegistration); earlier.isSupersededBy(later) {
			return earlier
		}
	}
	return nil
}

// decodeOperations returns the operations that the exchange sees, without their delegation, and the command of a deposit's memo.
// One that it ignores is nil.
func (s *Sender) decodeOperations(operations []ledger.Operation) []protocol.Operation {
	decoded := make([]protocol.Operation, len(operations))
	for index, operation := range operations {
		decoded[index], _ = protocol.DecodeOperation(operation.Data)
		if delegated, isDelegated := decoded[index].(protocol.Delegated); isDelegated {
			decoded[index] = delegated.Operation
		} else if transfer := operation.Transfer; transfer != nil && transfer.To == s.network.CustodyAddress {
			decoded[index] = s.decodeMemo(transfer.Coin, transfer.Memo)
		}
	}
	return decoded
}

// canUndoCalls reports whether operation supersedes any other.
func canUndoCalls(operation protocol.Operation) bool {
	switch operation.(type) {
	case protocol.CancelOrder, protocol.CancelAll, protocol.ReplaceLadder, protocol.ScheduleCancelAll, protocol.RevokeTradeKey:
		return true
	default:
		return false
	}
}

// supersedes reports whether urgent would undo earlier, if that had executed first.
func supersedes(urgent, earlier protocol.Operation) bool {
	switch earlier := earlier.(type) {
	case protocol.PlaceOrder:
		return cancelsOrder(urgent, earlier.Market, earlier.ID)
	case protocol.ReplaceOrder: // With the same id, it is rejected after the cancel.
		cancel, isCancel := urgent.(protocol.CancelOrder)
		return isCancel && cancel.ID == earlier.Order.ID && cancel.ID != earlier.ID
	case protocol.ReplaceLadder:
		_, isCancel := urgent.(protocol.CancelOrder) // The ladder may keep an order of any id, and would place its level again.
		return earlier.CountQuotes() > 0 && (isCancel || cancelsOrder(urgent, earlier.Market, earlier.FirstID))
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

// cancelsOrder reports whether urgent cancels the order with id in market.
func cancelsOrder(urgent protocol.Operation, market protocol.MarketID, id uint64) bool {
	switch cancel := urgent.(type) {
	case protocol.CancelAll:
		return cancel.Market == protocol.AllMarkets || cancel.Market == market
	case protocol.ReplaceLadder:
		return cancel.Market == market
	case protocol.CancelOrder:
		return cancel.ID == id
	default:
		return false
	}
}

// decodeMemo returns the command of a deposit's memo, or nil.
func (s *Sender) decodeMemo(coinSymbol, memo string) protocol.Operation {
	catalog := s.catalog.Get()
	coin, err := catalog.FindAsset(coinSymbol)
	if err != nil {
		return nil
	}
	parsed, _ := protocol.ParseDepositMemo(catalog, coin, memo) // An invalid memo has no command.
	return parsed.Operation
}

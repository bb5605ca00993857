package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	transactionBurst = 16

	// settlementTimeout bounds how long a cancel of all orders waits for a starting store, so that its answer lists them.
	settlementTimeout = 2 * time.Second

	reasonStopInherited = "stop_inherited"
)

// ErrOrderNotOpen means that a cancel found its order closed.
var ErrOrderNotOpen = errors.New("the order is not open")

var errRequestExpired = errors.New("the request timed out before its order could be signed")

// RejectedError means that an operation has had no effect and never will.
type RejectedError struct{ api.Reason }

func (e *RejectedError) Error() string { return fmt.Sprintf("%s (%s)", e.Explanation, e.Code) }

// request is one operation on its way to a final block.
type request struct {
	operation protocol.Operation
	// placedKey is the pending order that operation places, or zero.
	placedKey attemptKey
	// deadline, unless zero, is when the order's caller stops waiting. The order is not signed after it.
	deadline time.Time
	// done is closed once a final block at height has applied the operation, or err is set.
	done   chan struct{}
	height uint64
	err    error
}

func (r *request) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ErrUnknownOutcome
	}
}

func (r *request) isExpired() bool { return !r.deadline.IsZero() && time.Now().After(r.deadline) }

func enqueueRequest(queue chan<- *request, queued *request) (*request, error) {
	queued.done = make(chan struct{})
	select {
	case queue <- queued:
		return queued, nil
	default:
		return nil, ErrBusy
	}
}

// sendRequests puts the requests that wait in queue into one transaction, until ctx ends.
func (a *Account) sendRequests(ctx context.Context, queue chan *request) {
	limiter := rate.NewLimiter(a.window.transactionRate, transactionBurst)
	for limiter.Wait(ctx) == nil {
		var requests []*request
		select {
		case first := <-queue:
			requests = append(requests, first)
		case <-ctx.Done():
			return
		}
		countMax := a.window.operationsMax
		if queue == a.orderQueue {
			if countMax = min(countMax, a.orderLimit.waitForCapacity(ctx)); countMax == 0 {
				return
			}
		}
		for len(queue) > 0 && len(requests) < countMax {
			requests = append(requests, <-queue)
		}
		var err error
		if queue == a.orderQueue {
			err = a.syncWrites()
		}
		if err != nil {
			a.resolveRequests(ctx, requests, nil, err)
			continue
		}
		if queue != a.orderQueue {
			a.workers.Go(func() { a.executeRequests(ctx, requests, a.execute) })
			continue
		}
		a.orderLimit.addOrders(len(requests))
		a.workers.Go(func() {
			outcome := a.executeRequests(ctx, requests, func(ctx context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
				lastOrderID := requests[len(requests)-1].placedKey.ID
				a.unsignedRequests.Store(lastOrderID, requests)
				defer a.unsignedRequests.Delete(lastOrderID)
				return a.executeCoveredOrders(ctx, operations)
			})
			a.orderLimit.releaseOrders(len(requests), outcome != nil && !hasReason(outcome, protocol.ReasonPlacementLate))
		})
	}
}

// reserveSequence is a client.SenderOptions.ReserveSequence. It refuses an order whose request has expired while its call waited for
// a node or for credit, because the placement deadline starts only now.
func (a *Account) reserveSequence(transaction *ledger.Transaction, finalSequence uint64) error {
	requests, isOrder := a.unsignedRequests.Load(decodeLastOrderID(transaction))
	if isOrder && slices.ContainsFunc(requests.([]*request), (*request).isExpired) {
		return errRequestExpired
	}
	defer a.sequenceReserved.Send()
	return a.window.reserveSequence(transaction, finalSequence)
}

// decodeLastOrderID returns the id of the order that the last operation of transaction places, or 0.
func decodeLastOrderID(transaction *ledger.Transaction) uint64 {
	operation, _, _ := protocol.DecodeWithConditions(transaction.Operations[len(transaction.Operations)-1].Data)
	if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
		operation = delegated.Operation
	}
	switch operation := operation.(type) {
	case protocol.PlaceOrder:
		return operation.ID
	case protocol.ReplaceOrder:
		return operation.Order.ID
	default:
		return 0
	}
}

func hasReason(outcome *api.TransactionLookup, reason protocol.Reason) bool {
	return slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Reason != nil && operation.Reason.Code == reason.String()
	})
}

// executeFunction sends operations in one transaction, and returns its final outcome.
type executeFunction func(ctx context.Context, operations []protocol.Operation) (*api.TransactionLookup, error)

// executeRequests resolves requests, and returns the outcome of their transaction or nil.
func (a *Account) executeRequests(ctx context.Context, requests []*request, execute executeFunction) *api.TransactionLookup {
	operations := make([]protocol.Operation, len(requests))
	for index, r := range requests {
		operations[index] = r.operation
	}
	var outcome *api.TransactionLookup
	err := errRequestExpired
	for !slices.ContainsFunc(requests, (*request).isExpired) {
		if outcome, err = execute(ctx, operations); !errors.Is(err, errWindowFull) {
			break
		}
		if advanceErr := a.advanceWindow(ctx); advanceErr != nil {
			err = advanceErr
			break
		}
	}
	// Only a settlement decides an order that never executes, and the lists of orders wait for that.
	for isUnsettled(outcome, err) && slices.ContainsFunc(requests, a.isOrderPending) && wait.Sleep(ctx, retryDelay) {
		unconfirmed, _ := errors.AsType[*client.UnconfirmedError](err)
		if outcome, err = a.settle(ctx, unconfirmed); outcome != nil && len(outcome.Operations) == 1+len(requests) {
			outcome.Operations = outcome.Operations[1:] // The request for the dead-man switch
		}
	}
	a.resolveRequests(ctx, requests, outcome, err)
	return outcome
}

func isUnsettled(outcome *api.TransactionLookup, err error) bool {
	_, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
	return outcome == nil && isUnconfirmed
}

func (a *Account) isOrderPending(r *request) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	order := a.liveOrders[r.placedKey.OrderKey]
	return order.Status == StatusPending && order.getAttemptKey() == r.placedKey
}

func (a *Account) executeOperations(ctx context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
	outcome, err := a.trader.Execute(ctx, operations...)
	if unconfirmed, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); isUnconfirmed && ctx.Err() == nil {
		return a.settle(ctx, unconfirmed)
	}
	return outcome, err
}

// resolveRequests ends requests with the result of the client.Trader's call that sent them.
func (a *Account) resolveRequests(ctx context.Context, requests []*request, outcome *api.TransactionLookup, err error) {
	_, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
	reasons := map[attemptKey]api.Reason{}
	for index, r := range requests {
		var reason *api.Reason
		switch {
		case outcome == nil && !isUnconfirmed:
			reason = &api.Reason{Code: ReasonNotExecuted, Explanation: err.Error()}
		case outcome == nil || outcome.Inclusion == nil || len(outcome.Operations) != len(requests):
			r.err = errors.Join(ErrUnknownOutcome, err)
		case outcome.Operations[index].Status == api.OperationRejected:
			reason = cmp.Or(outcome.Operations[index].Reason, new(api.Reason))
		default:
			r.height = outcome.Inclusion.Height
		}
		if reason != nil {
			if r.err = (&RejectedError{*reason}); r.placedKey != (attemptKey{}) {
				reasons[r.placedKey] = *reason
			}
		}
	}
	// A repetition has the same order id, so it must not start before the store has passed this rejection's event.
	if len(reasons) > 0 && outcome != nil {
		if _, err := a.waitForState(ctx, func(state *State) bool { return state.appliedHeight >= outcome.Inclusion.Height }); err != nil {
			reasons = nil // The Account is closing.
		}
	}
	if err := a.rejectOrders(reasons); err != nil {
		a.logger.Error("rejected orders stay pending", "error", err)
	}
	for _, r := range requests {
		close(r.done)
	}
}

func (a *Account) waitUntilFenced(ctx context.Context) error {
	_, err := a.waitForState(ctx, func(state *State) bool { return state.isFenced })
	return err
}

// Placement is a new order.
type Placement struct {
	// ClientID defaults to a random one.
	ClientID string
	// Arrival is the result of AddArrival for the market and ClientID, if the request has had to wait before PlaceOrder.
	Arrival *Arrival
	// Terms and Operation describe the same order. PlaceOrder sets their ids.
	Terms     api.Order
	Operation protocol.PlaceOrder
	// Replaced, if set, names the order that this one replaces atomically.
	Replaced *OrderKey
}

// PlaceOrder returns the order once a final block has accepted it. After any error but ErrUnknownOutcome, it can never execute.
func (a *Account) PlaceOrder(ctx context.Context, placement Placement) (Order, error) {
	arrival := placement.Arrival
	if arrival == nil {
		arrival = a.AddArrival(placement.Terms.Market, placement.ClientID)
	}
	defer arrival.End()
	if err := a.CheckClientID(ctx, placement.ClientID); err != nil {
		return Order{}, err
	}
	if placement.Replaced != nil {
		if err := a.checkReplacement(ctx, &placement); err != nil {
			return Order{}, err
		}
	}
	order, err := Order{}, error(errSuperseded)
	arrival.endAfter(func() {
		order, err = a.addPendingOrder(Order{Order: placement.Terms, ClientID: arrival.clientID, CreatedMs: uint64(time.Now().UnixMilli())})
	})
	if err != nil {
		return Order{}, err
	}
	a.awaitedOrders.Store(order.GetKey(), nil)
	defer a.awaitedOrders.Delete(order.GetKey())
	a.hasOrdered.Store(true)
	a.RecordActivity()
	placement.Operation.ID = order.ID
	var operation protocol.Operation = placement.Operation
	if placement.Replaced != nil {
		operation = protocol.ReplaceOrder{ID: placement.Replaced.ID, Order: placement.Operation}
	}
	queued := &request{operation: operation, placedKey: order.getAttemptKey()}
	queued.deadline, _ = ctx.Deadline()
	if _, err := enqueueRequest(a.orderQueue, queued); err != nil {
		a.resolveRequests(ctx, []*request{queued}, nil, err)
	}
	if order, err = a.WaitUntilDecided(ctx, order.GetKey()); err == nil && order.Status == api.OrderRejected {
		err = &RejectedError{*order.Reason}
	}
	return order, err
}

// checkReplacement waits until the order to replace is decided, because a replacement could reach a block before it. It refuses
// a placement that would inherit that order's stop (see protocol.ReplaceOrder), and so would not be the requested order.
func (a *Account) checkReplacement(ctx context.Context, placement *Placement) error {
	replaced, err := a.WaitUntilDecided(ctx, *placement.Replaced)
	if err != nil {
		return &RejectedError{api.Reason{Code: ReasonNotExecuted, Explanation: "The outcome of the order to replace is unknown."}}
	}
	hasStop := replaced.Type == protocol.StopOrder.String() || replaced.Type == protocol.OCOOrder.String()
	inheritsStop := hasStop && replaced.IsLive() && replaced.Side == placement.Terms.Side && placement.Operation.Type != protocol.MarketOrder
	if inheritsStop && replaced.Type != placement.Terms.Type {
		return &RejectedError{api.Reason{Code: reasonStopInherited, Explanation: fmt.Sprintf(
			"A %s order cannot replace the %s order %d. Cancel that order, and then place the new one.", placement.Terms.Type, replaced.Type, replaced.ID)}}
	}
	return nil
}

// WaitUntilDecided returns the order with key once it is not pending, or else ErrUnknownOutcome.
func (a *Account) WaitUntilDecided(ctx context.Context, key OrderKey) (Order, error) {
	start, _ := a.state.Load()
	order, err := a.waitForOrder(ctx, key, func(order *Order) bool { return order.Status != StatusPending })
	if err != nil || order.Status != api.OrderRejected || start.isSettled {
		return order, err
	}
	// A restored store may not have the repetition of a rejected order yet.
	if _, err := a.waitForState(ctx, func(state *State) bool { return state.isSettled }); err != nil {
		return order, ErrUnknownOutcome
	}
	return a.WaitUntilDecided(ctx, key)
}

// WaitForAbandonedOrders waits until the pending orders of market for which no PlaceOrder waits are decided. An empty market means all.
func (a *Account) WaitForAbandonedOrders(ctx context.Context, market string) error {
	for _, order := range a.ListLiveOrders(market) {
		if _, isAwaited := a.awaitedOrders.Load(order.GetKey()); order.Status == StatusPending && !isAwaited {
			if order, err := a.WaitUntilDecided(ctx, order.GetKey()); err != nil && order.Status != StatusLost {
				return err
			}
		}
	}
	return nil
}

// CancelOrder returns the order once a final block has applied this cancel. If it has closed otherwise, the error is ErrOrderNotOpen.
func (a *Account) CancelOrder(ctx context.Context, order Order) (Order, error) {
	if !order.IsLive() {
		return order, ErrOrderNotOpen
	}
	isApplied, err := a.cancelOrders(ctx, []Order{order})
	if err != nil {
		return order, err
	}
	order, err = a.WaitUntilClosed(ctx, order.GetKey())
	if err == nil && (!isApplied || order.Status != api.OrderCancelled) {
		err = ErrOrderNotOpen
	}
	return order, err
}

// WaitUntilClosed returns the order with key once it is closed, or else ErrUnknownOutcome.
func (a *Account) WaitUntilClosed(ctx context.Context, key OrderKey) (Order, error) {
	return a.waitForOrder(ctx, key, func(*Order) bool { return false })
}

// isOrderUnknown reports whether err says that a cancel found no open order.
func isOrderUnknown(err error) bool {
	rejected, isRejected := errors.AsType[*RejectedError](err)
	return isRejected && rejected.Code == protocol.ReasonUnknownOrder.String()
}

// cancelOrders returns no error once each of orders is closed in a final block, which the store may not have yet.
// isApplied is false if something else has closed them all.
func (a *Account) cancelOrders(ctx context.Context, orders []Order) (isApplied bool, err error) {
	if err := a.waitUntilFenced(ctx); err != nil {
		return false, err
	}
	requests := make([]*request, len(orders))
	for index, order := range orders {
		if requests[index], err = enqueueRequest(a.cancelQueue, &request{operation: protocol.CancelOrder{ID: order.ID}}); err != nil {
			return false, err
		}
	}
	var overtaken []Order
	for index, r := range requests {
		switch err := r.wait(ctx); {
		case err == nil:
			isApplied = true
		case !isOrderUnknown(err):
			return false, err
		case orders[index].Status == StatusPending:
			overtaken = append(overtaken, orders[index])
		}
	}
	isRepetitionApplied, err := a.cancelOvertakenOrders(ctx, overtaken)
	return isApplied || isRepetitionApplied, err
}

// cancelOvertakenOrders cancels those of orders that are open once they are decided. A cancel can reach a block before its pending order.
func (a *Account) cancelOvertakenOrders(ctx context.Context, orders []Order) (isApplied bool, err error) {
	for index := range orders {
		if orders[index], err = a.WaitUntilDecided(ctx, orders[index].GetKey()); err != nil {
			return false, err
		}
	}
	if orders = slices.DeleteFunc(orders, func(order Order) bool { return !order.IsLive() }); len(orders) == 0 {
		return false, nil
	}
	return a.cancelOrders(ctx, orders)
}

// CancelAll closes the account's orders in market, pending ones included, and returns those that it knew and that a cancel has closed.
func (a *Account) CancelAll(ctx context.Context, market *api.Market) ([]Order, error) {
	if err := a.waitUntilFenced(ctx); err != nil {
		return nil, err
	}
	settlementCtx, cancel := context.WithTimeout(ctx, settlementTimeout)
	defer cancel()
	settlementErr := a.WaitUntilSettled(settlementCtx)
	orders := a.ListLiveOrders(market.Symbol)
	queued, err := enqueueRequest(a.cancelQueue, &request{operation: protocol.CancelAll{Market: protocol.MarketID(market.ID)}})
	if err == nil {
		err = queued.wait(ctx)
	}
	if err != nil && !isOrderUnknown(err) {
		return nil, err
	}
	// Without this wait, the orders that the operation has cancelled could still look open.
	if _, waitErr := a.waitForState(ctx, func(state *State) bool { return state.appliedHeight >= queued.height }); waitErr != nil {
		return nil, ErrUnknownOutcome
	}
	pending := slices.DeleteFunc(slices.Clone(orders), func(order Order) bool { return order.Status != StatusPending })
	if _, err := a.cancelOvertakenOrders(ctx, pending); err != nil || settlementErr != nil {
		return nil, errors.Join(ErrUnknownOutcome, err, settlementErr)
	}
	for index := range orders {
		if orders[index], err = a.WaitUntilClosed(ctx, orders[index].GetKey()); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(orders, func(order Order) bool {
		return order.Status != api.OrderCancelled || order.Reason == nil || order.Reason.Code != protocol.ReasonCancelled.String()
	}), nil
}

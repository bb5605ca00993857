package account

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// RenewalsPerPeriod is how often an active bot's dead-man switch is renewed within its period.
	RenewalsPerPeriod = 4
	// intervalsPerPeriodMin lets a renewal reach a block before the next one starts.
	intervalsPerPeriodMin = 2 * RenewalsPerPeriod

	attributionTimeout  = 5 * time.Second
	attributionPageSize = 200
)

// switchState is what this process knows of the dead-man switch.
//
// Invariant: an order's transaction starts with the request for the switch, unless a final block has applied a recent one. Either way
// the client.Trader adds protocol.Conditions.NeedsSwitch to the order.
type switchState struct {
	// deadlineMs is that of the last request that a final block has applied, or 0. activityMs is the time of the bot's last sign.
	deadlineMs, activityMs atomic.Int64
	// needsRemoval is set while the switch of an earlier run is set, although Options.CancelAfter is 0.
	needsRemoval atomic.Bool
}

// RecordActivity notes a sign that the bot is running.
func (a *Account) RecordActivity() {
	if a.deadManSwitch.activityMs.Store(time.Now().UnixMilli()); a.hasOrdered.Load() {
		a.activity.Send()
	}
}

func (a *Account) checkSwitchPeriod(ctx context.Context) error {
	period := a.options.CancelAfter
	if period == 0 {
		return nil
	}
	if periodMin := max(time.Second, intervalsPerPeriodMin*time.Duration(a.trader.Network().BlockIntervalMs)*time.Millisecond); period < periodMin {
		return fmt.Errorf("the period of the dead-man switch is %s, expected 0 or at least %s", period, periodMin)
	}
	if _, err := a.trader.ResolvePeriod(ctx, client.Period{Duration: period}); err != nil {
		return fmt.Errorf("dead-man switch: %w", err)
	}
	return nil
}

// adoptEarlierSwitch takes over a switch that is set in the block at height or a later one, if it covers an order of the key.
// The store must have that block. A connector without orders leaves the switch to the account's other programs. All connectors share one
// range of ids, so an order without a client id counts as the key's if mayHaveOrders is set, unless a node's history excludes that.
func (a *Account) adoptEarlierSwitch(ctx context.Context, height uint64, mayHaveOrders bool) error {
	controls, err := a.nodes.WithMinHeight(height).GetControls(ctx, a.trader.Address())
	if err != nil {
		return fmt.Errorf("read the dead-man switch: %w", err)
	}
	isSet := controls.CancelAllHeight != 0
	a.deadManSwitch.needsRemoval.Store(isSet && a.options.CancelAfter == 0)
	orders := a.ListLiveOrders("")
	hasOwnOrder := slices.ContainsFunc(orders, func(order Order) bool { return order.ClientID != "" })
	mayHaveOwnOrder := mayHaveOrders && slices.ContainsFunc(orders, func(order Order) bool { return isConnectorOrderID(order.ID) })
	if mayHaveOwnOrder && !hasOwnOrder && len(controls.TradeKeys) > 1 {
		mayHaveOwnOrder = a.mayHavePlacedOpenOrder(ctx, height)
	}
	switch needsSwitch := !isSet && a.options.CancelAfter > 0; {
	case isSet && mayHaveOwnOrder:
		a.hasOrdered.Store(true)
	case needsSwitch && hasOwnOrder: // Before protocol.ConditionsRulesVersion, a delayed order rests although its switch has fired.
		a.hasOrdered.Store(true)
		a.RecordActivity()
	case needsSwitch && mayHaveOwnOrder:
		a.logger.Warn("the account has open orders that may be this key's, and no dead-man switch until the next order")
	}
	if a.hasOrdered.Load() && (a.deadManSwitch.needsRemoval.Load() || a.deadManSwitch.activityMs.Load() != 0) {
		a.activity.Send()
	}
	return nil
}

// mayHavePlacedOpenOrder is false only if a node with the block at height shows that the key has placed no open order of a connector.
// The start does not wait for a node's history beyond attributionTimeout, because a live bot's switch is not renewed meanwhile.
func (a *Account) mayHavePlacedOpenOrder(ctx context.Context, height uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, attributionTimeout)
	defer cancel()
	nodes, filter := a.nodes.WithMinHeight(height), client.OrderFilter{TradeKey: a.options.Key.Address()}
	for request := (client.PageRequest{Limit: attributionPageSize}); ; {
		page, err := readPageWithRetries(ctx, func() (*api.Page[api.Order], error) {
			return nodes.ListOrders(ctx, a.trader.Address(), filter, request)
		})
		if err != nil {
			a.logger.Warn("no node has told which key placed the open orders, so they count as this key's", "error", err)
			return true
		}
		if slices.ContainsFunc(page.Items, func(order api.Order) bool { return isConnectorOrderID(order.ID) }) {
			return true
		}
		if request.Cursor = page.NextCursor; request.Cursor == "" {
			return false
		}
	}
}

// needsSwitchRequest reports whether the switch may differ from Options.CancelAfter when a new order reaches a block.
func (a *Account) needsSwitchRequest() bool {
	if period := a.options.CancelAfter; period > 0 {
		return time.Until(time.UnixMilli(a.deadManSwitch.deadlineMs.Load())) < period/RenewalsPerPeriod
	}
	return a.deadManSwitch.needsRemoval.Load()
}

// executeWithSwitch sends operations behind the request that sets or removes the switch. The outcome lists only operations.
func (a *Account) executeWithSwitch(ctx context.Context, operations []protocol.Operation) (outcome *api.TransactionLookup, isApplied bool, err error) {
	period, startTime := a.options.CancelAfter, time.Now()
	var expiry client.Expiry
	if period > 0 {
		if expiry, err = a.trader.ResolvePeriod(ctx, client.Period{Duration: period}); err != nil {
			return nil, false, err
		}
	}
	outcome, err = a.execute(ctx, slices.Concat([]protocol.Operation{expiry.NewSwitch()}, operations))
	if outcome == nil || outcome.Inclusion == nil || len(outcome.Operations) != 1+len(operations) {
		return outcome, false, err
	}
	if isApplied = outcome.Operations[0].Status != api.OperationRejected; isApplied {
		a.deadManSwitch.deadlineMs.Store(startTime.Add(period).UnixMilli())
		a.deadManSwitch.needsRemoval.Store(false)
	}
	outcome.Operations = outcome.Operations[1:]
	return outcome, isApplied, err
}

// executeCoveredOrders sends operations that place orders, and keeps the invariant of switchState.
func (a *Account) executeCoveredOrders(ctx context.Context, operations []protocol.Operation) (outcome *api.TransactionLookup, err error) {
	if a.needsSwitchRequest() {
		// A concurrent renewal fails the earlier requests that are still unsigned, with their orders. The next one is much later.
		if outcome, _, err = a.executeWithSwitch(ctx, operations); errors.Is(err, client.ErrOverloaded) && !isUnsettled(outcome, err) && outcome == nil {
			outcome, _, err = a.executeWithSwitch(ctx, operations)
		}
	} else {
		outcome, err = a.execute(ctx, operations)
	}
	if outcome != nil && hasReason(outcome, protocol.ReasonSwitchNotSet) {
		a.deadManSwitch.deadlineMs.Store(0) // Another program may have removed it.
	}
	// Before protocol.ConditionsRulesVersion, a delayed order rests although its switch has fired.
	if outcome != nil && a.needsSwitchRequest() && slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Status != api.OperationRejected
	}) {
		a.activity.Send()
	}
	return outcome, err
}

// renewSwitch renews the dead-man switch after each sign of the bot, at most RenewalsPerPeriod times a period. Without a period,
// it removes the switch of an earlier run.
func (a *Account) renewSwitch(ctx context.Context) {
	period := a.options.CancelAfter
	for a.activity.Receive(ctx) && a.waitUntilFenced(ctx) == nil {
		if period > 0 {
			a.workers.Go(func() { a.requestSwitch(ctx, period) })
			wait.Sleep(ctx, period/RenewalsPerPeriod)
		} else if a.needsSwitchRequest() {
			a.requestSwitch(ctx, time.Minute)
			wait.Sleep(ctx, retryDelay)
		}
	}
}

// requestSwitch makes renewSwitch repeat a failed request, unless the bot has been inactive for timeout.
// The client goes on delivering a request after its call has timed out.
func (a *Account) requestSwitch(ctx context.Context, timeout time.Duration) {
	requestCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcome, isApplied, err := a.executeWithSwitch(requestCtx, nil)
	if _, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); isApplied || isUnconfirmed || ctx.Err() != nil {
		return
	}
	a.logger.Warn("updating the dead-man switch failed", "error", err)
	if isUnsentRemoval := outcome == nil && a.options.CancelAfter == 0; isUnsentRemoval || time.Since(time.UnixMilli(a.deadManSwitch.activityMs.Load())) < timeout {
		a.activity.Send()
	}
}

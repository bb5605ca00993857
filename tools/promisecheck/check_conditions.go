package main

import (
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var conditionReasons = []protocol.Reason{
	protocol.ReasonWrongExchange, protocol.ReasonPlacementLate, protocol.ReasonClockAhead, protocol.ReasonSwitchNotSet,
}

// findFailedCondition applies "Late orders" and "The exchange's id" of docs/exchange-rules.md. It returns ReasonNone if all conditions hold.
func (c *checker) findFailedCondition(conditions protocol.Conditions, block *ledger.Block, deadManSwitch storedDeadline) protocol.Reason {
	switch deadline := conditions.PlacementDeadline; {
	case !conditions.ExchangeID.IsZero() && conditions.ExchangeID != protocol.ComputeExchangeID(c.Genesis.Custody.Address):
		return protocol.ReasonWrongExchange
	case !deadline.IsZero() && block.TimestampMs >= deadline.TimeMs:
		return protocol.ReasonPlacementLate
	case deadline.TimeMs > block.TimestampMs+deadline.DurationMs+protocol.PlacementClockAheadMsMax:
		return protocol.ReasonClockAhead
	case conditions.NeedsSwitch && (deadManSwitch.TimeMs == 0 || deadManSwitch.isReached(block)):
		return protocol.ReasonSwitchNotSet
	default:
		return protocol.ReasonNone
	}
}

// checkConditions requires, by both the outcomes and the streams, that an operation which fails a condition places no order but still cancels,
// and that no operation is blamed for a condition that holds.
func (c *checker) checkConditions(r *result) {
	switches := map[ledger.Address]storedDeadline{}
	for block, operations := range c.iterateExecutedOperations() {
		isAllowed, isForbidden := map[orderKey]bool{}, map[orderKey]bool{}
		for _, operation := range operations {
			failure := c.findFailedCondition(operation.conditions, block, switches[operation.owner])
			if schedule, isSwitch := operation.decoded.(protocol.ScheduleCancelAll); isSwitch && operation.isApplied() {
				switches[operation.owner] = storedDeadline{schedule.Deadline, block}
			}
			for _, id := range listPlacedIDs(operation.decoded) {
				map[bool]map[orderKey]bool{true: isAllowed, false: isForbidden}[failure == protocol.ReasonNone][orderKey{operation.owner, id}] = true
			}
			if block.Height >= r.firstHeight {
				c.checkConditionalOutcome(r, block.Height, operation, failure)
			}
		}
		for _, order := range c.states[block.Height].placed {
			key := orderKey{order.owner, order.ID}
			r.require(!isForbidden[key] || isAllowed[key] || order.isTriggered(), "block %d places order %d of %s against its conditions", block.Height, order.ID, order.owner)
		}
	}
}

func (c *checker) checkConditionalOutcome(r *result, height uint64, operation executedOperation, failure protocol.Reason) {
	outcome := operation.outcome
	for _, reason := range append(convertList(outcome.Quotes, func(quote api.QuoteOutcome) *api.Reason { return quote.Reason }), outcome.Reason) {
		r.require(!hasReason(reason, conditionReasons...) || hasReason(reason, failure), "block %d: %s of %s has the reason %v, but its conditions give %q",
			height, outcome.Kind, operation.owner, reason, failure)
	}
	if failure == protocol.ReasonNone {
		if operation.conditions.NeedsSwitch {
			r.evidence["switch_set"]++
		}
		return
	}
	r.evidence[failure.String()]++
	mayBeApplied := false
	stillCancels := failure == protocol.ReasonPlacementLate || failure == protocol.ReasonSwitchNotSet
	switch decoded := operation.decoded.(type) {
	case protocol.ReplaceLadder: // checkLadders requires the cancels of an applied ladder.
		mayBeApplied = !slices.ContainsFunc(outcome.Quotes, func(quote api.QuoteOutcome) bool {
			return quote.Status == protocol.QuotePlaced.String() || quote.Status == protocol.QuoteMatched.String()
		})
		r.require(!stillCancels || !hasReason(outcome.Reason, failure), "block %d: ladder %d of %s is %q and cancels nothing", height, decoded.FirstID, operation.owner, failure)
	case protocol.ReplaceOrder:
		mayBeApplied = decoded.Keeps != 0 // It may only lower the quantity.
		if stillCancels && hasReason(outcome.Reason, failure) {
			r.evidence["closing_replacements"]++
			isClosed := slices.ContainsFunc(c.states[height].closed, func(order *streamedOrder) bool {
				return order.owner == operation.owner && order.ID == decoded.ID && hasReason(order.Reason, failure)
			})
			r.require(isClosed, "block %d: a replacement is %q and does not close order %d of %s", height, failure, decoded.ID, operation.owner)
		}
	}
	r.require(!operation.isApplied() || mayBeApplied && failure != protocol.ReasonWrongExchange,
		"block %d applies %s of %s, expected %q", height, outcome.Kind, operation.owner, failure)
}

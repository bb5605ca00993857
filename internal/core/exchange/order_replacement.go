package exchange

import (
	"cmp"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// inheritedTerms is what a new order takes from the one that it replaces, and a protocol.PlaceOrder cannot express.
type inheritedTerms struct {
	exemptions     sizeExemptions
	filledQuantity uint64
	expiryTimeMs   uint64
}

// replaceOrder closes one order and places another, or does neither. One that is too late to place only closes, because its
// sender no longer wanted the replaced order.
func (x *executor) replaceOrder(request *protocol.ReplaceOrder) protocol.Reason {
	slot := x.matcher.findReplacedOrder(request.ID)
	if slot == book.NoSlot {
		return protocol.ReasonUnknownOrder
	}
	replaced := x.book.Get(slot)
	order := &request.Order
	isSameSide := order.Market == replaced.Market && order.Side == replaced.Side
	if !isSameSide && request.Keeps.Has(protocol.KeepMarketAndSide) {
		return protocol.ReasonUnknownOrder
	}
	if request.Keeps != 0 && order.Type.HasStop() && !replaced.HasStop() && replaced.TriggerPrice != 0 && x.rules.KeepsTriggeredOrders {
		return protocol.ReasonTriggered // Its sender may not know of the trigger.
	}
	inherited, reason := applyKeptTerms(request, replaced)
	if reason != protocol.ReasonNone {
		return reason
	}
	if isSameSide {
		inherited.exemptions = x.inheritTerms(order, replaced)
	}
	if isReduction(request, replaced, inherited) {
		if reason = x.validateOrder(order, inherited.exemptions); reason == protocol.ReasonNone {
			x.reduceOrder(slot, replaced.Remaining-order.Quantity).IsAmendedInPlace = true
		}
		return reason
	}
	if request.Keeps.Has(protocol.KeepTimePriority) {
		return protocol.ReasonInvalidQuantity
	}
	if reason = x.checkPlacementConditions(); reason == protocol.ReasonPlacementLate || reason == protocol.ReasonSwitchNotSet {
		x.closeOrder(slot, reason)
		return reason
	}
	reason = x.runAtomically(func() protocol.Reason {
		x.closeOrder(slot, protocol.ReasonReplaced)
		x.events.Orders[len(x.events.Orders)-1].HasFillsCarriedOver = inherited.filledQuantity > 0
		return x.placeOrder(order, inherited)
	})
	if reason != protocol.ReasonNone && !x.agedBids.containsOrder(x.book.Get(slot)) {
		x.indexRecentOrder(x.book.Get(slot))
	}
	return reason
}

// isReduction reports whether request, with its kept terms filled in, changes only the remainder of replaced, and does not raise it.
func isReduction(request *protocol.ReplaceOrder, replaced *book.Order, inherited inheritedTerms) bool {
	order := &request.Order
	if !request.Keeps.Has(protocol.KeepFills) || order.Type != replaced.Type || order.Price != replaced.Price ||
		(replaced.HasStop() && order.Stop != replaced.Stop) {
		return false
	}
	return order.Quantity <= replaced.Remaining && order.TimeInForce == replaced.TimeInForce &&
		order.Deadline.IsZero() && order.ExpiryHeight == replaced.ExpiryHeight && inherited.expiryTimeMs == replaced.ExpiryTimeMs
}

// reduceOrder cancels quantity, which must be less than the remainder, of the order in slot. The order keeps its time priority.
// The result is valid until the next event.
func (x *executor) reduceOrder(slot book.Slot, quantity uint64) *event.Order {
	order := x.book.Get(slot)
	asset, released := x.computePartialRelease(order, quantity)
	x.book.CancelPart(slot, quantity)
	x.releaseOrderFunds(order, asset, released)
	x.lowerRemainingPriorHeld(order, asset, released)
	reduction := x.emitOrder(order, protocol.ReasonNone)
	reduction.ReducedQuantity = quantity
	return reduction
}

// computePartialRelease returns the funds that order no longer needs without quantity.
func (x *executor) computePartialRelease(order *book.Order, quantity uint64) (asset protocol.AssetID, released uint64) {
	asset, held := x.computeOrderHold(order)
	_, stillHeld := x.markets[order.Market].computeHold(order.Side, order.GetHoldPrice(), order.Remaining-quantity)
	return asset, held - stillHeld
}

// inheritTerms fills in the price, the quantity and the stop that order keeps of replaced, which has the same market and side.
func (x *executor) inheritTerms(order *protocol.PlaceOrder, replaced *book.Order) sizeExemptions {
	if replaced.HasStop() && order.Type != protocol.MarketOrder { // Otherwise a change of its price would trade a stop at once.
		order.Type = max(order.Type, replaced.Type)
		order.TriggerPrice, order.StopLimitPrice = cmp.Or(order.TriggerPrice, replaced.TriggerPrice), cmp.Or(order.StopLimitPrice, replaced.StopLimitPrice)
	}
	if order.Price == protocol.CurrentPrice && order.Type != protocol.MarketOrder && x.rules.ReplaceKeepsPrice {
		order.Price = replaced.Price
	}
	if order.Quantity == protocol.RemainingQuantity {
		order.Quantity = replaced.Remaining
	}
	return x.listExemptions(order, replaced)
}

// listExemptions returns the exemptions of order, which continues replaced.
func (x *executor) listExemptions(order *protocol.PlaceOrder, replaced *book.Order) (exemptions sizeExemptions) {
	rules, keepsSize := &x.marketRules[replaced.Market], order.Quantity == replaced.Remaining
	if x.rules.ExemptsKeptTerms {
		keepsSize = keepsSize || (order.Quantity < replaced.Remaining && order.Price == replaced.Price)
		exemptions.keptPrices = [...]uint64{replaced.Price, replaced.TriggerPrice, replaced.StopLimitPrice}
	}
	exemptions.fromLotSize = keepsSize && replaced.Remaining%rules.LotSize != 0
	exemptions.fromMinimum = keepsSize && x.rules.ReplaceKeepsSmallRemainder &&
		x.markets[replaced.Market].computeValueFloor(replaced.Price, replaced.Remaining) < rules.OrderValueMin
	return exemptions
}

// applyKeptTerms converts the order of an amendment to the one that is placed, whose quantity excludes earlier fills.
func applyKeptTerms(request *protocol.ReplaceOrder, replaced *book.Order) (inherited inheritedTerms, _ protocol.Reason) {
	order := &request.Order
	if request.Keeps.Has(protocol.KeepTimeInForce) {
		order.TimeInForce = replaced.TimeInForce
	}
	if request.Keeps.Has(protocol.KeepExpiry) {
		order.ExpiryHeight, inherited.expiryTimeMs = replaced.ExpiryHeight, replaced.ExpiryTimeMs
	}
	if request.Keeps.Has(protocol.KeepFills) {
		inherited.filledQuantity = replaced.Quantity - replaced.Remaining
	}
	if order.Quantity != protocol.RemainingQuantity && inherited.filledQuantity > 0 {
		if order.Quantity <= inherited.filledQuantity || !isValidAmount(order.Quantity) {
			return inherited, protocol.ReasonInvalidQuantity
		}
		order.Quantity -= inherited.filledQuantity
	}
	return inherited, protocol.ReasonNone
}

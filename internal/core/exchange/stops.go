package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// validateStop completes validateOrder for an order with a stop. A trigger repeats none of these checks.
func (x *executor) validateStop(request *protocol.PlaceOrder, exemptions sizeExemptions) protocol.Reason {
	isValidPrice := func(price uint64) bool { return x.isValidPrice(request.Market, price, exemptions) }
	switch {
	case request.TimeInForce != protocol.GoodTillCancelled && request.TimeInForce != protocol.ImmediateOrCancel:
		return protocol.ReasonInvalidTimeInForce
	case !isValidPrice(request.TriggerPrice):
		return protocol.ReasonInvalidPrice
	case request.Type == protocol.OCOOrder:
		if !isValidPrice(request.StopLimitPrice) || isWithinLimitPrice(request.Side, request.Price, request.TriggerPrice) {
			return protocol.ReasonInvalidPrice // In the second case the order would trigger itself.
		}
		if reason := x.validateOrderValue(request.Market, request.StopLimitPrice, request.Quantity, exemptions); reason != protocol.ReasonNone {
			return reason
		}
	}
	return x.validateOrderValue(request.Market, request.Price, request.Quantity, exemptions)
}

// placeStop completes placeOrder for an order with a stop, which never trades at once.
func (x *executor) placeStop(order *book.Order) protocol.Reason {
	if reason := x.insertOrder(order); reason != protocol.ReasonNone {
		return reason
	}
	x.orderCount++
	x.emitOrder(order, protocol.ReasonNone).IsNew = true
	return protocol.ReasonNone
}

// triggerStops follows the operations of the block. It executes the oldest stops that are due, up to triggerCount. The others
// stay due. So only older stops delay a stop, each of them once, and fewer than orders_max exist.
func (x *executor) triggerStops() {
	if x.book.CountStops() == 0 {
		x.stopWatches = nil
		return
	}
	x.updateStandingQuotes()
	x.advanceStopWatches()
	due := x.takeDueStops()
	slots, orders := make([]book.Slot, len(due)), make([]book.Order, len(due))
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, len(due),
		func(index int) { dense.Prefetch(&queue, x.book.Get(book.Slot(due[index].Value))) },
		func(index int) {
			slots[index], orders[index] = book.Slot(due[index].Value), *x.book.Get(book.Slot(due[index].Value))
		})

	// All close first, so that none trades with the resting side of another or displaces it.
	x.reserveOrderEvents(2 * len(slots))
	x.closeOrders(slots, protocol.ReasonTriggered)
	closures := x.events.Orders[len(x.events.Orders)-len(slots):]
	for index := range orders {
		order := &orders[index]
		closures[index].HasFillsCarriedOver = order.Remaining < order.Quantity
		if order.Type == protocol.OCOOrder {
			order.Price = order.StopLimitPrice
		}
		order.Type, order.StopLimitPrice = protocol.LimitOrder, 0
	}
	for batch := range slices.Chunk(orders, book.PrefetchCountMax) {
		x.prefetchInsertions(batch)
		for index := range batch {
			x.placeTriggeredOrder(&batch[index])
		}
	}
	x.selectStopWatches()
}

// placeTriggeredOrder spends at most the funds that the closure of its stop has released.
func (x *executor) placeTriggeredOrder(order *book.Order) {
	x.orderCount++
	order.Sequence = x.orderCount
	x.emitOrder(order, x.matchOrder(order)).IsNew = true
}

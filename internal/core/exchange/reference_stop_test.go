package exchange_test

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

func hasStop(order exchange.Order) bool  { return order.Type.HasStop() }
func isInBook(order exchange.Order) bool { return order.Type != protocol.StopOrder }

// keepStop gives order the terms of the stop of replaced that it does not name.
func keepStop(order *protocol.PlaceOrder, replaced exchange.Order) {
	if !hasStop(replaced) {
		return
	}
	if order.Type != protocol.OCOOrder {
		order.Type, order.StopLimitPrice = replaced.Type, replaced.StopLimitPrice
	}
	order.TriggerPrice = cmp.Or(order.TriggerPrice, replaced.TriggerPrice)
}

// placeStop takes the orders with which the price of order would trade.
func (r *reference) placeStop(order exchange.Order, makers []exchange.Order) bool {
	if order.TimeInForce == protocol.FillOrKill || order.TimeInForce == protocol.PostOnly {
		return false
	}
	triggersItself := order.Price == order.TriggerPrice || (order.Price < order.TriggerPrice) == (order.Side == protocol.Sell)
	if order.Type == protocol.OCOOrder && (len(makers) > 0 || triggersItself || order.StopLimitPrice*order.Remaining < unit) {
		return false
	}
	return r.admitOrder(order)
}

// triggerStops assumes the standard profile, whose window is one block.
func (r *reference) triggerStops() {
	r.recordBoundary()
	due := r.selectOrders(func(order exchange.Order) bool {
		isReached := r.standingAsks[order.Market] <= order.TriggerPrice
		if order.Side == protocol.Buy {
			isReached = r.standingBids[order.Market] >= order.TriggerPrice
		}
		if hasStop(order) && isReached && order.Sequence < r.firstSequence && r.pausedBlockCount <= 0 {
			r.dueStops = append(slices.Clip(r.dueStops), order.Sequence)
		}
		return slices.Contains(r.dueStops, order.Sequence) && r.pausedBlockCount <= 0
	})
	due = due[:min(len(due), r.triggerCount)]
	r.cancelOrders(func(order exchange.Order) bool { return slices.Contains(due, order) })
	for _, order := range due {
		r.lastSequence++
		order.Sequence, order.Type, order.Price, order.StopLimitPrice = r.lastSequence, protocol.LimitOrder, cmp.Or(order.StopLimitPrice, order.Price), 0
		r.matchOrder(&order, selectWithinPrice(r.listMakers(order), order))
		if order.TimeInForce == protocol.GoodTillCancelled {
			r.admitOrder(order)
		}
	}
}

// drawStop adds a stop to order, unless that is a market order.
func (g operationGenerator) drawStop(order protocol.PlaceOrder) protocol.PlaceOrder {
	if order.Type == protocol.LimitOrder {
		order.Type, order.TriggerPrice = drawFrom(g.T, "stop type", protocol.StopOrder, protocol.OCOOrder), g.prices.Draw(g.T, "trigger price")
	}
	if order.Type == protocol.OCOOrder {
		order.StopLimitPrice = g.prices.Draw(g.T, "stop limit price")
	}
	return order
}

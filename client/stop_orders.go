package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// parseStop adds the stop of order, if it has one, to operation, which has the other terms.
func (t *Trader) parseStop(order Order, operation *protocol.PlaceOrder, rules protocol.MarketRules) (err error) {
	switch {
	case order.TriggerPrice == "" && order.StopLimitPrice == "" && !order.Type.HasStop():
		return nil
	case order.TriggerPrice == "":
		return errors.New("a stop needs a trigger price")
	case order.Type == protocol.OCOOrder && order.StopLimitPrice == "":
		return errors.New("an oco order needs a stop limit price")
	case order.TimeInForce != protocol.GoodTillCancelled && order.TimeInForce != protocol.ImmediateOrCancel:
		return fmt.Errorf("a stop has time in force %s, expected GTC or IOC", order.TimeInForce)
	}
	coin := t.Catalog().Markets[operation.Market].Coin
	operation.Type = protocol.StopOrder
	if operation.TriggerPrice, err = t.parsePrice(coin, order.TriggerPrice, rules.TickSize, order.replaced); err != nil {
		return fmt.Errorf("trigger price: %w", err)
	}
	if order.StopLimitPrice == "" {
		return nil
	}
	triggered, err := t.parseOrder(Order{Price: order.StopLimitPrice, Quantity: order.Quantity, replaced: order.replaced}, operation.Market, rules)
	if err != nil {
		return fmt.Errorf("stop limit %w", err)
	}
	operation.Type, operation.StopLimitPrice = protocol.OCOOrder, triggered.Price
	if operation.Price == operation.TriggerPrice || (operation.Price < operation.TriggerPrice) == (operation.Side == protocol.Sell) {
		return fmt.Errorf("price is %s and trigger price %s, but an oco order sells above its trigger price and buys below it", order.Price, order.TriggerPrice)
	}
	return nil
}

// checkStopPrices returns ErrFarPrice if the market has already reached the trigger of order, or if its limit price after the
// trigger is more than the price band beyond it. The first is usually a stop on the wrong side.
func (t *Trader) checkStopPrices(order protocol.PlaceOrder, quote *api.MarketQuote) error {
	coin := t.Catalog().Markets[order.Market].Coin
	bestPrice, err := t.Catalog().ParseAmount(coin, cmp.Or([]string{protocol.Buy: quote.Bid, protocol.Sell: quote.Ask}[order.Side], "0"))
	if err != nil {
		return fmt.Errorf("node returned an invalid price: %w", err)
	}
	if bestPrice != 0 && (bestPrice == order.TriggerPrice || (bestPrice < order.TriggerPrice) == (order.Side == protocol.Sell)) {
		return fmt.Errorf("%w: the stop to %s would trigger at once, because its trigger price is %s and the market is at %s",
			ErrFarPrice, order.Side, t.formatFunds(coin, order.TriggerPrice), t.formatFunds(coin, bestPrice))
	}
	if limitPrice := cmp.Or(order.StopLimitPrice, order.Price); isBeyondBand(order.Side, limitPrice, order.TriggerPrice, quote.PriceBandBasisPoints) {
		return fmt.Errorf("%w: the stop would %s at %s after a trigger at %s",
			ErrFarPrice, order.Side, t.formatFunds(coin, limitPrice), t.formatFunds(coin, order.TriggerPrice))
	}
	return nil
}

// applyStopChange gives o the stop that current has after change.
func (o *Order) applyStopChange(current *api.Order, change OrderChange) error {
	switch {
	case change.StopLimitPrice != "" && current.Type != protocol.OCOOrder.String():
		return fmt.Errorf("order %d has type %s, but only an oco order has a stop limit price", current.ID, current.Type)
	case current.Type != protocol.LimitOrder.String():
		o.TriggerPrice, o.StopLimitPrice = cmp.Or(change.TriggerPrice, current.TriggerPrice), cmp.Or(change.StopLimitPrice, current.StopLimitPrice)
	case change.TriggerPrice != "":
		return fmt.Errorf("order %d is a limit order, which waits for no trigger", current.ID)
	}
	return nil
}

// omitUnchangedStop leaves the terms that change does not name to the exchange, so that no node's report supplies a signed price.
func omitUnchangedStop(order *protocol.PlaceOrder, change OrderChange) {
	if change.TriggerPrice == "" {
		order.TriggerPrice = 0
	}
	if change.StopLimitPrice == "" {
		order.Type, order.StopLimitPrice = min(order.Type, protocol.StopOrder), 0
	}
	if order.Stop == (protocol.Stop{}) {
		order.Type = protocol.LimitOrder
	}
}

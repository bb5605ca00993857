package connect

import (
	"context"
	"strings"

	"github.com/kaldera-market/kaldera/internal/connect/account"
)

type arrivalContextKey struct{}

// getArrival returns nil unless the request of ctx places an order.
func getArrival(ctx context.Context) *account.Arrival {
	arrival, _ := ctx.Value(arrivalContextKey{}).(*account.Arrival)
	return arrival
}

// admittedCall is an authenticated request that has its position among the orders and cancels. It must be executed.
type admittedCall struct {
	route   route
	values  parameters
	arrival *account.Arrival
}

// admitCall waits for no node. A cancel fails each order that was admitted before it and is not pending, and finds the others in the store.
func (c *Connector) admitCall(selected route, values parameters) (call admittedCall, err error) {
	if err := values.removeUnifiedNames(); err != nil {
		return call, err
	}
	if err := values.checkNames(strings.Fields(selected.parameterNames)); err != nil {
		return call, err
	}
	call = admittedCall{route: selected, values: values}
	switch selected.method {
	case methodPlace, methodReplace:
		market, err := c.findMarket(values["symbol"])
		if err != nil {
			return call, err
		}
		call.arrival = c.account.AddArrival(market.Symbol, values["newClientOrderId"])
	case methodCancel:
		selector, err := c.parseOrderSelector(values, "orderId", "origClientOrderId")
		if err != nil {
			return call, err
		}
		if key, isValid := c.computeArrivalKey(selector); isValid {
			c.account.SupersedeArrivals(key)
		}
	case methodCancelAll:
		market, err := c.findMarket(values["symbol"])
		if err != nil {
			return call, err
		}
		c.account.SupersedeAllArrivals(market.Symbol)
	}
	return call, nil
}

// computeArrivalKey returns the key of the new order that selector would name. isValid is false if its two ids disagree.
func (c *Connector) computeArrivalKey(selector orderSelector) (key account.OrderKey, isValid bool) {
	if selector.clientID == "" {
		return account.OrderKey{Market: selector.market, ID: *selector.id}, true
	}
	key = c.account.ComputeOrderKey(selector.market, selector.clientID)
	return key, selector.id == nil || *selector.id == key.ID
}

func (c *Connector) executeCall(ctx context.Context, call admittedCall) (any, error) {
	if call.arrival != nil {
		defer call.arrival.End()
		ctx = context.WithValue(ctx, arrivalContextKey{}, call.arrival)
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	return call.route.handle(c, ctx, call.values)
}

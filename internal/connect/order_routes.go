package connect

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/protocol"
)

var clientIDPattern = regexp.MustCompile(`^[a-zA-Z0-9._:/-]{1,36}$`)

// parseType returns the order's side, type and time in force.
func parseType(values parameters) (operation protocol.PlaceOrder, err error) {
	if operation.Side, err = protocol.ParseSide(strings.ToLower(values["side"])); err != nil {
		return operation, newError(codeBadSide, "Invalid side.")
	}
	timeInForce := values["timeInForce"]
	switch orderType := values["type"]; {
	case !slices.Contains(orderTypes, orderType):
		return operation, newError(codeBadOrderType, "Invalid orderType.").withDetail("expected one of " + strings.Join(orderTypes, ", "))
	case orderType == typeStopLimit:
		operation.Type = protocol.StopOrder
		if operation.TimeInForce, err = protocol.ParseTimeInForce(timeInForce); err != nil ||
			(operation.TimeInForce != protocol.GoodTillCancelled && operation.TimeInForce != protocol.ImmediateOrCancel) {
			return operation, newError(codeBadTimeInForce, "Invalid timeInForce.").withDetail("expected GTC or IOC")
		}
	case values["stopPrice"] != "":
		return operation, newError(codeUnknownParameter, "Parameter 'stopPrice' does not apply to the type %s.", orderType)
	case orderType == typeLimit:
		if operation.TimeInForce, err = protocol.ParseTimeInForce(timeInForce); err != nil || operation.TimeInForce == protocol.PostOnly {
			return operation, newError(codeBadTimeInForce, "Invalid timeInForce.").withDetail("expected GTC, IOC or FOK")
		}
	case timeInForce != "":
		return operation, newError(codeUnknownParameter, "Parameter 'timeInForce' does not apply to the type %s.", orderType)
	case orderType == typeLimitMaker:
		operation.TimeInForce = protocol.PostOnly
	case values["price"] != "":
		return operation, newError(codeUnknownParameter, "Parameter 'price' does not apply to the type %s.", orderType)
	default:
		operation.Type = protocol.MarketOrder
	}
	return operation, nil
}

// parsePlacement makes the checks of an order that need neither the book nor a balance. The exchange makes the others.
func parsePlacement(market *api.Market, values parameters) (placement account.Placement, err error) {
	operation, err := parseType(values)
	if err != nil {
		return placement, err
	}
	if values["quoteOrderQty"] != "" {
		return placement, newError(codeUnknownParameter, "Parameter 'quoteOrderQty' is not supported: an order has a quantity, and no cost.")
	}
	if clientID := values["newClientOrderId"]; clientID != "" && !clientIDPattern.MatchString(clientID) {
		return placement, newError(codeIllegalCharacter, "Parameter 'newClientOrderId' is %.40q, expected %s.", clientID, clientIDPattern)
	}
	if mode := values["selfTradePreventionMode"]; mode != "" && mode != selfTradeMode {
		return placement, newError(codeBadParameter, "Parameter 'selfTradePreventionMode' is %.40q, expected %s.", mode, selfTradeMode)
	}
	operation.Market = protocol.MarketID(market.ID)
	if operation.Quantity, err = values.parseMultiple("quantity", market.LotSize, errLotFilter); err != nil {
		return placement, err
	}
	tokenDecimals, coinDecimals := protocol.CountDecimals(market.LotSize), protocol.CountDecimals(market.TickSize)
	var triggerPrice string
	if operation.Type == protocol.StopOrder {
		if operation.TriggerPrice, err = values.parseMultiple("stopPrice", market.TickSize, errPriceFilter); err != nil {
			return placement, err
		}
		triggerPrice = protocol.FormatAmount(operation.TriggerPrice, coinDecimals)
	}
	if operation.Type != protocol.MarketOrder {
		if operation.Price, err = values.parseMultiple("price", market.TickSize, errPriceFilter); err != nil {
			return placement, err
		}
		valueMin, err := protocol.ParseAmount(market.OrderValueMin, coinDecimals)
		if err == nil && protocol.MulDivFloor(operation.Price, operation.Quantity, protocol.ComputeScale(tokenDecimals)) < valueMin {
			return placement, errNotionalFilter.withDetail("price times quantity must be at least " + market.OrderValueMin)
		}
	}
	return account.Placement{ClientID: values["newClientOrderId"], Operation: operation, Terms: api.Order{
		Market: market.Symbol, Side: operation.Side.String(), Type: operation.Type.String(), TimeInForce: operation.TimeInForce.String(),
		Price: protocol.FormatAmount(operation.Price, coinDecimals), Quantity: protocol.FormatAmount(operation.Quantity, tokenDecimals),
		TriggerPrice: triggerPrice,
	}}, nil
}

// checkTrigger refuses a stop whose trigger the book has already reached, as Binance does. Freqtrade then sells at once.
func (c *Connector) checkTrigger(ctx context.Context, placement *account.Placement) error {
	if placement.Operation.Type != protocol.StopOrder {
		return nil
	}
	if err := c.account.CheckClientID(ctx, placement.ClientID); err != nil {
		return err // Any other error would say that the earlier order has failed.
	}
	book, err := readCurrent(ctx, func() (*api.Book, error) { return c.nodes.GetBook(ctx, placement.Terms.Market, 1) })
	if err != nil {
		return errNotExecuted.withDetail(err.Error())
	}
	isSell, levels := placement.Operation.Side == protocol.Sell, book.Bids
	if isSell {
		levels = book.Asks
	}
	if len(levels) == 0 {
		return nil
	}
	price, err := protocol.ParseAmount(levels[0].Price(), protocol.CountDecimals(placement.Terms.TriggerPrice))
	if trigger := placement.Operation.TriggerPrice; err == nil && (price == trigger || (price < trigger) == isSell) {
		return newError(codeOrderRejected, "Stop price would trigger immediately.")
	}
	return err
}

func (c *Connector) parseOrder(ctx context.Context, values parameters) (account.Placement, error) {
	market, err := c.findMarket(values["symbol"])
	if err != nil {
		return account.Placement{}, err
	}
	placement, err := parsePlacement(market, values)
	placement.Arrival = getArrival(ctx)
	if clientID := values["newClientOrderId"]; err == nil {
		err = c.checkTrigger(ctx, &placement)
	} else if clientID != "" && convertError(err).Code == codeFilterFailure {
		// A vote may have changed the filters since an earlier order with this id, which the error must not call a failure.
		err = cmp.Or(c.account.CheckClientID(ctx, clientID), err)
	}
	return placement, err
}

func (c *Connector) testOrder(ctx context.Context, values parameters) (any, error) {
	_, err := c.parseOrder(ctx, values)
	return object{}, err
}

func (c *Connector) placeOrder(ctx context.Context, values parameters) (any, error) {
	placement, err := c.parseOrder(ctx, values)
	if err != nil {
		return nil, err
	}
	order, err := c.account.PlaceOrder(ctx, placement)
	if err != nil && !hasExpired(&order) {
		return nil, err
	}
	return c.formatPlacement(&order)
}

// formatPlacement adds all of the order's fills, or none if they exceed a list.
func (c *Connector) formatPlacement(order *account.Order) (*orderResponse, error) {
	response := formatOrder(order)
	response.TransactionMs, response.Fills = order.CreatedMs, []object{}
	if isZero(order.Filled) {
		return response, nil
	}
	fills, err := c.account.ListOrderFills(order, listSizeMax)
	if err != nil {
		return nil, errors.Join(account.ErrUnknownOutcome, err)
	}
	response.Fills = mapList(fills, func(fill *api.Fill) object {
		return object{"tradeId": fill.ID, "price": fill.Price, "qty": fill.Quantity, "commission": fill.Fee, "commissionAsset": fill.FeeAsset}
	})
	return response, nil
}

// orderSelector names an order by id, by clientID, or by both.
type orderSelector struct {
	market, clientID string
	id               *uint64
}

func (c *Connector) parseOrderSelector(values parameters, idName, clientIDName string) (orderSelector, error) {
	market, err := c.findMarket(values["symbol"])
	if err != nil {
		return orderSelector{}, err
	}
	id, err := values.parseInteger(idName)
	if err == nil && id == nil && values[clientIDName] == "" {
		err = newError(codeMissingParameter, "Parameter '%s' or '%s' must be sent.", idName, clientIDName)
	}
	return orderSelector{market: market.Symbol, clientID: values[clientIDName], id: id}, err
}

// findOrder returns the order that the parameter idName or clientIDName names, or else notFoundErr.
func (c *Connector) findOrder(ctx context.Context, values parameters, idName, clientIDName string, notFoundErr error) (account.Order, error) {
	selector, err := c.parseOrderSelector(values, idName, clientIDName)
	if err != nil {
		return account.Order{}, err
	}
	if key, isValid := c.computeArrivalKey(selector); isValid {
		if err := c.account.WaitForArrivals(ctx, key, getArrival(ctx)); err != nil {
			return account.Order{}, err
		}
	}
	id, clientID := selector.id, selector.clientID
	readOrder := func() (order account.Order, found bool, err error) {
		if clientID != "" { // This also names an order that the store has only from the chain.
			order, found, err = c.account.FindOrderByClientID(clientID)
		}
		foreignID, _ := values.parseInteger(clientIDName) // See formatClientID.
		if orderID := cmp.Or(id, foreignID); err == nil && orderID != nil && (id != nil || !found) {
			order, found, err = c.account.FindOrder(account.OrderKey{Market: selector.market, ID: *orderID})
		}
		return order, found && order.Market == selector.market && (clientID == "" || clientID == formatClientID(&order)), err
	}
	order, found, err := readOrder()
	// The store may not have another program's order yet, or, if it is new or restored, an order of an earlier process.
	if (!found || order.Status == api.OrderRejected) && err == nil {
		if err = c.account.WaitUntilReady(ctx); err == nil {
			order, found, err = readOrder()
		}
	}
	if !found && err == nil {
		err = notFoundErr
	}
	return order, err
}

// isLateReason reports whether a replacement that is rejected with code has still cancelled its old order.
func isLateReason(code string) bool {
	return code == protocol.ReasonPlacementLate.String() || code == protocol.ReasonSwitchNotSet.String()
}

func (c *Connector) replaceOrder(ctx context.Context, values parameters) (any, error) {
	placement, err := c.parseOrder(ctx, values)
	if err != nil {
		return nil, err
	}
	if mode := values["cancelReplaceMode"]; mode != "STOP_ON_FAILURE" {
		return nil, newError(codeBadParameter, "Parameter 'cancelReplaceMode' is %.40q, expected STOP_ON_FAILURE.", mode)
	}
	replaced, err := c.findOrder(ctx, values, "cancelOrderId", "cancelOrigClientOrderId", errUnknownOrder)
	if err != nil {
		return nil, err
	}
	placement.Replaced = new(replaced.GetKey())
	order, err := c.account.PlaceOrder(ctx, placement)
	if rejected, isRejected := errors.AsType[*account.RejectedError](err); isRejected && isLateReason(rejected.Code) {
		return nil, errReplacementLate.withDetail("The old order is cancelled, and the new one was not placed: " + rejected.Error())
	} else if err != nil {
		return nil, err
	}
	if replaced, err = c.account.WaitUntilClosed(ctx, replaced.GetKey()); err != nil {
		return nil, err
	}
	placed, err := c.formatPlacement(&order)
	cancellation := formatCancellation(&replaced)
	cancellation.ClientOrderID = cmp.Or(values["cancelNewClientOrderId"], cancellation.ClientOrderID)
	return object{"cancelResult": "SUCCESS", "newOrderResult": "SUCCESS", "cancelResponse": cancellation, "newOrderResponse": placed}, err
}

func (c *Connector) cancelOrder(ctx context.Context, values parameters) (any, error) {
	order, err := c.findOrder(ctx, values, "orderId", "origClientOrderId", errUnknownOrder)
	if err == nil {
		order, err = c.account.CancelOrder(ctx, order)
	}
	cancellation := formatCancellation(&order)
	cancellation.ClientOrderID = cmp.Or(values["newClientOrderId"], cancellation.ClientOrderID)
	return cancellation, err
}

func (c *Connector) cancelAllOrders(ctx context.Context, values parameters) (any, error) {
	market, err := c.findMarket(values["symbol"])
	if err != nil {
		return nil, err
	}
	orders, err := c.account.CancelAll(ctx, market)
	return mapList(orders, formatCancellation), err
}

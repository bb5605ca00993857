package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/connect/account"
)

func (c *Connector) getAccount(ctx context.Context, values parameters) (any, error) {
	omitsZero, err := strconv.ParseBool(cmp.Or(values["omitZeroBalances"], "false"))
	if err != nil {
		return nil, newError(codeBadParameter, "Parameter 'omitZeroBalances' is %.40q, expected true or false.", values["omitZeroBalances"])
	}
	balances, err := c.account.GetBalances(ctx)
	balances = slices.DeleteFunc(slices.Clone(balances), func(balance api.Balance) bool { return omitsZero && isZero(balance.Total) })
	maker, taker := c.getFees()
	return object{
		"accountType": "SPOT", "permissions": []string{"SPOT"}, "updateTime": getTimeMs(),
		"canTrade": c.account.CanTrade(), "canWithdraw": false, "canDeposit": false,
		"makerCommission": maker, "takerCommission": taker, "buyerCommission": 0, "sellerCommission": 0,
		"commissionRates": object{"maker": formatFeeRate(maker), "taker": formatFeeRate(taker), "buyer": "0", "seller": "0"},
		"balances": mapList(balances, func(balance *api.Balance) object {
			return object{"asset": balance.Asset, "free": balance.Available, "locked": balance.Held}
		}),
		// CCXT's fetchBalanceWs reads only this list, which Binance has for futures.
		"assets": mapList(balances, func(balance *api.Balance) object {
			return object{"asset": balance.Asset, "availableBalance": balance.Available, "initialMargin": balance.Held, "balance": balance.Total}
		}),
	}, err
}

func (c *Connector) listFills(ctx context.Context, values parameters) (any, error) {
	query, err := c.parseQuery(values, "fromId")
	if err == nil {
		query.OrderID, err = values.parseInteger("orderId")
	}
	if err == nil {
		err = c.account.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, err
	}
	fills, err := c.account.ListFillsWithoutGaps(query)
	return mapList(fills, formatFill), err
}

func (c *Connector) getOrder(ctx context.Context, values parameters) (any, error) {
	order, err := c.findOrder(ctx, values, "orderId", "origClientOrderId", errNoSuchOrder)
	// A bot has an order id only from an order that existed.
	if errors.Is(err, errNoSuchOrder) && values["orderId"] != "" && c.account.MayLackOrders() {
		err = fmt.Errorf("%w: no node had the account's oldest closed orders", account.ErrUnknownOutcome)
	}
	if err == nil && order.Status == api.OrderOpen {
		err = c.account.WaitUntilReady(ctx)
	}
	if err == nil {
		order, err = c.account.WaitUntilDecided(ctx, order.GetKey())
	}
	return formatOrder(&order), err
}

// listOpenOrders first waits for the orders whose outcome is unknown to the bot, so that it never takes one for closed.
func (c *Connector) listOpenOrders(ctx context.Context, values parameters) (any, error) {
	var symbol string
	if values["symbol"] != "" {
		market, err := c.findMarket(values["symbol"])
		if err != nil {
			return nil, err
		}
		symbol = market.Symbol
	}
	if err := c.waitForPendingOrders(ctx, symbol); err != nil {
		return nil, err
	}
	orders := slices.DeleteFunc(c.account.ListLiveOrders(symbol), func(order account.Order) bool { return order.Status == account.StatusPending })
	return mapList(orders, formatOrder), nil
}

func (c *Connector) listAllOrders(ctx context.Context, values parameters) (any, error) {
	query, err := c.parseQuery(values, "orderId")
	if err == nil {
		err = c.waitForPendingOrders(ctx, query.Market)
	}
	if err != nil {
		return nil, err
	}
	orders, err := c.account.ListOrdersWithoutGaps(ctx, query)
	return mapList(orders, formatOrder), err
}

func (c *Connector) waitForPendingOrders(ctx context.Context, market string) error {
	if err := c.account.WaitUntilReady(ctx); err != nil {
		return err
	}
	return c.account.WaitForAbandonedOrders(ctx, market)
}

// accountEvent defers the formatting of an event to the goroutine of a socket, which keeps it off the path of the orders.
type accountEvent struct {
	change  *account.Change
	eventMs uint64
}

func (c *Connector) publishChanges(changes []account.Change) {
	events, eventMs := make([]any, 0, len(changes)), getTimeMs()
	for index := range changes {
		if changes[index].Order.Status != account.StatusLost {
			events = append(events, accountEvent{&changes[index], eventMs})
		}
	}
	c.streams.publishEvents(userStream, events...)
}

func (c *Connector) publishBalances(balances []api.Balance) {
	c.streams.publishEvents(userStream, object{
		"e": "outboundAccountPosition", "E": getTimeMs(), "u": getTimeMs(),
		"B": mapList(balances, func(balance *api.Balance) object {
			return object{"a": balance.Asset, "f": balance.Available, "l": balance.Held}
		}),
	})
}

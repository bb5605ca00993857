package connect

import (
	"context"
	"time"
)

// access is what a request must prove.
type access uint8

const (
	accessPublic access = iota
	accessAPIKey
	accessSigned
)

// object is a JSON object.
type object = map[string]any

type route struct {
	pattern string
	// method is the route's name in the WebSocket API, or empty.
	method string
	access access
	handle func(*Connector, context.Context, parameters) (any, error)
	// parameterNames lists, separated by spaces, the parameters that handle honours. Any other is refused.
	parameterNames string
}

const (
	symbolNames      = "symbol symbols"
	listNames        = "symbol startTime endTime limit"
	orderNames       = "symbol orderId origClientOrderId"
	placementNames   = "symbol side type timeInForce quantity quoteOrderQty price stopPrice newClientOrderId newOrderRespType selfTradePreventionMode"
	replacementNames = placementNames + " cancelReplaceMode cancelOrderId cancelOrigClientOrderId cancelNewClientOrderId"
)

// The methods whose order admitCall keeps.
const (
	methodPlace     = "order.place"
	methodReplace   = "order.cancelReplace"
	methodCancel    = "order.cancel"
	methodCancelAll = "openOrders.cancelAll"
)

var routes = []route{
	{"GET /api/v3/ping", "ping", accessPublic, (*Connector).getEmptyObject, ""},
	{"GET /api/v3/time", "time", accessPublic, (*Connector).getTime, ""},
	{"GET /api/v3/exchangeInfo", "exchangeInfo", accessPublic, (*Connector).getExchangeInfo, symbolNames},
	{"GET /api/v3/depth", "depth", accessPublic, (*Connector).getDepth, "symbol limit"},
	{"GET /api/v3/trades", "trades.recent", accessPublic, (*Connector).listTrades, listNames + " fromId"},
	{"GET /api/v3/historicalTrades", "trades.historical", accessPublic, (*Connector).listTrades, listNames + " fromId"},
	{"GET /api/v3/aggTrades", "trades.aggregate", accessPublic, (*Connector).listAggregateTrades, listNames + " fromId"},
	{"GET /api/v3/klines", "klines", accessPublic, (*Connector).listKlines, listNames + " interval timeZone"},
	{"GET /api/v3/ticker/24hr", "ticker.24hr", accessPublic, (*Connector).listDayTickers, symbolNames},
	{"GET /api/v3/ticker/price", "ticker.price", accessPublic, (*Connector).listPriceTickers, symbolNames},
	{"GET /api/v3/ticker/bookTicker", "ticker.book", accessPublic, (*Connector).listBookTickers, symbolNames},

	{"GET /api/v3/account", "account.status", accessSigned, (*Connector).getAccount, "omitZeroBalances"},
	{"GET /api/v3/myTrades", "myTrades", accessSigned, (*Connector).listFills, listNames + " fromId orderId"},
	{"GET /api/v3/order", "order.status", accessSigned, (*Connector).getOrder, orderNames},
	{"GET /api/v3/openOrders", "openOrders.status", accessSigned, (*Connector).listOpenOrders, "symbol"},
	{"GET /api/v3/allOrders", "allOrders", accessSigned, (*Connector).listAllOrders, listNames + " orderId"},
	{"GET /sapi/v1/asset/tradeFee", "", accessSigned, (*Connector).listTradeFees, symbolNames},

	{"POST /api/v3/order", methodPlace, accessSigned, (*Connector).placeOrder, placementNames},
	{"POST /api/v3/order/test", "order.test", accessSigned, (*Connector).testOrder, placementNames},
	{"POST /api/v3/order/cancelReplace", methodReplace, accessSigned, (*Connector).replaceOrder, replacementNames},
	{"DELETE /api/v3/order", methodCancel, accessSigned, (*Connector).cancelOrder, orderNames + " newClientOrderId"},
	{"DELETE /api/v3/openOrders", methodCancelAll, accessSigned, (*Connector).cancelAllOrders, "symbol"},

	{"POST /api/v3/userDataStream", "", accessAPIKey, (*Connector).createListenKey, ""},
	{"PUT /api/v3/userDataStream", "", accessAPIKey, (*Connector).checkListenKey, "listenKey"},
	{"DELETE /api/v3/userDataStream", "", accessAPIKey, (*Connector).checkListenKey, "listenKey"},
}

var routesByPattern, routesByMethod = indexRoutes()

func indexRoutes() (byPattern, byMethod map[string]route) {
	byPattern, byMethod = map[string]route{}, map[string]route{}
	for _, r := range routes {
		if byPattern[r.pattern] = r; r.method != "" {
			byMethod[r.method] = r
		}
	}
	return byPattern, byMethod
}

func getTimeMs() uint64 { return uint64(time.Now().UnixMilli()) }

func (*Connector) getEmptyObject(context.Context, parameters) (any, error) { return object{}, nil }

func (*Connector) getTime(context.Context, parameters) (any, error) {
	return object{"serverTime": getTimeMs()}, nil
}

func (c *Connector) createListenKey(context.Context, parameters) (any, error) {
	return object{"listenKey": c.options.getListenKey()}, nil
}

func (c *Connector) checkListenKey(_ context.Context, values parameters) (any, error) {
	if values["listenKey"] != c.options.getListenKey() {
		return nil, newError(codeBadListenKey, "This listenKey does not exist.")
	}
	return object{}, nil
}

// mapList returns an empty list, never nil, if items has none.
func mapList[T, R any](items []T, convert func(*T) R) []R {
	converted := make([]R, len(items))
	for index := range items {
		converted[index] = convert(&items[index])
	}
	return converted
}

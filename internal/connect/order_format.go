package connect

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/protocol"
)

// Binance's order types and statuses.
const (
	typeLimit      = "LIMIT"
	typeLimitMaker = "LIMIT_MAKER"
	typeMarket     = "MARKET"
	typeStopLimit  = "STOP_LOSS_LIMIT"

	statusNew      = "NEW"
	statusCanceled = "CANCELED"
	statusExpired  = "EXPIRED"
	statusRejected = "REJECTED"
	// noOrderList is the orderListId of an order that is in no list.
	noOrderList = -1
)

var orderTypes = []string{typeLimit, typeLimitMaker, typeMarket, typeStopLimit}

// hasExpired reports whether order has ended unfilled by its own terms. The exchange rejects a fill-or-kill order, or a market order
// without liquidity, that Binance accepts and lets expire.
func hasExpired(order *account.Order) bool {
	switch cmp.Or(order.Reason, new(api.Reason)).Code {
	case protocol.ReasonNotFilled.String(), protocol.ReasonNoLiquidity.String():
		return true
	case protocol.ReasonExpired.String():
		return order.Status == api.OrderCancelled
	default:
		return false
	}
}

func formatStatus(order *account.Order) string {
	switch {
	case order.Status == api.OrderFilled:
		return "FILLED"
	case order.Status == api.OrderOpen && isZero(order.Filled):
		return statusNew
	case order.Status == api.OrderOpen:
		return "PARTIALLY_FILLED"
	case hasExpired(order):
		return statusExpired
	case order.Status == api.OrderRejected:
		return statusRejected
	case order.Reason != nil && order.Reason.Code == protocol.ReasonSelfTrade.String():
		return "EXPIRED_IN_MATCH"
	default:
		return statusCanceled
	}
}

func formatType(order *account.Order) (orderType, timeInForce string) {
	switch {
	case order.Type == protocol.MarketOrder.String():
		return typeMarket, protocol.GoodTillCancelled.String()
	case order.TriggerPrice != "" && order.Type != protocol.OCOOrder.String():
		return typeStopLimit, order.TimeInForce
	case order.TimeInForce == protocol.PostOnly.String():
		return typeLimitMaker, protocol.GoodTillCancelled.String()
	default:
		return typeLimit, order.TimeInForce
	}
}

// formatClientID names an order of another program by its id.
func formatClientID(order *account.Order) string { return cmp.Or(order.ClientID, fmt.Sprint(order.ID)) }

type orderResponse struct {
	Symbol        string `json:"symbol"`
	OrderID       uint64 `json:"orderId"`
	OrderListID   int    `json:"orderListId"`
	ClientOrderID string `json:"clientOrderId"`
	// OriginalClientOrderID is set in the response to a cancel.
	OriginalClientOrderID string `json:"origClientOrderId,omitempty"`
	Price                 string `json:"price"`
	StopPrice             string `json:"stopPrice,omitempty"`
	Quantity              string `json:"origQty"`
	Filled                string `json:"executedQty"`
	FilledValue           string `json:"cummulativeQuoteQty,omitempty"`
	Status                string `json:"status"`
	TimeInForce           string `json:"timeInForce"`
	Type                  string `json:"type"`
	Side                  string `json:"side"`
	CreatedMs             uint64 `json:"time"`
	UpdatedMs             uint64 `json:"updateTime"`
	TransactionMs         uint64 `json:"transactTime,omitempty"`
	IsWorking             bool   `json:"isWorking"`
	SelfTradeMode         string `json:"selfTradePreventionMode"`
	// Reason is the exchange's code for why the order was closed. Binance has no such field.
	Reason string   `json:"reason,omitempty"`
	Fills  []object `json:"fills,omitzero"`
}

func formatOrder(order *account.Order) *orderResponse {
	response := &orderResponse{
		Symbol: formatSymbol(order.Market), OrderID: order.ID, OrderListID: noOrderList, ClientOrderID: formatClientID(order),
		Price: formatPrice(order.Price), Quantity: order.Quantity, Filled: order.Filled, FilledValue: order.FilledValue,
		Status: formatStatus(order), Side: strings.ToUpper(order.Side), CreatedMs: order.CreatedMs, UpdatedMs: order.UpdatedMs,
		StopPrice: order.TriggerPrice, IsWorking: order.Type != protocol.StopOrder.String(),
		SelfTradeMode: selfTradeMode, Reason: cmp.Or(order.Reason, new(api.Reason)).Code,
	}
	response.Type, response.TimeInForce = formatType(order)
	return response
}

func formatCancellation(order *account.Order) *orderResponse {
	response := formatOrder(order)
	response.OriginalClientOrderID, response.TransactionMs = response.ClientOrderID, response.UpdatedMs
	return response
}

func isMaker(fill *api.Fill) bool { return fill.Role == "maker" }

func formatFill(fill *api.Fill) object {
	return object{
		"symbol": formatSymbol(fill.Market), "id": fill.ID, "orderId": fill.OrderID, "orderListId": noOrderList,
		"price": fill.Price, "qty": fill.Quantity, "quoteQty": fill.Value, "commission": fill.Fee, "commissionAsset": fill.FeeAsset,
		"time": fill.TimestampMs, "isBuyer": fill.Side == protocol.Buy.String(), "isMaker": isMaker(fill), "isBestMatch": true,
	}
}

// formatExecutionReport returns the event of the user data stream for change.
func formatExecutionReport(change *account.Change, eventMs uint64) object {
	order := formatOrder(&change.Order)
	report := object{
		"e": "executionReport", "E": eventMs, "s": order.Symbol, "i": order.OrderID, "g": noOrderList, "c": order.ClientOrderID, "C": "",
		"S": order.Side, "o": order.Type, "f": order.TimeInForce, "q": order.Quantity, "p": order.Price, "P": formatPrice(order.StopPrice), "V": selfTradeMode,
		"X": order.Status, "r": "NONE", "z": order.Filled, "O": order.CreatedMs, "T": order.UpdatedMs, "w": order.IsWorking && change.Order.IsLive(),
		"t": -1, "l": "0", "L": "0", "Y": "0", "n": "0", "N": nil, "m": false,
	}
	if order.FilledValue != "" {
		report["Z"] = order.FilledValue
	}
	if order.Reason != "" {
		report["reason"] = order.Reason
	}
	switch fill := change.Fill; {
	case change.Kind == account.ChangeAccepted:
		report["x"] = statusNew
	case change.Kind == account.ChangeReduced:
		report["x"] = "REPLACED"
	case change.Kind == account.ChangeFilled:
		report["x"], report["t"], report["m"] = "TRADE", fill.ID, isMaker(fill)
		report["l"], report["L"], report["Y"], report["n"], report["N"] = fill.Quantity, fill.Price, fill.Value, fill.Fee, fill.FeeAsset
	case order.Status == statusCanceled:
		report["x"], report["C"] = statusCanceled, order.ClientOrderID
	case order.Status == statusRejected:
		report["x"], report["r"] = statusRejected, strings.ToUpper(order.Reason)
	case order.Status == statusExpired:
		report["x"] = statusExpired
	default:
		report["x"] = "TRADE_PREVENTION"
	}
	return report
}

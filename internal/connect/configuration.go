package connect

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/connect/account"
)

// timeoutMargin lets the connector's answer arrive before CCXT gives up.
const timeoutMargin = 15 * time.Second

// The keys of CCXT's Binance URLs. Any that kept its default would send the bot's signed requests to Binance.
var (
	restPaths = map[string]string{
		"public": "/api/v3", "private": "/api/v3", "v1": "/api/v1",
		"sapi": "/sapi/v1", "sapiV2": "/sapi/v2", "sapiV3": "/sapi/v3", "sapiV4": "/sapi/v4",
	}
	unservedRESTNames = strings.Fields(`dapiPublic dapiPrivate dapiPrivateV2 dapiData eapiPublic eapiPrivate papi papiV2
		fapiPublic fapiPublicV2 fapiPublicV3 fapiPrivate fapiPrivateV2 fapiPrivateV3 fapiData`)
	unservedSocketNames = strings.Fields("margin linear inverse stock option optionMarket optionPrivate papi")
)

// Configuration tells a bot's author how to reach a Connector. It does not hold the secret.
type Configuration struct {
	URL string `json:"url"`
	// CCXT is the argument of CCXT's binance class, without the secret.
	CCXT map[string]any `json:"ccxt"`
	// JavaScript and Python are modules that define the variable exchange.
	JavaScript string `json:"javascript"`
	Python     string `json:"python"`
}

func buildURLs(address string) object {
	const unservedPath = "/unsupported"
	httpOrigin, socketOrigin := "http://"+address, "ws://"+address
	// CCXT recognizes a spot stream by "/stream" in its URL.
	sockets := object{"spot": socketOrigin + "/stream/ws", "ws-api": object{
		"spot": socketOrigin + apiSocketPath, "linear": socketOrigin + unservedPath, "inverse": socketOrigin + unservedPath,
	}}
	for _, name := range unservedSocketNames {
		sockets[name] = socketOrigin + unservedPath
	}
	urls := object{"ws": sockets}
	for name, path := range restPaths {
		urls[name] = httpOrigin + path
	}
	for _, name := range unservedRESTNames {
		urls[name] = httpOrigin + unservedPath
	}
	return urls
}

// BuildConfiguration returns the configuration for the connector at address, such as "127.0.0.1:8900", with the current fees.
// The programs read the secret from secretPath.
func (c *Connector) BuildConfiguration(address, secretPath string) (*Configuration, error) {
	maker, taker := c.getFees()
	// CCXT's option paginate skips the rest of each page's last millisecond, and cuts a page at this limit. It also ends, without an
	// error, after paginationCalls pages.
	pagination := object{"maxEntriesPerRequest": extendedListSizeMax, "paginationCalls": 2 * account.RecordCountMax / listSizeMax}
	settings := object{
		"apiKey": c.options.APIKey, "timeout": (c.options.RequestTimeout + timeoutMargin).Milliseconds(), "enableRateLimit": false,
		"has":  object{"fetchCurrencies": false, "fetchCurrenciesWs": false}, // CCXT would answer without asking the connector.
		"urls": object{"api": buildURLs(address)},
		"fees": object{"trading": object{"maker": json.Number(formatFeeRate(maker)), "taker": json.Number(formatFeeRate(taker))}},
		"options": object{
			"fetchMarkets": object{"types": []string{"spot"}}, "fetchCurrencies": false, "fetchMargins": false,
			"fetchOpenOrders": object{"warnWithoutSymbol": false},
			"fetchOrders":     pagination, "fetchMyTrades": pagination, "fetchTrades": object{"maxEntriesPerRequest": extendedListSizeMax},
		},
	}
	settingsText, err := json.Marshal(settings)
	if err != nil {
		return nil, err
	}
	// A JSON string is a string literal in both languages.
	settingsLiteral, err := json.Marshal(string(settingsText))
	if err != nil {
		return nil, err
	}
	pathLiteral, err := json.Marshal(secretPath)
	if err != nil {
		return nil, err
	}
	return &Configuration{
		URL: "http://" + address, CCXT: settings,
		JavaScript: fmt.Sprintf(javaScriptTemplate, settingsText, pathLiteral), Python: fmt.Sprintf(pythonTemplate, settingsLiteral, pathLiteral),
	}, nil
}

// CCXT turns a market order with a price into one by cost, which the connector refuses, so the modules drop that price. CCXT's option
// quoteOrderQty would do so too, but it sends the cost of createMarketBuyOrderWithCost as the quantity.
const javaScriptTemplate = `import { readFileSync } from "node:fs";
import ccxt from "ccxt";

const settings = %s;
const secret = readFileSync(%s, "utf8").trim();

// A market order has a quantity, and no price or cost.
const selectPrice = (type, price) => (type?.toLowerCase() === "market" ? undefined : price);
// CCXT drops the trigger price of a post-only order.
function checkTrigger(request, params) {
  if (!request.stopPrice && ["triggerPrice", "stopPrice", "stopLossPrice", "takeProfitPrice"].some((name) => params?.[name])) {
    throw new ccxt.InvalidOrder("A " + request.type + " order cannot have this trigger price.");
  }
  return request;
}
class Exchange extends ccxt.pro.binance {
  // CCXT skips the rest of the last millisecond of a page that it cuts, and ends after ten pages without an error.
  fetchPaginatedCallDynamic(method, symbol, since, limit, params = {}, ...rest) {
    if (this.handleMaxEntriesPerRequestAndParams(method, undefined, params)[0] < (settings.options[method]?.maxEntriesPerRequest ?? 0)) {
      throw new ccxt.BadRequest("With a lower maxEntriesPerRequest, paginate would skip records.");
    }
    const pageCount = since === undefined ? Math.max(10, Math.ceil((limit ?? 0) / 1000)) : Number.MAX_SAFE_INTEGER;
    const [paginationCalls] = this.handleOptionAndParams(params, method, "paginationCalls", pageCount);
    if (since !== undefined && ["fetchMyTrades", "fetchOrders"].includes(method) && params.paginationDirection !== "backward") {
      // Backward pages reach before since, where the connector may lack records. A forward loop can end a millisecond before until.
      const { until, ...others } = params;
      params = { paginationDirection: "forward", ...(until === undefined ? {} : { endTime: until }), ...others };
    }
    return super.fetchPaginatedCallDynamic(method, symbol, since, limit, { ...params, paginationCalls }, ...rest);
  }
  createOrderRequest(symbol, type, side, amount, price, params) {
    return checkTrigger(super.createOrderRequest(symbol, type, side, amount, selectPrice(type, price), params), params);
  }
  editSpotOrderRequest(id, symbol, type, side, amount, price, params) {
    return checkTrigger(super.editSpotOrderRequest(id, symbol, type, side, amount, selectPrice(type, price), params), params);
  }
}

export const exchange = new Exchange({ ...settings, secret });
await exchange.loadHttpProxyAgent(); // Node.js needs it for ws:// URLs.
`

const pythonTemplate = `import json
import pathlib

import ccxt  # For the watch methods, import ccxt.pro and use ccxt.pro.binance.

settings = json.loads(%s)
secret = pathlib.Path(%s).read_text("utf-8-sig").strip()


def check_trigger(request, params):
    """CCXT drops the trigger price of a post-only order."""
    if "stopPrice" not in request and any(map(params.get, ["triggerPrice", "stopPrice", "stopLossPrice", "takeProfitPrice"])):
        raise ccxt.InvalidOrder("A " + request["type"] + " order cannot have this trigger price.")
    return request


class Exchange(ccxt.binance):
    """A market order has a quantity, and no price or cost."""

    def fetch_paginated_call_dynamic(self, method, symbol=None, since=None, limit=None, params={}, *rest):
        """CCXT skips the rest of the last millisecond of a page that it cuts, and ends after ten pages without an error."""
        if self.handle_max_entries_per_request_and_params(method, None, params)[0] < settings["options"].get(method, {}).get("maxEntriesPerRequest", 0):
            raise ccxt.BadRequest("With a lower maxEntriesPerRequest, paginate would skip records.")
        page_count = max(10, (limit or 0) // 1000 + 1) if since is None else 2**53 - 1
        call_count = self.handle_option_and_params(params, method, "paginationCalls", page_count)[0]
        if since is not None and method in ("fetchMyTrades", "fetchOrders") and params.get("paginationDirection") != "backward":
            # Backward pages reach before since, where the connector may lack records. A forward loop can end a millisecond before until.
            params = {"paginationDirection": "forward", **{"endTime" if name == "until" else name: value for name, value in params.items()}}
        return super().fetch_paginated_call_dynamic(method, symbol, since, limit, {**params, "paginationCalls": call_count}, *rest)

    def create_order_request(self, symbol, type, side, amount, price=None, params={}):
        return check_trigger(super().create_order_request(symbol, type, side, amount, None if type.lower() == "market" else price, params), params)

    def edit_spot_order_request(self, id, symbol, type, side, amount, price=None, params={}):
        return check_trigger(super().edit_spot_order_request(id, symbol, type, side, amount, None if type.lower() == "market" else price, params), params)


exchange = Exchange({**settings, "secret": secret})
`

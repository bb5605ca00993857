package connect

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The requests and fields are those of hummingbot/connector/exchange/binance.
func TestRoutesOfHummingbot(t *testing.T) {
	f := newFixture(t, 0)
	require.Equal(t, response{http.StatusOK, object{}}.body, f.call("GET ping").body)
	require.Equal(t, len(fmt.Sprint(getTimeMs())), len(f.call("GET time").selectFields("serverTime")))
	symbol := f.call("GET exchangeInfo").getField("symbols").([]any)[0]
	require.Equal(t, "KALCOIN TRADING KAL COIN [[SPOT]]", selectFields(symbol, "symbol status baseAsset quoteAsset permissionSets"))
	require.Equal(t, "PRICE_FILTER 0.001 <nil> <nil> <nil>, LOT_SIZE <nil> 0.001 0.001 <nil>, NOTIONAL <nil> <nil> <nil> 0.001",
		selectFields(symbol.(object)["filters"], "filterType tickSize stepSize minQty minNotional"))

	user, market := f.openUserStream(), f.openSocket("/ws")
	listenKey := f.call("POST userDataStream").selectFields("listenKey")
	require.Equal(t, http.StatusOK, f.call("PUT userDataStream?listenKey=%s", listenKey).status)
	listener := f.openSocket("/ws/" + listenKey)
	require.Equal(t, "<nil> <nil>", selectFields(market.callMethod("SUBSCRIBE", []string{"kalcoin@trade", "kalcoin@depth@100ms"}), "result error"))
	snapshot := f.call("GET depth?symbol=KALCOIN&limit=1000")
	require.Equal(t, "[] []", snapshot.selectFields("bids asks"))

	placed := f.callWithBlocks("POST order?symbol=KALCOIN&side=SELL&quantity=10.000000&type=LIMIT_MAKER&newClientOrderId=x-MG43PCSN1&price=4.00")
	require.Equal(t, placed.selectFields("time"), placed.selectFields("transactTime"))
	nextID := *require.Value(parameters{"id": snapshot.selectFields("lastUpdateId")}.parseInteger("id")) + 1
	market.stepUntilEvents("depthUpdate", "s U u b a", fmt.Sprintf("KALCOIN %d %d [] [[4.000 10.000]]", nextID, nextID))
	require.Equal(t, "KALCOIN 0 4.000 10.000", selectFields(f.call("GET ticker/bookTicker").body.([]any)[0], "symbol bidPrice askPrice askQty"))
	f.takeOrder(protocol.Buy, "4", "4")
	market.stepUntilEvents("trade", "s t p q m", "KALCOIN 1 4.000 4.000 false")
	require.Equal(t, "4.000", f.call("GET ticker/24hr?symbol=KALCOIN").selectFields("lastPrice"))
	require.Equal(t, "4.000", f.call("GET ticker/price?symbol=KALCOIN").selectFields("price"))

	const lookup = "order?symbol=KALCOIN&origClientOrderId=x-MG43PCSN1"
	require.Equal(t, "CANCELED 4.000", f.callWithBlocks("DELETE "+lookup).selectFields("status executedQty"))
	require.Equal(t, "CANCELED "+placed.selectFields("orderId"), f.call("GET "+lookup).selectFields("status orderId"))
	require.Equal(t, "-2011 Unknown order sent.", f.call("DELETE "+lookup).selectFields("code msg"))
	require.Equal(t, "-2013 Order does not exist.", f.call("GET "+lookup+"2").selectFields("code msg"))
	for _, stream := range []*testSocket{user, listener} {
		stream.stepUntilEvents("executionReport", "x X c C t l L n N",
			"NEW NEW x-MG43PCSN1  -1 0 0 0 <nil>, TRADE PARTIALLY_FILLED x-MG43PCSN1  1 4.000 4.000 0.016 COIN, "+
				"CANCELED CANCELED x-MG43PCSN1 x-MG43PCSN1 -1 0 0 0 <nil>")
	}
	for _, filter := range []string{"startTime=1", "orderId=" + placed.selectFields("orderId")} {
		require.Equal(t, "1 4.000 4.000 16.000 0.016 COIN false true",
			f.call("GET myTrades?symbol=KALCOIN&%s", filter).selectFields("id price qty quoteQty commission commissionAsset isBuyer isMaker"))
	}
	require.Equal(t, "515.984 0.000, 996.000 0.000", formatBalances(f.callWithBlocks("GET account")))
	f.waitUntil("the stream has the balances", func() bool {
		events := user.listMessages("e", "outboundAccountPosition")
		return len(events) > 0 && strings.Contains(selectFields(events[len(events)-1].(object)["B"], "a f l"), "KAL 996.000 0.000")
	})
}

// Freqtrade calls Binance through CCXT, whose test has the other routes. These are the pages that it reads by id and by time.
func TestHistoryRoutesOfFreqtrade(t *testing.T) {
	f := newFixture(t, 0)
	first := f.placeLimitOrder("first", "SELL", "3", "4")
	second := f.placeLimitOrder("second", "SELL", "3", "4.1")
	for _, quantity := range []string{"1", "1", "2", "1"} {
		f.takeOrder(protocol.Buy, quantity, "4.1")
	}
	f.StepUntil("the trades are final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == "1, 2, 3, 4, 5" })
	thirdMs := f.call("GET myTrades?symbol=KALCOIN&fromId=3&limit=1").selectFields("time")
	for filter, expected := range map[string]string{
		"limit=2": "4, 5", "fromId=0&limit=2": "1, 2", "fromId=2&limit=2": "2, 3", "fromId=4": "4, 5", "fromId=6": "",
		"startTime=" + thirdMs: "3, 4, 5", "limit=3&endTime=" + thirdMs: "2, 3, 4", "startTime=2&endTime=1": "",
	} {
		for route, idName := range map[string]string{"aggTrades": "a", "historicalTrades": "id", "myTrades": "id"} {
			target := route + "?symbol=KALCOIN&" + filter
			require.Equal(t, target+": "+expected, target+": "+f.call("GET %s", target).selectFields(idName))
		}
	}
	for filter, expected := range map[string]string{
		"limit=1": "second", "startTime=1&limit=1": "first", "orderId=" + second.selectFields("orderId"): "second",
		"endTime=" + first.selectFields("time"): "first",
	} {
		require.Equal(t, expected, f.call("GET allOrders?symbol=KALCOIN&%s", filter).selectFields("clientOrderId"))
	}
	requireError(t, http.StatusBadRequest, codeBadParameter, f.call("GET allOrders?symbol=KALCOIN&orderId=1"))
	// Freqtrade asks from the time 0 for a new pair.
	require.Equal(t, "4.000", f.call("GET klines?symbol=KALCOIN&interval=5m&startTime=0&limit=1000").body.([]any)[0].([]any)[1])
	requireError(t, http.StatusBadRequest, codeBadInterval, f.call("GET klines?symbol=KALCOIN&interval=3m"))
}

func TestOrderTypesAndRejections(t *testing.T) {
	f := newFixture(t, 0)
	for _, price := range []string{"4", "4.1"} {
		order := client.Order{Market: testMarket, Side: protocol.Sell, Quantity: "2", Price: price}
		f.execute(func() (*api.TransactionLookup, error) { return f.taker.PlaceOrder(t.Context(), order) })
	}
	placeOrder := func(form string) response { return f.callWithBlocks("POST order?symbol=KALCOIN&side=BUY&%s", form) }
	require.Equal(t, "Order would immediately match and take.", placeOrder("type=LIMIT_MAKER&quantity=1&price=4").selectFields("msg"))
	require.Equal(t, "Account has insufficient balance for requested action.", placeOrder("type=LIMIT_MAKER&quantity=1000&price=3").selectFields("msg"))
	require.Equal(t, "EXPIRED 0", placeOrder("type=LIMIT&timeInForce=FOK&quantity=5&price=4.1").selectFields("status executedQty"))
	market := placeOrder("type=MARKET&quantity=3")
	require.Equal(t, "MARKET FILLED 3.000 12.100", market.selectFields("type status executedQty cummulativeQuoteQty"))
	require.Equal(t, "4.000 2.000 0.004 KAL, 4.100 1.000 0.002 KAL", selectFields(market.getField("fills"), "price qty commission commissionAsset"))
	require.Equal(t, "EXPIRED 1.000", placeOrder("type=LIMIT&timeInForce=IOC&quantity=5&price=4.1").selectFields("status executedQty"))

	f.placeLimitOrder("old", "BUY", "1", "3")
	const replacement = "POST order/cancelReplace?symbol=KALCOIN&side=BUY&type=LIMIT_MAKER&cancelReplaceMode=STOP_ON_FAILURE&cancelOrigClientOrderId=old"
	requireError(t, http.StatusBadRequest, codeOrderRejected, f.callWithBlocks(replacement+"&newClientOrderId=new&quantity=1000&price=3"))
	require.Equal(t, "old", f.call("GET openOrders?symbol=KALCOIN").selectFields("clientOrderId"))
	replaced := f.callWithBlocks(replacement + "&newClientOrderId=new&quantity=2&price=3.1")
	require.Equal(t, "old CANCELED, new NEW", selectFields([]any{replaced.getField("cancelResponse"), replaced.getField("newOrderResponse")}, "clientOrderId status"))
	requireError(t, http.StatusBadRequest, codeCancelRejected, f.callWithBlocks(replacement+"&quantity=2&price=3.2"))

	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.RevokeTradeKey(t.Context(), f.options.Key.Address())
	})
	require.Equal(t, "This account may not place or cancel orders.", placeOrder("type=LIMIT_MAKER&quantity=1&price=3").selectFields("msg"))
	f.StepUntil("canTrade is false", func() bool { return f.callWithTimeout("GET account").selectFields("canTrade") == "false" })
	_, err := Open(t.Context(), f.NewClient(), f.options)
	require.ErrorContains(t, err, "has not granted")
}

func TestTriggeredStopStaysOneOrder(t *testing.T) {
	f := newFixture(t, 0)
	user := f.openUserStream()
	quote := func(side protocol.Side, price string) {
		order := client.Order{Market: testMarket, Side: side, Quantity: "2", Price: price}
		f.execute(func() (*api.TransactionLookup, error) { return f.taker.PlaceOrder(t.Context(), order) })
	}
	const stop = "POST order?symbol=KALCOIN&side=SELL&type=STOP_LOSS_LIMIT&timeInForce=GTC&quantity=5&price=3.7&stopPrice=3.9&newClientOrderId="
	require.Equal(t, "STOP_LOSS_LIMIT NEW 3.900 false", f.callWithBlocks(stop+"stop").selectFields("type status stopPrice isWorking"))
	quote(protocol.Buy, "3.8")
	quote(protocol.Sell, "3.85")
	user.stepUntilEvents("executionReport", "c o x X P z", "stop STOP_LOSS_LIMIT NEW NEW 3.900 0, stop STOP_LOSS_LIMIT TRADE PARTIALLY_FILLED 3.900 2.000")
	require.Equal(t, "stop STOP_LOSS_LIMIT 7.600 true", f.call("GET openOrders").selectFields("clientOrderId type cummulativeQuoteQty isWorking"))
	require.Equal(t, "Stop price would trigger immediately.", f.call(stop+"late").selectFields("msg"))
	require.Equal(t, "Duplicate order sent.", f.call(stop+"stop").selectFields("msg"))
}

func TestReplacementNeverInheritsAStop(t *testing.T) {
	f := newFixture(t, 0)
	const (
		stopTerms   = "symbol=KALCOIN&side=SELL&type=STOP_LOSS_LIMIT&timeInForce=GTC&quantity=5&price=3.7"
		replacement = "POST order/cancelReplace?cancelReplaceMode=STOP_ON_FAILURE&"
	)
	f.callWithBlocks("POST order?newClientOrderId=stop&stopPrice=3.9&" + stopTerms)
	requireError(t, http.StatusBadRequest, codeOrderRejected,
		f.callWithBlocks(replacement+"cancelOrigClientOrderId=stop&symbol=KALCOIN&side=SELL&type=LIMIT&timeInForce=GTC&quantity=5&price=3.8"))
	f.callWithBlocks(replacement + "cancelOrigClientOrderId=stop&newClientOrderId=moved&stopPrice=3.8&" + stopTerms)
	require.Equal(t, "moved STOP_LOSS_LIMIT 3.800", f.call("GET openOrders").selectFields("clientOrderId type stopPrice"))

	// The account's owner has placed an order that rests at its price and has a stop.
	linked := protocol.PlaceOrder{ID: 7, Side: protocol.Sell, Type: protocol.OCOOrder, Price: 4_500, Quantity: 5_000, Stop: protocol.Stop{TriggerPrice: 3_800, StopLimitPrice: 3_700}}
	f.execute(func() (*api.TransactionLookup, error) { return f.owner.Execute(t.Context(), linked) })
	f.StepUntil("the connector has order 7", func() bool { return f.call("GET order?symbol=KALCOIN&orderId=7").status == http.StatusOK })
	requireError(t, http.StatusBadRequest, codeOrderRejected, f.callWithBlocks(replacement+"cancelOrderId=7&stopPrice=3.6&"+stopTerms))
}

func TestInvalidRequestsAreRefusedAndSendNothing(t *testing.T) {
	f := newFixture(t, 0)
	const order = "POST order?symbol=KALCOIN&side=BUY&type=LIMIT&timeInForce=GTC"
	for target, expectedCode := range map[string]int{
		order + "&price=3":                                       codeMissingParameter,
		order + "&price=0&quantity=1":                            codeFilterFailure,
		order + "&price=3&quantity=0":                            codeFilterFailure,
		order + "&price=0.001&quantity=0.001":                    codeFilterFailure,
		order + "&price=3.0001&quantity=1":                       codeBadPrecision,
		order + "&price=3e0&quantity=1":                          codeBadPrecision,
		order + "&price=3&quantity=1&quantity=2":                 codeRepeatedName,
		order + "&price=3&quantity=1&icebergQty=0.1":             codeUnknownParameter,
		order + "&price=3&quantity=1&newClientOrderId=a%00b":     codeIllegalCharacter,
		order + "&price=" + strings.Repeat("1", requestBytesMax): codeBadParameter,

		"POST order?symbol=KALCOIN&side=BUY&type=MARKET&quoteOrderQty=10":           codeUnknownParameter,
		"POST order?symbol=KALCOIN&side=SELL&type=STOP_LOSS&quantity=1&stopPrice=3": codeBadOrderType,
		"POST order?symbol=BTCUSDT&side=BUY&type=MARKET&quantity=1":                 codeBadSymbol,
		"DELETE openOrders": codeMissingParameter,
		"GET klines?symbol=KALCOIN&interval=1d&timeZone=8":               codeBadParameter,
		"GET exchangeInfo?symbolStatus=HALT":                             codeUnknownParameter,
		order + "&price=3&quantity=1&postOnly=true":                      codeBadParameter,
		order + "&price=3&quantity=1&triggerPrice=3":                     codeUnknownParameter,
		order + "&price=3&quantity=1&newClientOrderId=a&clientOrderId=b": codeBadParameter,
	} {
		requireError(t, http.StatusBadRequest, expectedCode, f.call("%s", target))
	}
	for _, target := range []string{"POST /sapi/v1/capital/withdraw/apply", "POST /sapi/v1/asset/transfer", "POST /v1/submissions"} {
		requireError(t, http.StatusNotFound, codeUnsupported, f.call("%s", target))
	}

	const validOrder = order + "&price=3&quantity=1"
	sendModified := func(target string, modify func(*http.Request)) response {
		request := newSignedRequest(t.Context(), f.server.URL, target)
		modify(request)
		return sendRequest(request)
	}
	for _, r := range routes {
		if r.access != accessPublic {
			requireError(t, http.StatusUnauthorized, codeBadAPIKey, sendModified(r.pattern, func(request *http.Request) { request.Header.Del("X-MBX-APIKEY") }))
		}
		if isMarketData := strings.HasPrefix(r.pattern, "GET") && r.access == accessPublic; !isMarketData && !strings.HasSuffix(r.pattern, "userDataStream") {
			requireError(t, http.StatusBadRequest, codeInvalidSignature, sendModified(r.pattern, func(request *http.Request) { request.URL.RawQuery += "&a=1" }))
		}
	}
	apiSocket := f.openSocket(apiSocketPath)
	for _, method := range []string{"userDataStream.subscribe.signature", "order.place", "account.status"} {
		require.Equal(t, "-1022", selectFields(apiSocket.callMethod(method, object{"apiKey": "key", "timestamp": getTimeMs(), "signature": "00"})["error"], "code"))
	}
	require.Equal(t, "-1020", selectFields(f.openSocket("/ws").callMethod("SUBSCRIBE", []string{userStream})["error"], "code"))

	for _, asBrowser := range []func(*http.Request){
		func(request *http.Request) { request.Header.Set("Origin", "null") },
		func(request *http.Request) { request.Header.Set("Origin", f.server.URL) },
		func(request *http.Request) { request.Header.Set("Sec-Fetch-Site", "cross-site") },
		func(request *http.Request) { request.Host = "rebound.example:8900" },
	} {
		requireError(t, http.StatusForbidden, codeUnauthorized, sendModified(validOrder, asBrowser))
		requireError(t, http.StatusForbidden, codeUnauthorized, sendModified("GET ping", asBrowser))
		requireError(t, http.StatusForbidden, codeUnauthorized, sendModified("GET /ws", func(request *http.Request) {
			request.Header.Set("Upgrade", "websocket")
			asBrowser(request)
		}))
	}
	require.Equal(t, f.startSequence, require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address())).PendingSequences[protocol.LaneData]) // The no-op of the start
}

// The secret, the payload and the signature are the example of Binance's rest-api.md.
func TestSignatureMatchesBinanceAndExpires(t *testing.T) {
	credentials := Credentials{Secret: "NhqPtmdSJYdKjVHjA7PZj4Mge3R5YNiP1e3UZjInClVN65XAbvqqM6A7H5fATj0j"}
	const query = "symbol=LTCBTC&side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=0.1&recvWindow=5000&timestamp=1499827319559" +
		"&signature=c8db56825ae71d6d79447849e617115f4a920fa2acdcab2b053c4b2838bd6b71"
	for ageMs, isValid := range map[int64]bool{-1000: false, -999: true, 5000: true, 5001: false} {
		err := credentials.checkSignature(buildFormPayload(query, ""), require.Value(decodeForm(query)), time.UnixMilli(1499827319559+ageMs))
		require.Equal(t, isValid, err == nil)
	}
}

func TestIntervalsWithoutTradesRepeatThePreviousClose(t *testing.T) {
	traded := []api.Candle{{OpenTimeMs: 40, Open: "5", Close: "6", Volume: "1"}, {OpenTimeMs: 10, Open: "1", Close: "2", Volume: "1"}}
	format := func(fromMs, toMs uint64, countMax int) []string {
		return mapList(fillCandles(traded, 10, fromMs, toMs, countMax), func(c *api.Candle) string { return fmt.Sprint(c.OpenTimeMs, " ", c.Open, c.Close, c.Volume) })
	}
	require.Equal(t, []string{"10 121", "20 220", "30 220", "40 561", "50 660"}, format(0, 55, 10))
	require.Equal(t, []string{"30 220", "40 561"}, format(21, 40, 10))
	require.Equal(t, []string{"50 660", "60 660"}, format(0, 60, 2))
}

func TestBookSnapshotAfterAForkBecomesADifference(t *testing.T) {
	previous := book{Levels: api.Levels{Bids: []api.Level{{"10.0", "1"}, {"9.0", "2"}}}, updateID: 7}
	next, changes := previous.applyMessage(&api.StreamMessage{Type: api.MessageSnapshot, Book: &api.Levels{Bids: []api.Level{{"11.0", "3"}, {"9.0", "2"}}}})
	require.Equal(t, "8 [[11.0 3] [9.0 2]] [[10.0 0] [11.0 3]]", fmt.Sprint(next.updateID, next.Bids, changes.Bids))
}

func TestSlowSubscriberIsDisconnectedInsteadOfMissingAnEvent(t *testing.T) {
	isDisconnected := false
	slow := subscriber{disconnect: func() { isDisconnected = true }}
	slow.queueMessages(userStream, make([]any, queuedMessagesMax)...)
	require.Equal(t, false, isDisconnected)
	slow.queueMessages(userStream, object{})
	require.Equal(t, true, isDisconnected)
}

func FuzzDecodeOrder(f *testing.F) {
	f.Add("side=BUY&type=LIMIT&timeInForce=GTC&price=4.5&quantity=10&newClientOrderId=a")
	f.Add(`{"side":"SELL","type":"MARKET","quantity":1.5}`)
	market := &api.Market{Symbol: testMarket, TickSize: "0.005", LotSize: "0.010", OrderValueMin: "1.000"}
	f.Fuzz(func(t *testing.T, text string) {
		values, err := decodeObject([]byte(text))
		if err != nil {
			values, _ = decodeForm(text)
		}
		// In a replacement, a price or a quantity of 0 would keep that of the old order.
		if placement, err := parsePlacement(market, values); err == nil {
			order := placement.Operation
			require.Equal(t, true, order.Quantity > 0 && order.Quantity%10 == 0 && order.Price%5 == 0 && (order.Price == 0) == (order.Type == protocol.MarketOrder))
		}
	})
}

func TestUnifiedParametersThatAgreeWithTheirTranslationsAreAccepted(t *testing.T) {
	f := newFixture(t, 0)
	const order = "POST order?symbol=KALCOIN&side=SELL&quantity=1&price=5"
	require.Equal(t, "a LIMIT_MAKER",
		f.callWithBlocks(order+"&type=LIMIT_MAKER&postOnly=true&timeInForce=PO&newClientOrderId=a&clientOrderId=a").selectFields("clientOrderId type"))
	require.Equal(t, "3.500", f.callWithBlocks(order+"&type=STOP_LOSS_LIMIT&timeInForce=GTC&stopPrice=3.50&triggerPrice=3.5").selectFields("stopPrice"))
}

func TestRepetitionIsADuplicateAlthoughItFailsAFilter(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "5")
	require.Equal(t, "Duplicate order sent.", f.call("%s", formatLimitOrder("a", "SELL", "0.001", "0.001")).selectFields("msg"))
	requireError(t, http.StatusBadRequest, codeFilterFailure, f.call("%s", formatLimitOrder("b", "SELL", "0.001", "0.001")))
}

func TestExtendedPageOfPublicTradesEndsWithAWholeMillisecond(t *testing.T) {
	f := newFixture(t, 0)
	asks := make([]protocol.Operation, 3)
	for index := range asks {
		asks[index] = protocol.PlaceOrder{ID: uint64(1 + index), Side: protocol.Sell, Price: 4_000, Quantity: 1_000}
	}
	for range 2 {
		f.execute(func() (*api.TransactionLookup, error) { return f.owner.Execute(t.Context(), asks...) })
		f.takeOrder(protocol.Buy, "3", "4")
	}
	f.StepUntil("the trades are final", func() bool { return f.call("GET aggTrades?symbol=KALCOIN").selectFields("a") == "1, 2, 3, 4, 5, 6" })
	for extendedCountMax, expectedCount := range map[int]int{0: 1, 2: 2, 100: 3} {
		for _, isOldestFirst := range []bool{false, true} {
			query := account.Query{Market: testMarket, CountMax: 1, ExtendedCountMax: extendedCountMax}
			request := client.PageRequest{Limit: 1, ToMs: timeMsMax, IsOldestFirst: isOldestFirst}
			require.Equal(t, expectedCount, len(require.Value(new(Connector).collectFinalTrades(t.Context(), f.NewClient(), query, request))))
		}
	}
}

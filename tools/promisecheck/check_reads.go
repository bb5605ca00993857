package main

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const defaultPageLimit = 100

// target is a parsed request. In route, "*" replaces an address, a market or an id.
type target struct {
	route, market, id string
	owner             ledger.Address
	query             url.Values
}

func parseTarget(requestPath string) (t target) {
	path, query, _ := strings.Cut(strings.TrimPrefix(requestPath, "/v1/"), "?")
	t.query, _ = url.ParseQuery(query) // The recorder has encoded it.
	segments := strings.Split(path, "/")
	if len(segments) > 1 && segments[0] != "coingecko" {
		t.owner, _ = ledger.ParseAnyAddress(segments[1]) // It is zero on other routes.
		t.market, t.id, segments[1] = strings.Replace(segments[1], "-", "/", 1), segments[len(segments)-1], "*"
	}
	if len(segments) == 4 {
		segments[3] = "*"
	}
	t.route = strings.Join(segments, "/")
	return t
}

func (t target) getNumber(name string, fallback uint64) uint64 {
	return cmp.Or(uint64(parseUnits(t.query.Get(name))), fallback)
}

// commonFields is what every answer about the state has.
type commonFields struct {
	api.AsOf
	History    *api.Coverage `json:"history"`
	NextCursor string        `json:"next_cursor"`
}

// decodeBody reports a body that does not decode, and then returns an incomplete value.
func decodeBody[T any](r *result, received *response) *T {
	body := new(T)
	err := json.Unmarshal(received.Body, body)
	r.require(err == nil, "%s: %v", received, err)
	return body
}

// checkReads compares the calls' outcomes, and each response for a final block, with the state that the account streams give for that block.
func (c *checker) checkReads(r *result) {
	for _, sent := range c.requests {
		if sent.Outcome == nil {
			continue
		}
		state := c.findState(sent.Outcome.Height, sent.Outcome.BlockHash)
		if sent.Outcome.BlockHash.IsZero() { // The client has built it from a receipt.
			state = c.states[c.lastHeight]
		}
		if state != nil {
			answer{c, r, state, sent.Outcome.ID}.compareOutcomes(sent.Sender, sent.Outcome)
		}
	}
	for _, received := range slices.Concat(c.responses, slices.Concat(c.readTrials...)) {
		t := parseTarget(received.Path)
		r.require(received.StatusCode != http.StatusBadRequest && received.StatusCode != http.StatusInternalServerError, "%s: %s", received, received.Body)
		if received.StatusCode == http.StatusNotFound {
			c.checkAbsence(r, received, t)
		}
		if received.StatusCode != http.StatusOK || slices.Contains([]string{"status", "network", "signers", "blocks/*"}, t.route) {
			continue
		}
		common := decodeBody[commonFields](r, received)
		checkFinalFlags(r, received, received.Body, common.FinalHeight)
		r.require(common.Height >= t.getNumber("min_height", 0), "%s: block %d is below min_height", received, common.Height)
		r.require(common.Height > common.FinalHeight || !c.isOrphan(common.Height, common.BlockHash), "%s: orphaned block %d is final", received, common.Height)
		if state := c.findState(common.Height, common.BlockHash); state != nil {
			a := answer{c, r, state, received}
			a.compareStateRead(received, t, common)
			if isWhole(common.History) {
				a.compareHistoryRead(received, t, common)
			}
		}
	}
}

// findOrder returns the order that a lookup of id finds, or nil.
func (a streamedAccount) findOrder(id uint64) *streamedOrder {
	order := a.open[id]
	for index := len(a.closed) - 1; order == nil && index >= 0; index-- {
		if a.closed[index].ID == id {
			order = a.closed[index]
		}
	}
	return order
}

// checkAbsence requires that a 404 denies no record of a block that was final at the height which it names.
func (c *checker) checkAbsence(r *result, received *response, t target) {
	named := namedBlock.FindSubmatch(received.Body)
	if named == nil {
		return
	}
	r.evidence["absences"]++
	height := min(c.lastHeight, ledger.ComputeFinalHeight(uint64(parseUnits(string(named[1])))))
	var id protocol.PayoutID
	_ = id.UnmarshalText([]byte(t.id)) // No payout has the zero id.
	payout, isPayout := c.queuedPayouts[id]
	r.require((!isPayout || payout.Cause.Height > height) && c.states[height].accounts[t.owner].findOrder(uint64(parseUnits(t.id))) == nil,
		"%s: not found, although final block %d has it", received, height)
}

// compareStateRead covers the routes that need no history.
func (a answer) compareStateRead(received *response, t target, common *commonFields) {
	switch t.route {
	case "accounts/*/balances":
		a.compareBalances(t.owner, decodeBody[api.Balances](a.result, received).Balances)
	case "accounts/*/portfolio":
		a.comparePortfolio(t.owner, decodeBody[api.Portfolio](a.result, received))
	case "accounts/*/orders":
		if !t.query.Has("status") {
			expected := truncateList(a.state.accounts[t.owner].listOpenOrders(), defaultPageLimit)
			a.compareOrders("open_orders", decodeBody[api.Page[api.Order]](a.result, received).Items, expected, t.query.Get("details") == "true" && isWhole(common.History))
		}
	case "markets/*/book":
		book := decodeBody[api.Book](a.result, received)
		a.compareBook(t.market, depth{}.applyLevels(&book.Levels), int(t.getNumber("depth", api.StreamBookDepth)))
	case "swap-quote":
		a.compareSwapQuote(decodeBody[api.SwapQuote](a.result, received))
	case "queue":
		queue, unpaidCount := decodeBody[api.Queue](a.result, received), 0
		for id, payout := range a.queuedPayouts {
			if payout.Cause.Height <= a.state.Height && a.resolvePayout(id, a.state.Height).Payment == nil {
				unpaidCount++
			}
		}
		if a.state.Height < a.closingHeight { // No stream shows the operators' closing payouts.
			a.compareValues("queues", queue.LimitRefundCount+queue.WithdrawalCount+queue.SealedCount+queue.AcceptedCount+queue.RefusedCount, unpaidCount)
		}
	case "blocks":
		for _, block := range decodeBody[api.Page[api.Block]](a.result, received).Items {
			a.require(block.Height <= a.state.Height && a.hasBlock(block.Height, block.BlockHash), "%s: block %d is no ancestor", received, block.Height)
		}
	case "reserves":
		a.evidence["reserves"]++
		a.require(!strings.Contains(string(received.Body), `"is_backed":false`), "%s: custody is not backed", received)
	}
}

// compareHistoryRead covers the routes that need a whole history, except for the lists of checkPages.
func (a answer) compareHistoryRead(received *response, t target, common *commonFields) {
	switch t.route {
	case "accounts/*/orders/*":
		if expected := a.state.accounts[t.owner].findOrder(uint64(parseUnits(t.id))); a.require(expected != nil, "%s: no such order was streamed", received) {
			a.compareOrders("order_lookups", []api.Order{decodeBody[api.OrderLookup](a.result, received).Order}, []*streamedOrder{expected}, t.query.Get("details") == "true")
		}
	case "payouts/*":
		payout := decodeBody[api.PayoutLookup](a.result, received).Payout
		a.compareValues("payout_lookups", removeQueueState(payout), a.getCurrentPayout(payout))
	case "transactions/*":
		lookup := decodeBody[api.TransactionLookup](a.result, received)
		a.compareOutcomes(lookup.Sender, lookup)
	case "accounts/*/payouts":
		if !t.query.Has("role") || common.NextCursor != "" {
			return
		}
		actual, expected := map[string]api.Payout{}, map[string]api.Payout{}
		for _, payout := range decodeBody[api.Page[api.Payout]](a.result, received).Items {
			actual[payout.ID.String()] = removeQueueState(payout)
		}
		for id, payout := range a.queuedPayouts {
			if payout.To == t.owner && payout.Owner != t.owner && payout.Cause.Height <= a.state.Height {
				expected[id.String()] = a.getCurrentPayout(payout)
			}
		}
		a.compareValues("received_payouts", actual, expected)
	case "tickers":
		a.compareTickers(decodeBody[api.Page[api.Ticker]](a.result, received).Items)
	case "markets/*/candles":
		expected := filterList(a.listCandles(t.market, t.query.Get("interval")), func(c candle) bool { return t.hasTime(c.OpenTimeMs) })
		if !t.isAscending() {
			slices.Reverse(expected)
		}
		a.compareValues("candles", convertList(decodeBody[api.Page[api.Candle]](a.result, received).Items, parseCandle), truncateList(expected, defaultPageLimit))
	case "coingecko/historical_trades":
		served := decodeBody[api.CoinGeckoTrades](a.result, received)
		trades := filterList(a.state.trades[strings.Replace(t.query.Get("ticker_id"), "_", "/", 1)], func(trade api.Trade) bool { return trade.TakerSide == t.query.Get("type") })
		a.compareValues("coingecko_trades", convertList(slices.Concat(served.Buy, served.Sell), func(trade api.CoinGeckoTrade) uint64 { return trade.TradeID }),
			convertList(listNewest(trades, int(t.getNumber("limit", 0))), func(trade api.Trade) uint64 { return trade.ID }))
	}
}

func (t target) isAscending() bool { return t.query.Get("sort") == "oldest" }

func (t target) hasTime(timeMs uint64) bool {
	return t.getNumber("from_ms", 0) <= timeMs && timeMs <= t.getNumber("to_ms", math.MaxUint64)
}

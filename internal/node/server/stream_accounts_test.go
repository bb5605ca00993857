package server

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// valueStream holds the content of each topic's last snapshot, in JSON.
type valueStream struct {
	testStream
	contents map[string]string
}

func (n *testNode) subscribeToValues(topics ...string) valueStream {
	stream := valueStream{n.openStream(), make(map[string]string)}
	for _, topic := range topics {
		stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: topic})
	}
	return stream
}

// waitForContent reads until the last snapshot of topic has the content of expected.
func (s valueStream) waitForContent(topic string, expected api.StreamMessage) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	for expectedText := string(require.Value(json.Marshal(expected))); s.contents[topic] != expectedText; {
		var message api.StreamMessage
		if err := wsjson.Read(ctx, s.connection, &message); err != nil || message.Error != nil {
			s.t.Fatalf("topic %s has %s, expected %s: %v %v", topic, s.contents[topic], expectedText, err, message.Error)
		}
		if message.Type == api.MessageSnapshot {
			content := api.StreamMessage{Portfolio: message.Portfolio, History: message.History, Candles: message.Candles}
			s.contents[message.Topic] = string(require.Value(json.Marshal(content)))
		}
	}
}

// getFirstPage stores the first page of one of buyer's lists in items, which is a field of expected.
func getFirstPage[T any](n *testNode, route string, expected *api.AccountHistory, items *[]T) {
	page := getJSON[api.Page[T]](n, "/v1/accounts/%s/%slimit=%d", buyer, route, api.RecordCountMax)
	*items, expected.NextCursor, expected.Coverage = page.Items, page.NextCursor, *page.History
}

func TestAccountValuesEqualRoutesAcrossForks(t *testing.T) {
	t.Parallel() // It waits for a timer of the server, and asserts no duration.
	n, random := startTestNode(t), rand.New(rand.NewPCG(5, 0))
	portfolioTopic, prefix := "portfolio:"+buyer.String(), "history:"+buyer.String()+":"
	loaders := map[string]func(*api.AccountHistory){
		prefix + "orders":          func(h *api.AccountHistory) { getFirstPage(n, "orders?status=closed&details=true&", h, &h.Orders) },
		prefix + "fills":           func(h *api.AccountHistory) { getFirstPage(n, "fills?", h, &h.Fills) },
		prefix + "deposits":        func(h *api.AccountHistory) { getFirstPage(n, "deposits?", h, &h.Deposits) },
		prefix + "token_transfers": func(h *api.AccountHistory) { getFirstPage(n, "transfers?", h, &h.TokenTransfers) },
		prefix + "payouts":         func(h *api.AccountHistory) { getFirstPage(n, "payouts?", h, &h.Payouts) },
		prefix + "rejections":      func(h *api.AccountHistory) { getFirstPage(n, "rejections?", h, &h.Rejections) },
	}
	stream := n.subscribeToValues(append(slices.Collect(maps.Keys(loaders)), portfolioTopic)...)
	hasHadCursor := false
	for range 80 {
		n.publishRandomBlocks(random, 1)
		portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", buyer).Portfolio
		stream.waitForContent(portfolioTopic, api.StreamMessage{Portfolio: &portfolio})
		require.Equal(t, getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).Balances, portfolio.Balances)
		open := getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true&limit=%d", buyer, api.RecordCountMax)
		require.Equal(t, open, api.Page[api.Order]{
			AsOf: open.AsOf, Items: portfolio.OpenOrders, NextCursor: portfolio.NextCursor, TotalCount: &portfolio.OpenOrderCount,
		})
		hasHadCursor = hasHadCursor || open.NextCursor != ""
		for topic, loadPage := range loaders {
			expected := new(api.AccountHistory)
			loadPage(expected)
			stream.waitForContent(topic, api.StreamMessage{History: expected})
		}
	}
	require.Equal(t, true, hasHadCursor)
}

func TestPortfolioTopicFollowsChangesWithoutARecordOfItsAccount(t *testing.T) {
	n, topic := startTestNode(t), "portfolio:"+seller.String()
	stream := n.subscribeToValues(topic)
	applyBlock := func(transactions ...ledger.IncludedTransaction) api.Portfolio {
		t.Helper()
		n.publishBlock(transactions...)
		portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", seller).Portfolio
		stream.waitForContent(topic, api.StreamMessage{Portfolio: &portfolio})
		return portfolio
	}
	scheduleCancel := func(height uint64) ledger.IncludedTransaction {
		return n.NewOperations(buyer, protocol.Delegated{Account: seller, Operation: protocol.ScheduleCancelAll{Height: height}})
	}
	applyBlocksUntil := func(height uint64) (portfolio api.Portfolio) {
		for n.Height() < height {
			portfolio = applyBlock()
		}
		return portfolio
	}
	applyBlock()
	require.Equal(t, 1, len(applyBlock(n.NewOperations(seller, protocol.GrantTradeKey{Key: buyer, ExpiryHeight: 40})).TradeKeys))
	applyBlocksUntil(6)
	require.Equal(t, 16, applyBlock(scheduleCancel(16)).CancelAllHeight)
	require.Equal(t, 0, applyBlocksUntil(16).CancelAllHeight)

	require.Equal(t, 1, applyBlock(n.NewOperations(seller, newOrder(1, protocol.Sell, 4000, 1000))).OpenOrderCount)
	n.Fork(1)
	require.Equal(t, 0, applyBlock().OpenOrderCount)

	applyBlock(scheduleCancel(30), n.NewOperations(seller, newOrder(2, protocol.Sell, 4000, 1000), newOrder(3, protocol.Sell, 4100, 1000)))
	closures := applyBlocksUntil(30).Closures
	expected := api.Closure{
		Inclusion: api.Inclusion{Height: 30, TimestampMs: n.Events[29].Source.TimestampMs},
		Reason:    "scheduled_cancel", OrderCount: 2, Markets: []string{"KAL/COIN"},
	}
	require.Equal(t, []api.Closure{expected}, closures)
	last := applyBlocksUntil(40)
	expected.Final = true
	require.Equal(t, []api.Closure{expected}, last.Closures)
	require.Equal(t, 0, len(last.TradeKeys))
}

func TestCandlesTopicHasAllButTheNewestCandle(t *testing.T) {
	n, random := startTestNode(t), rand.New(rand.NewPCG(6, 0))
	stream := n.subscribeToValues("candles:kal-coin:1m")
	n.publishRandomBlocks(random, 60)
	candles := getJSON[api.Page[api.Candle]](n, "/v1/markets/KAL-COIN/candles").Items
	require.Equal(t, true, len(candles) > 1)
	stream.waitForContent("candles:KAL/COIN:1m", api.StreamMessage{Candles: candles[1:]})
}

package server

import (
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// subscribeToValue returns a new stream of topic, and its first snapshot.
func (n *testNode) subscribeToValue(topic string) (testStream, api.StreamMessage) {
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: topic, Cursor: "ignored"})
	require.Equal(n.t, api.MessageSubscribed, stream.readMessage().Type)
	return stream, stream.readMessage()
}

func TestOverviewEqualsRoutesAcrossForks(t *testing.T) {
	n, random := startTestNode(t), rand.New(rand.NewPCG(4, 0))
	trade := n.publishTrade()
	stream, message := n.subscribeToValue("overview:kal-coin")
	require.Equal(t, []api.Trade{trade}, message.Overview.Trades)
	n.publishBlock()
	n.publishBlock() // No fork can remove the trade now, so the market always has a candle.
	for range 20 {
		n.publishRandomBlocks(random, 2)
		tickers := getJSON[api.Page[api.Ticker]](n, "/v1/tickers")
		for message.Cursor != api.NewStreamCursor(tickers.AsOf).String() {
			message = stream.readMessage()
			require.Equal(t, api.MessageSnapshot, message.Type)
		}
		require.Equal(t, tickers.Items, message.Overview.Tickers)
		trades := getJSON[api.Page[api.Trade]](n, "/v1/markets/KAL-COIN/trades?limit=%d", api.OverviewTradeCount)
		require.Equal(t, trades.Items, message.Overview.Trades)
		candles := getJSON[api.Page[api.Candle]](n, "/v1/markets/KAL-COIN/candles?interval=5m")
		require.Equal(t, candles.Items[0], message.Overview.Candles["5m"])
	}
	_, lateMessage := n.subscribeToValue("overview:KAL/COIN")
	require.Equal(t, message, lateMessage)
}

func TestStatusTopicReportsStalenessWithoutBlock(t *testing.T) {
	t.Parallel() // It waits for a timer of the server, and asserts no duration.
	n := startTestNode(t)
	n.waitForCompleteHistory()
	stream, message := n.subscribeToValue(api.TopicStatus)
	require.Equal(t, getJSON[api.Status](n, "/v1/status"), *message.Status)
	n.status.Store(&NodeStatus{State: api.StateLive, IsLedgerUnreachable: true})
	require.Equal(t, true, stream.readMessage().Status.Stale)
}

func TestRulesTopicEqualsRoutes(t *testing.T) {
	n := startTestNode(t)
	_, message := n.subscribeToValue(api.TopicRules)
	require.Equal(t, getJSON[api.Page[api.Market]](n, "/v1/markets").Items, message.Rules.Markets)
	require.Equal(t, getJSON[api.Network](n, "/v1/network").Parameters, message.Rules.Parameters)
}

package connect

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// startProxy returns the URL of a server that passes each request to serve, with a handler that forwards it to nodeURL.
func (f *fixture) startProxy(nodeURL string, serve func(http.ResponseWriter, *http.Request, http.Handler)) string {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(nodeURL)))
	proxy.FlushInterval = -1
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serve(writer, request, proxy) }))
	f.t.Cleanup(func() { require.NoError(f.t, server.Config.Close()) })
	return server.URL
}

// startPartialNode returns the URL of a node that retains either only the fills or only the closed orders.
func (f *fixture) startPartialNode(hasFills bool) string {
	prunedNode := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(f.startPrunedNode())))
	return f.startProxy(f.Nodes()[1].URL, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/fills") != hasFills {
			node = prunedNode
		}
		node.ServeHTTP(writer, request)
	})
}

func newNodeClients(nodeURLs ...string) []*client.Client {
	return mapList(nodeURLs, func(nodeURL *string) *client.Client { return require.Value(client.New(*nodeURL)) })
}

func TestClosedOrdersAreLoadedFromANodeThatRetainsThem(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.StepUntil("the fill is final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == "1" })
	f.stopConnector()
	f.options.Directory, f.options.HistoryNodes = t.TempDir(), newNodeClients(f.startPartialNode(true), f.startPartialNode(false))
	f.startConnector()
	require.Equal(t, "Duplicate order sent.", f.callWithBlocks("%s", formatLimitOrder("a", "SELL", "1", "4")).selectFields("msg"))
	require.Equal(t, "1", f.call("GET myTrades?symbol=KALCOIN").selectFields("id"))
}

func TestFillKeepsTheClientIDOfAPrunedOrderUsed(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.StepUntil("the fill is final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == "1" })
	f.stopConnector()
	nodeURL := f.startPartialNode(true)
	f.options.Directory, f.options.HistoryNodes = t.TempDir(), newNodeClients(nodeURL, nodeURL)
	f.startConnector()
	require.Equal(t, "Duplicate order sent.", f.callWithBlocks("%s", formatLimitOrder("a", "SELL", "1", "4")).selectFields("msg"))
	require.Equal(t, "-1007", f.call("GET order?symbol=KALCOIN&origClientOrderId=a").selectFields("code"))
	require.Equal(t, "", f.call("GET allOrders?symbol=KALCOIN").selectFields("orderId"))
	require.Equal(t, "NEW", f.callWithBlocks("%s", formatLimitOrder("b", "SELL", "1", "4")).selectFields("status"))
}

func TestNodeOfAnotherNetworkSuppliesNoHistory(t *testing.T) {
	f := newAccountFixture(t, 2)
	other := devnettest.StartWithGenesis(t, workload.NewGenesis(devnettest.TraderCount, 2_000_000, 1, 5_000_000))
	f.options.HistoryNodes = newNodeClients(f.startPrunedNode(), other.Nodes()[0].URL)
	f.startConnector()
	t.Cleanup(f.stopConnector)
	selected := require.Value(f.connector.account.SelectHistory(t.Context(), 0).GetNetwork(t.Context()))
	require.Equal(t, f.owner.Network().NetworkID, selected.NetworkID)
	require.Equal(t, true, selected.NetworkID != require.Value(other.NewClient().GetNetwork(t.Context())).NetworkID)
}

func TestListsSayThatTheyLackWhatEveryNodeHasPruned(t *testing.T) {
	f := newFixture(t, 0)
	sellOnce := func(clientID, expectedIDs string) (orderID string) {
		orderID = f.placeLimitOrder(clientID, "SELL", "1", "4").selectFields("orderId")
		f.takeOrder(protocol.Buy, "1", "4")
		f.StepUntil("the fill is final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == expectedIDs })
		return orderID
	}
	prunedID := sellOnce("pruned", "1")
	f.stopConnector()
	nodeURL := f.startPrunedNode()
	f.options.Directory, f.options.HistoryNodes = t.TempDir(), newNodeClients(nodeURL, nodeURL)
	f.startConnector()
	f.stepUntilReady()
	laterID := sellOnce("later", "2")
	for range 2 {
		for _, query := range []string{"myTrades?fromId=1", "myTrades?startTime=1", "myTrades?orderId=" + prunedID, "allOrders?startTime=1", "allOrders?orderId=0"} {
			requireError(t, http.StatusBadRequest, codeBadParameter, f.callWithBlocks("GET %s&symbol=KALCOIN", query))
		}
		requireError(t, http.StatusServiceUnavailable, codeTimeout, f.call("GET order?symbol=KALCOIN&orderId=%s", prunedID))
		for query, expected := range map[string]string{"fromId=2": "2", "fromId=3": "", "orderId=" + laterID: "2"} {
			require.Equal(t, expected, f.call("GET myTrades?symbol=KALCOIN&%s", query).selectFields("id"))
		}
		require.Equal(t, laterID, f.call("GET allOrders?symbol=KALCOIN&orderId=%s", laterID).selectFields("orderId"))
		f.stopConnector()
		f.startConnector()
	}
}

func TestConnectorWithoutANetworkIDReadsNothingOfAnotherNetwork(t *testing.T) {
	f := newAccountFixture(t, 2)
	other := devnettest.StartWithGenesis(t, workload.NewGenesis(devnettest.TraderCount, 2_000_000, 1, 5_000_000))
	f.connector = require.Value(Open(t.Context(), require.Value(client.New(f.Nodes()[0].URL, other.Nodes()[0].URL)), f.options))
	f.server = httptest.NewServer(f.connector)
	t.Cleanup(f.stopConnector)
	f.Nodes()[0].Kill()
	_, err := f.connector.nodes.GetBalances(t.Context(), f.owner.Address())
	require.Equal(t, true, errors.Is(err, client.ErrUnavailable))
}

// CLIENT-803
func TestTickerIsNotReadFromAnIncompleteHistory(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.stopConnector()
	var hasAnswered atomic.Bool
	nodeURL := f.startProxy(f.Nodes()[0].URL, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.URL.Path != "/v1/tickers" || hasAnswered.Swap(true) {
			node.ServeHTTP(writer, request)
			return
		}
		_ = json.NewEncoder(writer).Encode(api.Page[api.Ticker]{Items: []api.Ticker{{Market: testMarket}}, History: &api.Coverage{}})
	})
	f.connector = require.Value(Open(t.Context(), newNodeClients(nodeURL)[0], f.options))
	f.server = httptest.NewServer(f.connector)
	require.Equal(t, "4.000", f.call("GET ticker/price?symbol=KALCOIN").selectFields("price"))
}

// startBackfillingNode returns the URL of a node whose tickers, trades and candles come from an empty and incomplete history.
func (f *fixture) startBackfillingNode() string {
	return f.startProxy(f.Nodes()[0].URL, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if slices.Contains([]string{"tickers", "trades", "candles"}, path.Base(request.URL.Path)) {
			_ = json.NewEncoder(writer).Encode(api.Page[any]{History: &api.Coverage{Missing: []api.HeightRange{{From: 1, To: 2}}}, AsOf: api.AsOf{Height: 2}})
		} else {
			node.ServeHTTP(writer, request)
		}
	})
}

// CLIENT-820 and CLIENT-822
func TestMarketDataComesFromAnotherNodeDuringABackfill(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.stopConnector()
	f.options.HistoryNodes = newNodeClients(f.startBackfillingNode(), f.Nodes()[1].URL)
	f.connector = require.Value(Open(t.Context(), f.options.HistoryNodes[0], f.options))
	f.server = httptest.NewServer(f.connector)
	require.Equal(t, "4.000", f.callWithBlocks("GET ticker/price?symbol=KALCOIN").selectFields("price"))
	f.StepUntil("the trade is final", func() bool { return f.call("GET trades?symbol=KALCOIN").selectFields("price") == "4.000" })

	feed := &marketFeed{lacksHistory: true, currentTime: time.Now()}
	selected := f.connector.waitForFeedNodes(t.Context(), feed, f.connector.nodes)
	require.Equal(t, true, require.Value(selected.ListTickers(t.Context())).History.Complete)
	// A feed returns to the client of all nodes once the selected one is silent.
	require.Equal(t, true, f.connector.waitForFeedNodes(t.Context(), new(marketFeed), selected) == f.connector.nodes)
}

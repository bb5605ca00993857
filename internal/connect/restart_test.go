package connect

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// runWithEachDirectory runs test with a function that restarts the connector with its directory, a new one, or a copy from the first start.
func runWithEachDirectory(t *testing.T, cancelAfter time.Duration, test func(t *testing.T, f *fixture, restart func())) {
	t.Parallel()
	for _, kind := range []string{"kept", "lost", "restored"} {
		t.Run(kind, func(t *testing.T) {
			f, directory := newFixture(t, cancelAfter), t.TempDir()
			switch kind {
			case "kept":
				directory = f.options.Directory
			case "restored":
				f.stopConnector()
				require.NoError(t, os.CopyFS(directory, os.DirFS(f.options.Directory)))
				f.startConnector()
				f.stepUntilReady()
			}
			test(t, f, func() {
				f.stopConnector()
				f.options.Directory = directory
				f.startConnector()
			})
		})
	}
}

func (f *fixture) getSwitchTimeMs() uint64 {
	return require.Value(f.NewClient().GetControls(f.t.Context(), f.owner.Address())).CancelAllTimeMs
}

func TestUserStreamRepeatsNoEventAfterARestart(t *testing.T) {
	runWithEachDirectory(t, 0, func(_ *testing.T, f *fixture, restart func()) {
		f.placeLimitOrder("old", "SELL", "1", "4")
		f.takeOrder(protocol.Buy, "1", "4")
		f.StepUntil("the fill is final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == "1" })
		restart()
		opened := make(chan *testSocket, 1)
		go func() { opened <- f.openUserStream() }()
		f.StepUntil("the stream is open", func() bool { return len(opened) > 0 })
		f.placeLimitOrder("new", "SELL", "1", "5")
		(<-opened).stepUntilEvents("executionReport", "c x", "new NEW")
	})
}

func TestReadsAfterARestartWaitForAnOrderInFlight(t *testing.T) {
	runWithEachDirectory(t, 0, func(t *testing.T, f *fixture, restart func()) {
		f.setHold(f.options.Key.Address(), true)
		f.abandonOrder("unknown", "SELL", "1", "5")
		f.waitForMempool(f.options.Key)
		restart()
		for range 4 * ledger.FinalityDepth {
			f.Step()
		}
		for _, route := range []string{"openOrders", "allOrders?symbol=KALCOIN", "myTrades?symbol=KALCOIN", "account"} {
			require.Equal(t, http.StatusServiceUnavailable, f.callWithTimeout("GET "+route).status)
		}
		f.setHold(f.options.Key.Address(), false)
		listed := f.callWithBlocks("GET openOrders")
		require.Equal(t, f.countOpenOrders(), len(listed.body.([]any)))
	})
}

func TestLookupWithBothIDsAfterARestart(t *testing.T) {
	runWithEachDirectory(t, 0, func(t *testing.T, f *fixture, restart func()) {
		orderID := f.placeLimitOrder("a", "SELL", "1", "5").selectFields("orderId")
		restart()
		const lookup = "GET order?symbol=KALCOIN&orderId=%s&origClientOrderId=%s"
		require.Equal(t, "a NEW", f.callWithBlocks(lookup, orderID, "a").selectFields("clientOrderId status"))
		requireError(t, http.StatusBadRequest, codeNoSuchOrder, f.callWithBlocks(lookup, orderID, "b"))
		requireError(t, http.StatusBadRequest, codeNoSuchOrder, f.callWithBlocks(lookup, "1", "a"))
	})
}

func TestActivityAfterARestartRenewsTheSwitch(t *testing.T) {
	runWithEachDirectory(t, time.Hour, func(_ *testing.T, f *fixture, restart func()) {
		f.placeLimitOrder("a", "SELL", "1", "5")
		restart()
		f.stepUntilReady()
		earlierTimeMs := f.getSwitchTimeMs()
		f.callWithBlocks("GET openOrders")
		f.StepUntil("the switch is renewed", func() bool { return f.getSwitchTimeMs() > earlierTimeMs })
	})
}

func TestRestartWithoutAPeriodRemovesTheSwitchOfOpenOrders(t *testing.T) {
	runWithEachDirectory(t, time.Hour, func(t *testing.T, f *fixture, restart func()) {
		f.placeLimitOrder("a", "SELL", "1", "5")
		require.Equal(t, true, f.getSwitchTimeMs() > 0)
		f.options.CancelAfter = 0
		restart()
		f.StepUntil("the switch is removed", func() bool { return f.getSwitchTimeMs() == 0 })
	})
}

func TestConnectorWithoutOrdersLeavesTheSwitchUntilItsFirstOrder(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.options.Key, f.options.Directory, f.options.CancelAfter = keyfile.Generate(), t.TempDir(), 0
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), f.options.Key.Address(), 100_000)
	})
	for range 2 {
		f.stopConnector()
		f.startConnector()
		f.callWithBlocks("GET account")
		for range 2 * ledger.FinalityDepth {
			f.Step()
		}
		require.Equal(t, true, f.getSwitchTimeMs() > 0)
	}
	f.placeLimitOrder("b", "SELL", "1", "5")
	require.Equal(t, 0, f.getSwitchTimeMs())
}

// A renewal that is sent beside it could reach a block later.
func TestFirstOrderCarriesTheSwitch(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.callWithBlocks("POST order?symbol=KALCOIN&type=LIMIT&timeInForce=IOC&side=SELL&quantity=1&price=5")
	closed := require.Value(f.NewClient().ListOrders(t.Context(), f.owner.Address(), client.OrderFilter{IsClosed: true}, client.PageRequest{})).Items
	require.Equal(t, 2, len(require.Value(f.NewClient().LookupTransaction(t.Context(), closed[0].Closed.TransactionID)).Operations))
}

func TestDelayedOrderGetsANewSwitchUnderRulesWithoutConditions(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	genesis := workload.NewGenesis(devnettest.TraderCount, 1_000_000, 2, 5_000_000)
	genesis.Parameters = map[string]uint64{protocol.RulesVersion.String(): protocol.ConditionsRulesVersion - 1}
	f := newFixtureOnNetwork(t, devnettest.StartWithGenesis(t, genesis))
	f.options.CancelAfter = period
	f.startConnector()
	t.Cleanup(f.stopConnector)
	f.stepUntilReady()
	f.abandonOrder("late", "SELL", "1", "5")
	f.waitForMempool(f.options.Key)
	time.Sleep(3 * period) // Every request for the switch expires before the next block, and is too old to be repeated.
	f.StepUntil("the order is open", func() bool { return f.countOpenOrders() == 1 })
	f.StepUntil("a switch has cancelled it", func() bool { return f.countOpenOrders() == 0 })
}

func TestDelayedOrderDoesNotRestWithoutTheSwitch(t *testing.T) {
	const period = 2 * time.Second
	f := newFixture(t, period)
	f.abandonOrder("late", "SELL", "1", "5")
	f.waitUntil("the mempool has the order and a renewal", func() bool {
		state := require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address()))
		return state.PendingSequences[protocol.LaneData] >= state.Sequences[protocol.LaneData]+2
	})
	f.stopConnector()
	time.Sleep(period) // Every request for the switch expires before the next block.
	for range 2 * ledger.FinalityDepth {
		f.Step()
	}
	require.Equal(t, 0, f.countOpenOrders())
	f.options.CancelAfter = time.Hour
	f.startConnector()
	f.stepUntilReady()
	require.Equal(t, "NEW", f.placeLimitOrder("late", "SELL", "1", "5").selectFields("status"))
}

func TestReplacementWithoutTheSwitchReportsItsCancel(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.placeLimitOrder("old", "SELL", "1", "5")
	f.execute(func() (*api.TransactionLookup, error) { return f.owner.CancelAllAfter(t.Context(), 0) })
	const replacement = "POST order/cancelReplace?symbol=KALCOIN&side=SELL&type=LIMIT_MAKER&cancelReplaceMode=STOP_ON_FAILURE&quantity=1&price=6"
	requireError(t, http.StatusConflict, codePartialFailure, f.callWithBlocks(replacement+"&cancelOrigClientOrderId=old"))
	require.Equal(t, 0, f.countOpenOrders())
	f.placeLimitOrder("new", "SELL", "1", "6")
	require.Equal(t, true, f.getSwitchTimeMs() > 0)
}

func TestCancelOfAReplacedOrderFails(t *testing.T) {
	f := newFixture(t, 0)
	for _, cancel := range []string{"DELETE order?symbol=KALCOIN&origClientOrderId=old", "DELETE openOrders?symbol=KALCOIN"} {
		clientID := map[bool]string{true: "old", false: "other"}[strings.HasSuffix(cancel, "old")]
		orderID := *require.Value(parameters{"id": f.placeLimitOrder(clientID, "SELL", "1", "5").selectFields("orderId")}.parseInteger("id"))
		// The replacement is in a block that is not final, so the connector takes the order for open.
		owner := f.NewTrader(0, client.TraderOptions{Confirmation: client.ConfirmSubmitted})
		require.Value(owner.Execute(t.Context(), protocol.ReplaceOrder{
			ID: orderID, Order: protocol.PlaceOrder{ID: owner.ReserveOrderIDs(1), Side: protocol.Sell, Price: 6_000, Quantity: 1_000},
		}))
		f.Step()
		answered := make(chan response, 1)
		go func() { answered <- f.call("%s", cancel) }()
		f.waitForMempool(f.options.Key)
		f.StepUntil("the cancel is answered", func() bool { return len(answered) > 0 })
		if answer := <-answered; clientID == "old" {
			requireError(t, http.StatusBadRequest, codeCancelRejected, answer)
		} else {
			require.Equal(t, "6.000", answer.selectFields("price")) // Only the first replacement
		}
	}
}

// startPrunedNode returns the URL of a proxy for node 0 that has no fills and no closed orders.
func (f *fixture) startPrunedNode() string {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(f.Nodes()[0].URL)))
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(reply *http.Response) error {
		target := reply.Request.URL
		if reply.StatusCode != http.StatusOK || (!strings.HasSuffix(target.Path, "/fills") && target.Query().Get("status") != "closed") {
			return nil
		}
		defer reply.Body.Close()
		var page api.Page[any]
		if err := json.NewDecoder(reply.Body).Decode(&page); err != nil {
			return err
		}
		page.Items, page.History = []any{}, &api.Coverage{Complete: true, Pruned: true, RetainedFrom: page.Height}
		reply.Body = io.NopCloser(bytes.NewReader(require.Value(json.Marshal(page))))
		reply.Header.Del("Content-Length")
		return nil
	}
	server := httptest.NewServer(proxy)
	f.t.Cleanup(func() { require.NoError(f.t, server.Config.Close()) })
	return server.URL
}

func TestLostDirectoryIsLoadedFromTheLongestHistory(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.stopConnector()
	nodeURLs := []string{f.startPrunedNode(), f.Nodes()[1].URL}
	f.options.Directory = t.TempDir()
	f.options.HistoryNodes = mapList(nodeURLs, func(nodeURL *string) *client.Client { return require.Value(client.New(*nodeURL)) })
	f.connector = require.Value(Open(t.Context(), require.Value(client.New(nodeURLs...)), f.options))
	f.server = httptest.NewServer(f.connector)
	require.Equal(t, "Duplicate order sent.", f.callWithBlocks("%s", formatLimitOrder("a", "SELL", "1", "4")).selectFields("msg"))
	require.Equal(t, "1", f.call("GET myTrades?symbol=KALCOIN").selectFields("id"))
}

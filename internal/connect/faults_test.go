package connect

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func (f *fixture) countOpenOrders() int {
	return len(require.Value(f.NewClient().ListOrders(f.t.Context(), f.owner.Address(), client.OrderFilter{}, client.PageRequest{})).Items)
}

func (f *fixture) setHold(address ledger.Address, isHeld bool) {
	require.NoError(f.t, f.Ledger.SetHold(f.t.Context(), address, isHeld))
}

func TestBotSeesNothingOfATradeThatAForkUndoes(t *testing.T) {
	f := newFixture(t, 0)
	user, market := f.openUserStream(), f.openSocket("/ws/kalcoin@trade")
	f.placeLimitOrder("ask", "SELL", "10", "4")
	requireUnfilled := func() {
		t.Helper()
		require.Equal(t, "ask NEW 0.000", f.call("GET openOrders").selectFields("clientOrderId status executedQty"))
		require.Equal(t, "500.000 0.000, 990.000 10.000", formatBalances(f.call("GET account")))
		require.Equal(t, "", f.call("GET myTrades?symbol=KALCOIN").selectFields("id"))
		require.Equal(t, "", f.call("GET aggTrades?symbol=KALCOIN").selectFields("a"))
	}
	f.callWithBlocks("GET account")

	rival := f.NewTrader(1, client.TraderOptions{Confirmation: client.ConfirmSubmitted})
	require.Value(rival.PlaceOrder(t.Context(), client.Order{Market: testMarket, Side: protocol.Buy, Quantity: "10", Price: "4"}))
	for range ledger.FinalityDepth {
		f.Step()
		require.Equal(t, 0, f.countOpenOrders())
		f.waitUntil("the connector has the block", func() bool { return f.call("GET depth?symbol=KALCOIN").selectFields("asks") == "[]" })
		requireUnfilled()
	}
	f.setHold(rival.Address(), true)
	f.Fork(ledger.FinalityDepth, ledgerapi.ForkDrop)
	for range 2 * ledger.FinalityDepth {
		f.Step()
	}
	require.Equal(t, 1, f.countOpenOrders())
	requireUnfilled()

	// The trade that does become final is the first that the bot sees.
	f.placeLimitOrder("better", "SELL", "10", "3.9")
	f.setHold(rival.Address(), false)
	user.stepUntilEvents("executionReport", "c x X L", "ask NEW NEW 0, better NEW NEW 0, better TRADE FILLED 3.900")
	market.stepUntilEvents("trade", "p q", "3.900 10.000")
	require.Equal(t, "538.961 0.000, 980.000 10.000", formatBalances(f.callWithBlocks("GET account")))
}

func TestUnknownOrderExecutesOnceAcrossARestart(t *testing.T) {
	f := newFixture(t, 0)
	order, lookup := formatLimitOrder("once", "SELL", "10", "4"), "GET order?symbol=KALCOIN&origClientOrderId=once"
	requireError(t, http.StatusServiceUnavailable, codeTimeout, f.abandonOrder("once", "SELL", "10", "4"))
	f.waitForMempool(f.options.Key)
	requireUnknown := func() {
		t.Helper()
		requireError(t, http.StatusServiceUnavailable, codeTimeout, f.callWithTimeout(lookup))
		require.Equal(t, http.StatusServiceUnavailable, f.callWithTimeout("GET openOrders").status)
		require.Equal(t, "Duplicate order sent.", f.call("%s", order).selectFields("msg"))
	}
	requireUnknown()
	f.stopConnector()
	f.startConnector()
	requireUnknown()

	require.Equal(t, "NEW", f.callWithBlocks("%s", lookup).selectFields("status"))
	require.Equal(t, "CANCELED", f.callWithBlocks("DELETE order?symbol=KALCOIN&origClientOrderId=once").selectFields("status"))
	require.Equal(t, "Duplicate order sent.", f.call("%s", order).selectFields("msg"))
	require.Equal(t, "once CANCELED", f.call("GET allOrders?symbol=KALCOIN").selectFields("clientOrderId status"))
}

func TestOrderThatARestartCallsRejectedCanNeverExecute(t *testing.T) {
	f := newFixture(t, 0)
	for index, clientID := range []string{"first", "second", "third"} {
		requireError(t, http.StatusServiceUnavailable, codeTimeout, f.abandonOrder(clientID, "SELL", "10", "4"))
		// An order that is still unsigned at the stop is rejected without a no-op.
		f.waitUntil("the mempool has the order", func() bool {
			return require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address())).PendingSequences[protocol.LaneData] > uint64(index)
		})
	}
	f.stopConnector()
	// The nodes and the mempool lose the transactions, but the connector cannot know that no copy remains.
	for _, node := range f.Nodes() {
		node.Kill()
	}
	f.KillLedger()
	require.NoError(t, f.StartLedger(t.Context()))
	require.NoError(t, f.Nodes()[0].Restart())
	f.StepUntil("the node is live", func() bool {
		status, err := f.Nodes()[0].Client.GetStatus(t.Context())
		return err == nil && status.State == api.StateLive && !status.Stale
	})
	f.startConnector()

	require.Equal(t, "REJECTED not_executed", f.callWithBlocks("GET order?symbol=KALCOIN&origClientOrderId=third").selectFields("status reason"))
	if next := require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address())).Sequences[protocol.LaneData]; next < 3 {
		t.Fatalf("the key's next sequence number is %d, expected at least 3, which no copy of the three transactions has", next)
	}
	require.Equal(t, "NEW", f.placeLimitOrder("third", "SELL", "10", "4").selectFields("status"))
	require.Equal(t, 1, f.countOpenOrders())
}

// CONNECT-1
func TestClientIDExecutesOnceWithANewOrRestoredDirectory(t *testing.T) {
	f := newFixture(t, 0)
	// The backup knows this id only as that of a rejected order.
	requireError(t, http.StatusBadRequest, codeOrderRejected, f.callWithBlocks("%s", formatLimitOrder("retried", "SELL", "5000", "4")))
	f.stopConnector()
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(f.options.Directory)))
	f.startConnector()
	f.placeLimitOrder("retried", "SELL", "10", "4")
	f.placeLimitOrder("open", "SELL", "10", "5")
	f.takeOrder(protocol.Buy, "10", "4")
	requireError(t, http.StatusServiceUnavailable, codeTimeout, f.abandonOrder("unknown", "SELL", "10", "6"))
	f.waitForMempool(f.options.Key)

	for _, directory := range []string{backupDirectory, t.TempDir()} {
		f.stopConnector()
		f.options.Directory = directory
		f.startConnector()
		for _, expected := range []string{"unknown NEW", "retried FILLED", "open NEW"} {
			clientID, _, _ := strings.Cut(expected, " ")
			require.Equal(t, "Duplicate order sent.", f.callWithBlocks("%s", formatLimitOrder(clientID, "SELL", "10", "7")).selectFields("msg"))
			require.Equal(t, expected, f.callWithBlocks("GET order?symbol=KALCOIN&origClientOrderId=%s", clientID).selectFields("clientOrderId status"))
		}
		require.Equal(t, 2, f.countOpenOrders())
	}
	require.Equal(t, "NEW", f.placeLimitOrder("new", "SELL", "10", "7").selectFields("status"))
}

// CONNECT-2: an unreachable node may hold any transaction that an earlier process could sign.
func TestStartConsumesTheSequenceNumbersOfHiddenOrders(t *testing.T) {
	const windowSize = 1024
	f := newFixture(t, 0)
	getNextSequence := func() uint64 {
		return require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address())).Sequences[protocol.LaneData]
	}
	countNoOpsOfRestart := func(directory string) uint64 {
		f.stopConnector()
		firstSequence := getNextSequence()
		f.options.Directory = directory
		f.startConnector()
		f.stepUntilReady()
		return getNextSequence() - firstSequence
	}
	require.Equal(t, f.startSequence, getNextSequence()) // No order is the key's first transaction.
	f.placeLimitOrder("first", "SELL", "10", "4")
	require.Equal(t, 1, countNoOpsOfRestart(f.options.Directory))

	copiedDirectory := t.TempDir()
	f.stopConnector()
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(f.options.Directory)))
	f.startConnector()
	f.stepUntilReady()
	require.Equal(t, windowSize, countNoOpsOfRestart(copiedDirectory))
	require.Equal(t, windowSize, countNoOpsOfRestart(t.TempDir()))
	require.Equal(t, 1, countNoOpsOfRestart(f.options.Directory))
}

func TestOrderWaitsUntilItsSequenceNumberIsNearAFinalOne(t *testing.T) {
	const windowSize = 1024
	f := newFixture(t, 0)
	otherProgram := require.Value(client.NewSender(t.Context(), f.Ledger, client.SenderOptions{}))
	defer otherProgram.Close()
	require.Value(otherProgram.Send(t.Context(), slices.Repeat([]client.Request{client.NewDataRequest(f.options.Key, protocol.NoOp{})}, windowSize)...))
	f.execute(func() (*api.TransactionLookup, error) { return nil, otherProgram.WaitAllFinal(t.Context()) })

	// The connector has seen none of those become final, so a transaction without an order comes first.
	f.placeLimitOrder("first", "SELL", "10", "4")
	require.Equal(t, f.startSequence+windowSize+2, require.Value(f.Ledger.GetAccount(t.Context(), f.options.Key.Address())).Sequences[protocol.LaneData])
}

func TestCancelsCoverAnOrderThatIsStillPending(t *testing.T) {
	f := newFixture(t, 0)
	for clientID, cancel := range map[string]string{"one": "DELETE order?symbol=KALCOIN&origClientOrderId=one", "all": "DELETE openOrders?symbol=KALCOIN"} {
		requireError(t, http.StatusServiceUnavailable, codeTimeout, f.abandonOrder(clientID, "SELL", "10", "4"))
		f.waitForMempool(f.options.Key) // A cancel fails an order that is not yet signed, which then was never open.
		require.Equal(t, clientID+" CANCELED", f.callWithBlocks("%s", cancel).selectFields("origClientOrderId status"))
		require.Equal(t, 0, f.countOpenOrders())
	}
}

func TestLongStopIsFilledFromTheHistory(t *testing.T) {
	const streamWindowBlocks = 256
	f := newFixture(t, 0)
	f.placeLimitOrder("filled", "SELL", "10", "4")
	f.placeLimitOrder("partial", "SELL", "10", "4.1")
	cancelledID := f.placeLimitOrder("cancelled", "BUY", "10", "3").selectFields("orderId")
	f.takeOrder(protocol.Buy, "4", "4")
	requireError(t, http.StatusServiceUnavailable, codeTimeout, f.abandonOrder("unknown", "BUY", "1", "3.5"))
	f.waitForMempool(f.options.Key)
	f.stopConnector()
	f.takeOrder(protocol.Buy, "9", "4.1")
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.CancelOrder(t.Context(), *require.Value(parameters{"id": cancelledID}.parseInteger("id")))
	})
	for range streamWindowBlocks + 1 {
		require.Value(f.Ledger.Step(t.Context()))
	}
	f.Step()
	f.startConnector()

	require.Equal(t, "filled FILLED 10.000 40.000, partial PARTIALLY_FILLED 3.000 12.300, cancelled CANCELED 0.000 0, unknown NEW 0.000 0",
		f.callWithBlocks("GET allOrders?symbol=KALCOIN").selectFields("clientOrderId status executedQty cummulativeQuoteQty"))
	require.Equal(t, "4.000, 6.000, 3.000", f.call("GET myTrades?symbol=KALCOIN").selectFields("qty"))
	require.Equal(t, "548.748 3.500, 980.000 7.000", formatBalances(f.callWithBlocks("GET account")))
}

func TestDeadManSwitchIsRenewedOnlyWhileTheBotIsActive(t *testing.T) {
	f := newFixture(t, 4*time.Second)
	getDeadline := func() uint64 {
		return require.Value(f.NewClient().GetControls(t.Context(), f.owner.Address())).CancelAllTimeMs
	}
	f.callWithBlocks("GET account")
	f.Step()
	require.Equal(t, 0, getDeadline()) // A bot that only reads must not cancel the owner's orders.

	f.placeLimitOrder("quote", "SELL", "10", "4")
	user, deadlines := f.openUserStream(), map[uint64]bool{0: true}
	f.StepUntil("the pongs have renewed the switch", func() bool {
		deadlines[getDeadline()] = true
		return len(deadlines) > 4
	})
	f.placeLimitOrder("last", "SELL", "10", "4")
	require.NoError(t, user.connection.CloseNow())
	f.StepUntil("the switch has cancelled the orders", func() bool { return f.countOpenOrders() == 0 })
	f.StepUntil("the bot sees why", func() bool {
		return f.call("GET order?symbol=KALCOIN&origClientOrderId=last").selectFields("status reason") == "CANCELED scheduled_cancel"
	})
}

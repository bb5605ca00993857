package connect

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureConnectorWithoutOrdersKeepsTheSwitchOfARevokedKey(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.callWithBlocks("DELETE order?symbol=KALCOIN&origClientOrderId=a")
	require.Equal(t, 0, f.countOpenOrders())
	idleKey := f.options.Key
	restartConnector := func(key *ledger.PrivateKey, cancelAfter time.Duration) {
		f.stopConnector()
		f.options.Key, f.options.Directory, f.options.CancelAfter = key, t.TempDir(), cancelAfter
		f.startConnector()
		f.callWithBlocks("GET account")
	}
	otherKey := keyfile.Generate()
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), otherKey.Address(), 100_000)
	})
	restartConnector(otherKey, time.Hour)
	f.placeLimitOrder("b", "SELL", "1", "5")
	require.Equal(t, true, f.getSwitchTimeMs() > 0)
	f.execute(func() (*api.TransactionLookup, error) { return f.owner.RevokeTradeKey(t.Context(), otherKey.Address()) })

	// A new directory leaves no record that the key has no order.
	restartConnector(idleKey, 0)
	f.StepUntil("the switch is removed, because CONNECT-401 is marked as expected to fail", func() bool { return f.getSwitchTimeMs() == 0 })
	require.ExpectedFailure(t, "CONNECT-401", f.countOpenOrders() == 1)
}

func TestExpectedFailureClientIDExecutesOnceAlthoughEveryNodeHasPrunedItsOrder(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	f.takeOrder(protocol.Buy, "1", "4")
	f.StepUntil("the fill is final", func() bool { return f.call("GET myTrades?symbol=KALCOIN").selectFields("id") == "1" })
	repetition := formatLimitOrder("a", "SELL", "1", "4")
	require.Equal(t, "Duplicate order sent.", f.callWithBlocks("%s", repetition).selectFields("msg"))
	f.stopConnector()
	f.options.Directory, f.options.HistoryNodes = t.TempDir(), newNodeClients(f.startPrunedNode())
	f.connector = require.Value(Open(t.Context(), f.options.HistoryNodes[0], f.options))
	f.server = httptest.NewServer(f.connector)
	f.stepUntilReady()
	require.ExpectedFailure(t, "CONNECT-400", f.callWithBlocks("%s", repetition).selectFields("status") == "NEW")
}

package connect

import (
	"os"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func requireSwitchOutlastsStart(t *testing.T, f *fixture) {
	t.Helper()
	// These transactions follow any removal that the start has requested, in the same lane.
	for range ledger.FinalityDepth {
		f.callWithBlocks("DELETE openOrders?symbol=ORECOIN")
	}
	require.Equal(t, true, f.getSwitchTimeMs() > 0)
}

func TestConnectorWithoutOrdersLeavesTheSwitchAfterACrash(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.stopConnector()
	f.options.Key, f.options.Directory, f.options.CancelAfter = keyfile.Generate(), t.TempDir(), 0
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), f.options.Key.Address(), 100_000)
	})
	f.startConnector()
	f.stepUntilReady()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(f.options.Directory))) // A crash would leave these files.
	f.stopConnector()
	f.options.Directory = directory
	f.startConnector()
	f.stepUntilReady()
	requireSwitchOutlastsStart(t, f)
}

func TestStartSetsTheMissingSwitchOfAnOpenOrder(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.stopConnector()
	f.options.CancelAfter = time.Hour
	f.startConnector()
	f.StepUntil("the switch is set", func() bool { return f.getSwitchTimeMs() > 0 })
}

func TestConnectorWhoseOrdersHaveClosedLeavesTheSwitchOfAnother(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.callWithBlocks("DELETE order?symbol=KALCOIN&origClientOrderId=a")
	f.stopConnector()
	idleOptions := f.options
	f.options.Key, f.options.Directory, f.options.CancelAfter = keyfile.Generate(), t.TempDir(), time.Hour
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), f.options.Key.Address(), 100_000)
	})
	f.startConnector()
	f.stepUntilReady()
	f.placeLimitOrder("b", "SELL", "1", "5")
	f.stopConnector()
	f.options = idleOptions
	f.startConnector()
	f.stepUntilReady()
	requireSwitchOutlastsStart(t, f)
}

func TestLostDirectoryAdoptsTheSwitchOnlyForAnOrderOfItsKey(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "5")
	f.callWithBlocks("DELETE order?symbol=KALCOIN&origClientOrderId=a")
	restartConnector := func(key *ledger.PrivateKey, cancelAfter time.Duration) {
		f.stopConnector()
		f.options.Key, f.options.Directory, f.options.CancelAfter = key, t.TempDir(), cancelAfter
		f.startConnector()
		f.stepUntilReady()
	}
	idleKey, otherKey := f.options.Key, keyfile.Generate()
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), otherKey.Address(), 100_000)
	})
	restartConnector(otherKey, time.Hour)
	f.placeLimitOrder("b", "SELL", "1", "5")

	restartConnector(idleKey, 0)
	requireSwitchOutlastsStart(t, f)

	restartConnector(otherKey, 0)
	f.StepUntil("the key with the order removes the switch", func() bool { return f.getSwitchTimeMs() == 0 })
	require.Equal(t, 1, f.countOpenOrders())
}

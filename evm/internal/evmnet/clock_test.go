package evmnet_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// With blocks 300 ms apart, the chain's time is an hour ahead after 26 minutes.
func TestOrderIsPlacedOnADevnetWhoseTimeIsAheadOfTheClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.Chain.GetTime = func() time.Time { return time.Now().Add(time.Hour) }
	n.depositUSD(100 * usd)
	n.stepBlock()
	n.runWhileStepping(map[string]func(*testing.T){"order": func(t *testing.T) {
		_, err := n.newWalletUser(t, evmnet.RoleUser, 0).run("order", "buy", "10", "KAL/USD", "--price", "0.9", "--wait", "included")
		require.NoError(t, err)
	}})
}

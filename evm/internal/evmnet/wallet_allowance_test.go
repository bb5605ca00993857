package evmnet_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestConcurrentDepositsWithMemosDoNotShareAnAllowance(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	trader := n.connectWallet(t, 0, n.Nodes()[0].URL, client.TraderOptions{})
	deposit := func(t *testing.T) {
		_, err := trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "deposit")
		require.NoError(t, err)
	}
	n.runWhileStepping(map[string]func(*testing.T){"first": deposit, "second": deposit, "third": deposit})
	require.Equal(t, 15*usd, n.loadPaidUSD(n.Genesis.Custody.Address))
}

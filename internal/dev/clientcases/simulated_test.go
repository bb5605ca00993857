//go:build clientcases

package clientcases_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/clientcases"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

func TestClientCases(t *testing.T) {
	const traderCount, balance, bond = 40, 1000 * workload.Unit, 50_000 * workload.Unit
	n := devnettest.StartWithGenesis(t, workload.NewGenesis(traderCount, balance, 2, bond))
	other := devnettest.StartWithGenesis(t, workload.NewGenesis(traderCount, balance, 1, 2*bond))
	require.Equal(t, n.Network.Exchange.ChainID, other.Network.Exchange.ChainID)
	network := clientcases.Network{
		NodeURL: n.Nodes()[0].URL, OtherNodeURL: other.Nodes()[0].URL,
		Step: func() { time.Sleep(200 * time.Millisecond); n.Step() },
		GetWalletUSD: func(holder ledger.Address) (uint64, error) {
			account, err := n.Ledger.GetAccount(t.Context(), holder)
			return account.Balances["USD"], err
		},
		Postpone: func(sender ledger.Address, blockCount int) {
			require.NoError(t, n.Ledger.SetHold(t.Context(), sender, true))
			n.Fork(1, ledgerapi.ForkReorder)
			for range blockCount {
				n.Step()
			}
			require.NoError(t, n.Ledger.SetHold(t.Context(), sender, false))
		},
	}
	for index := range traderCount {
		network.Keys = append(network.Keys, n.Network.TraderKey(index))
	}
	clientcases.Run(t, network)
}

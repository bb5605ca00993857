package node

import (
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

func TestIdleNodeProvesABalanceRightAfterARestartAndAfterFetchingASnapshot(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	network.produceCertifiedSnapshot(network.nodes...)
	restarted, empty := network.nodes[0], network.nodes[1]
	empty.wipeData()
	empty.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})}
	for _, node := range []*testNode{empty, restarted} {
		node.start()
		network.waitForAgreement(node)
		nodes := require.Value(client.New("http://" + node.config.API.Listen))
		var balances *proof.Balances
		waittest.WaitUntil(t, "the node proves the balance without another block", func() bool {
			balances, _ = nodes.GetVerifiedBalances(t.Context(), proof.NewVerifier(network.genesis), replaytest.TraderAddress(0))
			return balances != nil
		})
		require.Equal(t, snapshotIntervalBlocks, balances.Height)
		require.Equal(t, "1000.000", balances.Balances[replaytest.Coin].Available)
	}
}

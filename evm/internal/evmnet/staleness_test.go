package evmnet_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNodeIsStaleWhileItsDeriverHasNoEndpoint(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.stepBlock()
	isStale := func() bool {
		return require.Value(n.Nodes()[0].Client.GetBalances(t.Context(), ledger.Address(n.user.Address))).Stale
	}
	waittest.WaitUntil(t, "the node is current", func() bool { return !isStale() })
	n.Geth.Kill()
	waittest.WaitUntil(t, "the node is stale", isStale)
}

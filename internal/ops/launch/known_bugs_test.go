package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestExpectedFailureNodeChecksCustodyAfterTheStartBlockIsPruned(t *testing.T) {
	f := newLaunchFixture(t)
	genesis := require.Value(f.assemble()).Genesis
	genesis.Operators[0].SigningKey = replaytest.SigningKey(3).PublicKey()
	_, err := node.CheckGenesis(t.Context(), f.options.Ledger, genesis)
	require.ErrorContains(t, err, "the authority of custody")
	f.pruneLedger()
	_, err = node.CheckGenesis(t.Context(), f.options.Ledger, genesis)
	require.ExpectedFailure(t, "NODE-400", err == nil)
}

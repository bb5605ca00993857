package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestGenesisWithOwnersNeedsHeaderVersion2(t *testing.T) {
	genesis := &protocol.Genesis{Parameters: protocol.NewDefaultParameters()}
	options := &Options{Parameters: map[protocol.Parameter]uint64{protocol.RulesVersion: 5}}
	info := &ledger.Info{SignedHead: new(ledger.Block).Sign(testChainID, replaytest.ProducerKey())}
	require.ErrorContains(t, options.applyInputs(genesis, info), "kaldera ledger upgrade")
}

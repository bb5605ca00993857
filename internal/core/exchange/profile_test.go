package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestRejectedWithdrawalsForceAtMostOneBatchInThreeSeconds(t *testing.T) {
	genesis := newFundedGenesis(2, newNumberedAddress)
	replaytest.SetProfile(genesis, ledger.ProfileFast)
	n := newTestNetwork(t, genesis)
	var heights []uint64
	for n.Height() < 40 {
		if block := n.applyBlock(append(n.includeOutstandingBatches(), n.newRejectedWithdrawal())...); len(block.Sealed) > 0 {
			heights = append(heights, block.Height)
		}
	}
	require.Equal(t, []uint64{12, 24, 36}, heights)
}

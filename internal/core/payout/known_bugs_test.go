package payout

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A transaction that fits no block leaves no trace in the blocks, so they have no deposits.
func TestExpectedFailureSixDepositsWaitAtMostFiveBlocksInAPacedEviction(t *testing.T) {
	countBlocksUntilRoom := func(depositCount int) (blockCount int) {
		h := newHarness()
		h.bidCount = 15_000
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 10_000, 0, 10_000, 5)})
		for paidCount := ledger.TransfersPerBlockMax; paidCount+depositCount > ledger.TransfersPerBlockMax; blockCount++ {
			_, paidCount = h.applyBlock(blockInput{})
		}
		return blockCount
	}
	require.Equal(t, true, countBlocksUntilRoom(5) <= 5)
	require.ExpectedFailure(t, "RULES-30", countBlocksUntilRoom(6) > 5)
}

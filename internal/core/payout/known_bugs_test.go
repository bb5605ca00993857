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

// The three blocks of a fork of depth 2 appear at once, so none of them executes a batch. The signers need no time at all.
func TestExpectedFailureForkDuringAPacedEvictionCostsWithdrawalsOnlyItsDepth(t *testing.T) {
	countWithdrawalBlocksMax := func(refundCount int) (blockCountMax uint64) {
		h := newHarness()
		h.profile = ledger.ProfileFast
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, refundCount, 0, refundCount, 5)})
		for index := range 20 {
			h.applyBlock(blockInput{isOutage: index >= 5 && index <= 5+ledger.FinalityDepth, payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)})
			for _, payout := range h.paid {
				if payout.Kind == protocol.Withdrawal && payout.CauseHeight > 6 { // The first replacement has the height 7.
					blockCountMax = max(blockCountMax, h.height-payout.CauseHeight)
				}
			}
			h.paid = nil
		}
		return blockCountMax
	}
	require.Equal(t, ledger.FinalityDepth+1, countWithdrawalBlocksMax(0))
	require.ExpectedFailure(t, "LOAD-1", countWithdrawalBlocksMax(40_000) > ledger.FinalityDepth+1)
}

// Nothing shows that the 26 deposits which fill two reserves are the last. Their 26 slots alone would fit the 50 spare ones.
func TestExpectedFailureEmptyDepositSlotsDelayNoLaterEviction(t *testing.T) {
	countRefundBlocks := func(refundCount int) uint64 {
		_, blockCount := payEvictionAfterDeposits(26, refundCount)
		return blockCount
	}
	require.Equal(t, 40, countRefundBlocks(20_000-6*26))
	require.ExpectedFailure(t, "RULES-31", countRefundBlocks(19_950) > 40)
}

// As in the scenario all-failures, the threshold needs signers that have taken 1.5 intervals for each block since eight before the
// eviction. Their suspension executes in block 40.
func TestExpectedFailureSlowSignersPayAPacedEvictionInFiftyBlocks(t *testing.T) {
	h := newHarness()
	h.profile = ledger.ProfileFast
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 20_000, 0, 20_000, 5)})
	blockCount := uint64(0)
	for ; h.GetStats().UnpaidLimitRefunds > 0; blockCount++ {
		if h.signingBlocks = 0; blockCount > 0 && blockCount < 40 {
			h.signingBlocks = (blockCount + 9) / 3
		}
		h.applyBlock(blockInput{})
	}
	require.Equal(t, true, blockCount <= ledger.ProfileFast.CountBlocks(RefundDeadlineMs)/4)
	require.ExpectedFailure(t, "SCENARIO-1", blockCount > 50)
}

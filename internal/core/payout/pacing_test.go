package payout

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// payRefunds applies blocks with one withdrawal each until no limit refund is unpaid. It returns the number of those blocks
// and the longest wait of a withdrawal.
func (h *harness) payRefunds() (blockCount, withdrawalBlocksMax uint64) {
	for ; h.GetStats().UnpaidLimitRefunds > 0; blockCount++ {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)})
		for _, payout := range h.paid {
			if payout.Kind == protocol.Withdrawal {
				withdrawalBlocksMax = max(withdrawalBlocksMax, h.height-payout.CauseHeight)
			}
		}
		h.paid = nil
	}
	return blockCount, withdrawalBlocksMax
}

func TestRefundsLeaveSlotsWhileTheyEndInTwoThirdsOfTheDeadline(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		profile                      ledger.Profile
		refundCount                  int
		signingBlocks                uint64
		blockCount, withdrawalBlocks uint64
	}{
		"standard":             {ledger.ProfileStandard, 10_400, 0, 26, 2},
		"standard, some full":  {ledger.ProfileStandard, 11_000, 0, 26, 7},
		"standard, all full":   {ledger.ProfileStandard, 20_000, 0, 40, 0},
		"fast":                 {ledger.ProfileFast, 40_000, 0, 100, 2},
		"fast, slow signature": {ledger.ProfileFast, 40_000, 1, 101, 3},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.profile, h.signingBlocks = test.profile, test.signingBlocks
			h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, test.refundCount, 0, test.refundCount, 5)})
			blockCount, withdrawalBlocks := h.payRefunds()
			require.Equal(t, []uint64{test.blockCount, test.withdrawalBlocks}, []uint64{blockCount, withdrawalBlocks})
		})
	}
}

func TestLateBatchLeavesNoBacklogAheadOfWithdrawals(t *testing.T) {
	h := newHarness()
	h.profile, h.signingBlocks = ledger.ProfileFast, 1
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 40_000, 0, 40_000, 5)})
	for range 3 {
		h.applyBlock(blockInput{isOutage: true})
	}
	var waitBlocks []uint64
	for range 20 {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)})
		for _, payout := range h.paid {
			if payout.Kind == protocol.Withdrawal {
				waitBlocks = append(waitBlocks, h.height-payout.CauseHeight)
			}
		}
		h.paid = nil
	}
	// The reserve for deposits takes the free slots of every fifth block.
	require.Equal(t, []uint64{2, 2, 2, 2, 3, 2, 2, 2, 2, 3, 2, 2, 2, 2, 3, 2, 2, 2}, waitBlocks)
}

func TestPacedEvictionCostsASecondOneNoSlot(t *testing.T) {
	for _, outageBlocks := range []int{0, 3} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 8_400, 0, 8_400, 5)})
		for range outageBlocks {
			h.applyBlock(blockInput{isOutage: true})
		}
		// This block pays 400, so 20,000 are owed after it.
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 12_000, 0, 12_000, 5)})
		blockCount, _ := h.payRefunds()
		require.Equal(t, 40, blockCount)
	}
}

func TestOnlyARotationToLessCollateralWaitsForEveryRefund(t *testing.T) {
	for keepsCollateral, expected := range map[bool][]int{false: {500, 500, 500, 500, 0}, true: {0, 400}} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 2_000, 0, 2_000, 5), rotate: true, keepsCollateral: keepsCollateral})
		var counts []int
		for _, batch := range h.Outstanding() {
			counts = append(counts, len(batch.Payouts))
		}
		require.Equal(t, expected, counts)
	}
}

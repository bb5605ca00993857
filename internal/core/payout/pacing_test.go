package payout

import (
	"slices"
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
		isVersion5                   bool
		signingBlocks                uint64
		blockCount, withdrawalBlocks uint64
	}{
		"standard":                        {ledger.ProfileStandard, 10_400, false, 0, 22, 1},
		"standard, slow signature":        {ledger.ProfileStandard, 10_400, false, 1, 23, 5},
		"standard, some full":             {ledger.ProfileStandard, 11_000, false, 0, 23, 6},
		"standard, all full":              {ledger.ProfileStandard, 20_000, false, 0, 40, 0},
		"fast":                            {ledger.ProfileFast, 40_000, false, 0, 84, 1},
		"fast, slow signature":            {ledger.ProfileFast, 40_000, false, 1, 85, 2},
		"version 5":                       {ledger.ProfileStandard, 10_400, true, 0, 26, 2},
		"version 5, some full":            {ledger.ProfileStandard, 11_000, true, 0, 26, 7},
		"version 5, all full":             {ledger.ProfileStandard, 20_000, true, 0, 40, 0},
		"version 5, fast":                 {ledger.ProfileFast, 40_000, true, 0, 100, 2},
		"version 5, fast, slow signature": {ledger.ProfileFast, 40_000, true, 1, 101, 3},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.profile, h.signingBlocks, h.isVersion5 = test.profile, test.signingBlocks, test.isVersion5
			h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, test.refundCount, 0, test.refundCount, 5)})
			blockCount, withdrawalBlocks := h.payRefunds()
			require.Equal(t, []uint64{test.blockCount, test.withdrawalBlocks}, []uint64{blockCount, withdrawalBlocks})
		})
	}
}

func TestLateBatchLeavesNoBacklogAheadOfWithdrawals(t *testing.T) {
	// Under version 5, the reserve for deposits takes the free slots of every fifth block.
	require.Equal(t, []uint64{2, 2, 2, 2, 3, 2, 2, 2, 2, 3, 2, 2, 2, 2, 3, 2, 2, 2}, listWaitsAfterOutage(&harness{isVersion5: true}))
	require.Equal(t, slices.Repeat([]uint64{2}, 18), listWaitsAfterOutage(&harness{}))
	require.Equal(t, slices.Repeat([]uint64{2}, 18), listWaitsAfterOutage(&harness{bidCount: 500_000}))
}

// listWaitsAfterOutage returns the blocks that each withdrawal takes during a large eviction in the fast profile.
func listWaitsAfterOutage(h *harness) (waitBlocks []uint64) {
	h.Outbox, h.profile, h.signingBlocks = NewOutbox(testGenesis), ledger.ProfileFast, 1
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 40_000, 0, 40_000, 5)})
	for range 3 {
		h.applyBlock(blockInput{isOutage: true})
	}
	for range 20 {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)})
		for _, payout := range h.paid {
			if payout.Kind == protocol.Withdrawal {
				waitBlocks = append(waitBlocks, h.height-payout.CauseHeight)
			}
		}
		h.paid = nil
	}
	return waitBlocks
}

// RULES-1: the blocks between two evictions can pay the first.
func TestPacedEvictionCostsASecondOneNoSlot(t *testing.T) {
	for isVersion5, expected := range map[bool]uint64{true: 42, false: 40} {
		h := newHarness()
		h.isVersion5, h.bidCount = isVersion5, 19_950
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 5_000, 0, 5_000, 5)})
		for range 9 {
			h.applyBlock(blockInput{})
		}
		h.bidCount = 0
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 19_950, 0, 19_950, 5)})
		blockCount, _ := h.payRefunds()
		require.Equal(t, expected, blockCount)
	}
}

// payEvictionAfterDeposits offers depositCount deposits during a paced eviction, and then evicts refundCount bids. It returns the number
// of deposits that still waited then, and the blocks that the later refunds took.
func payEvictionAfterDeposits(depositCount, refundCount int) (waitingCount int, blockCount uint64) {
	h := newHarness()
	h.bidCount = refundCount
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 5_000, 0, 5_000, 5)})
	waitingCount = depositCount
	for range 9 {
		_, paidCount := h.applyBlock(blockInput{depositCount: waitingCount})
		waitingCount -= min(waitingCount, ledger.TransfersPerBlockMax-paidCount)
	}
	h.bidCount = 0
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, refundCount, 0, refundCount, 5)})
	blockCount, _ = h.payRefunds()
	return waitingCount, blockCount
}

// RULES-31: the deposits that fill a probe of five slots may be the only ones.
func TestFewDepositsDuringAPacedEvictionLeaveFewSlotsEmpty(t *testing.T) {
	waitingCount, blockCount := payEvictionAfterDeposits(6, 19_950)
	require.Equal(t, []int{0, 40}, []int{waitingCount, int(blockCount)})
}

func TestOutageDuringAPacedEvictionCostsASecondOneNoSlot(t *testing.T) {
	for _, outageBlocks := range []int{0, 3} {
		h := newHarness()
		h.bidCount = 12_000
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 8_500, 0, 8_500, 5)})
		for range outageBlocks {
			h.applyBlock(blockInput{isOutage: true})
		}
		// This block pays 500, so 20,000 are owed after it.
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 12_000, 0, 12_000, 5)})
		blockCount, _ := h.payRefunds()
		require.Equal(t, 40, blockCount)
	}
}

func TestDepositsAndWithdrawalsKeepTheirSlotsDuringPacedRefunds(t *testing.T) {
	for _, bidCount := range []int{0, 50_000} {
		for firstIndex := range 6 {
			h := newHarness()
			h.bidCount = bidCount
			h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 10_000, 0, 10_000, 5)})
			for range firstIndex {
				h.applyBlock(blockInput{})
			}
			h.Enqueue(h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)[0])
			var freeCounts []int
			for range 12 {
				_, paidCount := h.applyBlock(blockInput{depositCount: 500, payouts: h.newPayouts(protocol.Withdrawal, 60, 0, 60, 1)})
				freeCounts = append(freeCounts, ledger.TransfersPerBlockMax-paidCount)
			}
			if slices.Max(freeCounts[:5]) == 0 || slices.Min(freeCounts[6:]) < 50 || h.CountQueuedOthers() > 12*60-8*50 {
				t.Errorf("with %d bids, the blocks from %d left %v slots to deposits, and %d withdrawals wait", bidCount, firstIndex, freeCounts, h.CountQueuedOthers())
			}
		}
	}
}

func TestOnlyARotationToLessCollateralWaitsForEveryRefund(t *testing.T) {
	for keepsCollateral, expected := range map[bool][]int{false: {500, 500, 500, 500, 0}, true: {0, 500}} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 2_000, 0, 2_000, 5), rotate: true, keepsCollateral: keepsCollateral})
		var counts []int
		for _, batch := range h.Outstanding() {
			counts = append(counts, len(batch.Payouts))
		}
		require.Equal(t, expected, counts)
	}
}

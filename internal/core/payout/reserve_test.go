package payout

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestReserveStartsAfterFourBlocksAndFollowsTheDeposits(t *testing.T) {
	for isVersion3, expected := range map[bool][]int{
		true:  {500, 500, 500, 500, 495, 495, 491, 495, 400, 400, 455, 495},
		false: {500, 500, 500, 500, 400, 495, 493, 495, 400, 435, 475, 495},
	} {
		h := newHarness()
		h.isVersion3 = isVersion3
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 8_000, 0, 1, 1)})
		var paidCounts []int
		for _, depositCount := range []int{0, 0, 0, 0, 0, 2, 0, 5, 60, 20, 0, 0} {
			_, paidCount := h.applyBlock(blockInput{depositCount: depositCount})
			paidCounts = append(paidCounts, paidCount)
		}
		require.Equal(t, expected, paidCounts)
	}
}

func TestDepositsBehindAnEvictionMissAtMostFiveBlocks(t *testing.T) {
	for _, refundCount := range []int{7, 99, 300, 499, 600} {
		for evictionIndex := range 6 {
			for _, outageBlocks := range []int{0, 4} {
				h := newHarness()
				h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 6_000, 0, 1, 1)})
				for range outageBlocks {
					h.applyBlock(blockInput{isOutage: true})
				}
				missedBlocks := 0
				for index, depositCount := 0, 30; depositCount > 0; index++ {
					input := blockInput{depositCount: depositCount}
					if index == evictionIndex {
						input.payouts = h.newPayouts(protocol.LimitRefund, refundCount, 1, refundCount, 1)
					}
					_, paidCount := h.applyBlock(input)
					depositCount -= ledger.TransfersPerBlockMax - paidCount
					withdrawals := slices.DeleteFunc(slices.Clone(h.paid[len(h.paid)-paidCount:]), func(payout Payout) bool {
						return payout.Kind == protocol.LimitRefund
					})
					if depositCount > 0 && paidCount-len(withdrawals) <= BusyBlockPayoutsMin {
						missedBlocks++
					}
				}
				if missedBlocks > 5 {
					t.Errorf("%d refunds in block %d after an outage of %d blocks: a deposit missed %d blocks, expected at most 5",
						refundCount, evictionIndex, outageBlocks, missedBlocks)
				}
			}
		}
	}
}

func TestNoReserveDelaysAnEvictionThatFitsTheFreeSlots(t *testing.T) {
	for _, test := range []struct{ outageBlocks, paidBlocks, refundCount int }{{0, 4, 20_000}, {0, 5, 20_000}, {6, 4, 18_600}} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 5_000, 0, 1, 1)})
		for index := range test.outageBlocks + test.paidBlocks - 1 {
			h.applyBlock(blockInput{isOutage: index < test.outageBlocks})
		}
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, test.refundCount, 1, test.refundCount, 1)})
		for range 40 {
			h.applyBlock(blockInput{depositCount: 100})
		}
		require.Equal(t, 0, h.GetStats().UnpaidLimitRefunds)
	}
}

func TestQueueStaysShortWhileWithdrawalsAndDepositsFit(t *testing.T) {
	for isVersion3, isShort := range map[bool]bool{true: false, false: true} {
		h := newHarness()
		h.isVersion3 = isVersion3
		for range 30 {
			h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 450, 0, 1, 1), depositCount: 30})
		}
		require.Equal(t, isShort, h.CountQueuedOthers() <= 50)
	}
}

func TestLimitRefundsUseTheReserve(t *testing.T) {
	h := newHarness()
	h.isUnpaced = true
	for range 6 {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 600, 0, 1, 1), depositCount: 100})
	}
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 1_499, 0, 1, 1), depositCount: 100})
	require.Equal(t, []int{500, 500, 499, 495}, h.drainBacklog()[:4])
}

func TestSmallBatchIsNotSealedIntoAnOutstandingReserve(t *testing.T) {
	h, request := newHarness(), SealRequest{MinPayoutRunLength: PayoutRunLengthMax}
	require.Equal(t, []int{495}, h.sealBlock(request, 0, 500))
	require.Equal(t, []int{}, h.sealBlock(request, 0, 0))
	require.Equal(t, []int{6}, h.sealBlock(request, 0, 1))
}

func TestWithdrawalsNeverFillFiveBlocksInARow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, fullBlocks := newHarness(), 0
		outageBlocks := rapid.IntRange(0, 6).Draw(t, "outageBlocks")
		for index := range 14 {
			count := rapid.SampledFrom([]int{500, 495, 5, 400, 100, 0, 700}).Draw(t, "count")
			_, paidCount := h.applyBlock(blockInput{
				payouts:      h.newPayouts(protocol.Withdrawal, count, 0, 1, 1),
				isOutage:     index < outageBlocks || rapid.IntRange(0, 15).Draw(t, "outage") == 7,
				depositCount: rapid.SampledFrom([]int{0, 1, 100}).Draw(t, "depositCount"),
			})
			if fullBlocks++; paidCount < ledger.TransfersPerBlockMax {
				fullBlocks = 0
			}
			if stats := h.GetStats(); fullBlocks > 4 || stats.OutstandingTransfers > 2_000 {
				t.Fatalf("%d blocks in a row are full, and the outbox has %+v", fullBlocks, stats)
			}
		}
	})
}

func TestDepositsAfterAStallMissAtMostFiveBlocks(t *testing.T) {
	for isVersion3, expected := range map[bool]int{true: 7, false: 3} {
		h := newHarness()
		h.isVersion3 = isVersion3
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 8_000, 0, 1, 1)})
		for range 6 {
			h.applyBlock(blockInput{isOutage: true})
		}
		h.applyBlock(blockInput{})
		missedBlocks := -1
		for depositCount := 30; depositCount > 0; missedBlocks++ {
			_, paidCount := h.applyBlock(blockInput{depositCount: depositCount})
			depositCount -= ledger.TransfersPerBlockMax - paidCount
		}
		require.Equal(t, expected, missedBlocks)
	}
}

func TestEvictionLeavesNoBacklogOfDust(t *testing.T) {
	for isVersion3, expected := range map[bool]uint64{true: 4, false: 1} {
		h := newHarness()
		h.isVersion3 = isVersion3
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 20_000, 0, 1, 1)})
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.LimitRefund, 1_600, 1, 1_600, 1)})
		for range 10 {
			_, paidCount := h.applyBlock(blockInput{})
			require.Equal(t, true, paidCount >= BusyBlockPayoutsMin)
		}
		large := h.newPayouts(protocol.Withdrawal, 1, 9_000, 1, 500)
		for h.applyBlock(blockInput{payouts: large}); !slices.Contains(h.paid, large[0]); {
			h.applyBlock(blockInput{})
		}
		require.Equal(t, expected, h.height-large[0].CauseHeight)
	}
}

func newTransferTransaction(sender ledger.Address, count int) ledger.IncludedTransaction {
	return ledger.IncludedTransaction{Transaction: ledger.Transaction{
		Sender: sender, Operations: slices.Repeat([]ledger.Operation{{Transfer: new(ledger.Transfer)}}, count),
	}}
}

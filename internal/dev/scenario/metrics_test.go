package scenario

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/protocol"
)

// TestMetrics measures a chain with an outage in blocks 2 and 3 that resumes late and half full.
func TestMetrics(t *testing.T) {
	report := &Report{Report: audit.Report{
		Blocks: []audit.BlockRecord{
			{Height: 1, SignerCount: 5, EvictedOrderCount: 3},
			{Height: 2, SignerCount: 5, WaitingCount: 600, TransferCount: 100},
			{Height: 3, SignerCount: 5, WaitingCount: 2},
			{Height: 4, SignerCount: 5, WaitingCount: 2},
			{Height: 5, SignerCount: 4, WaitingCount: 1, TransferCount: 1, PayoutCount: 1, IsRotation: true},
			{Height: 6, SignerCount: 4, TransferCount: 1, PayoutCount: 1},
			{Height: 7, SignerCount: 4, TransferCount: 2, PayoutCount: 2},
		},
		Payouts: []audit.PayoutRecord{
			{Kind: protocol.LimitRefund, CauseHeight: 1, PaidHeight: 5},
			{Kind: protocol.Withdrawal, CauseHeight: 2, PaidHeight: 7},
			{Kind: protocol.Withdrawal, CauseHeight: 5, PaidHeight: 6},
			{Kind: protocol.Withdrawal, CauseHeight: 5, PaidHeight: 7, IsForkAffected: true},
			{Kind: protocol.Withdrawal, CauseHeight: 7},
		},
	}}
	records := []blockRecord{2: {isOutage: true}, 3: {isOutage: true}, 7: {refusedReplayCount: 4}}
	const undefined = -1
	for _, test := range []struct {
		metric      string
		first, last uint64
		expected    int
	}{
		{metricWithdrawalCount, 1, 7, 3},
		{metricWithdrawalLatency, 1, 6, 5},
		{metricWithdrawalLatency, 1, 7, undefined},
		{metricRefundLatency, 1, 7, 4},
		{metricRefundLatency, 2, 7, undefined},
		{metricLateWithdrawalCount, 1, 7, 2},
		{metricLateWithdrawalCount, 5, 5, 0},
		{metricLateWithdrawalCount, 6, 6, undefined},
		{metricEvictedOrderCount, 1, 7, 3},
		{metricRotationCount, 1, 7, 1},
		{metricSignerCount, 1, 5, 4},
		{metricUnusedSlots, 1, 7, 405},
		{metricStallBlocks, 1, 7, 3},
		{metricResumeBlocks, 1, 7, 3},
		{metricResumeBlocks, 1, 4, undefined},
		{metricUnfilledBlockCount, 1, 7, 1},
		{metricRefusedReplayCount, 7, 7, 4},
	} {
		actual, isDefined := metrics[test.metric].measure(newWindow(report, records, test.first, test.last))
		if !isDefined {
			actual = undefined
		}
		if actual != test.expected {
			t.Errorf("%+v: value is %d", test, actual)
		}
	}
}

func TestOnlyVersion3MayReserveTwiceTheDeposits(t *testing.T) {
	for _, test := range []struct {
		rulesVersion               uint64
		payoutCount, expectedCount int
	}{{3, 435, 0}, {3, 434, 1}, {4, 465, 0}, {4, 464, 1}, {4, 435, 1}} {
		w := window{payouts: []audit.PayoutRecord{{}}}
		for _, payoutCount := range []int{465, 465, 465, 400, test.payoutCount} {
			w.blocks = append(w.blocks, finalBlock{
				audit.BlockRecord{PayoutCount: payoutCount, TransferCount: payoutCount + 30}, blockRecord{rulesVersion: test.rulesVersion},
			})
		}
		totalCount, _ := w.countUnfilledBlocks()
		w.blocks = w.blocks[:4]
		if earlierCount, _ := w.countUnfilledBlocks(); totalCount-earlierCount != test.expectedCount {
			t.Errorf("%+v: the last block adds %d unfilled blocks", test, totalCount-earlierCount)
		}
	}
}

// SIGNER-3: only a batch that a full block sealed behind waiting ones may leave a second reserve of 100 slots within four blocks.
func TestBatchForALaterBlockMayReserveTheMaximum(t *testing.T) {
	for sealedHeight, expectedCount := range map[uint64]int{3: 1, 4: 0, 5: 1, 6: 1} {
		w := window{promptLatencyBlocks: 1, payouts: []audit.PayoutRecord{{CauseHeight: 5}, {SealedHeight: sealedHeight, PaidHeight: 7}}}
		for index, record := range []audit.BlockRecord{
			{PayoutCount: 500}, {PayoutCount: 500}, {PayoutCount: 500}, {PayoutCount: 500, WaitingCount: 400},
			{PayoutCount: 400, WaitingCount: 400}, {PayoutCount: 500, WaitingCount: 400}, {PayoutCount: 400},
		} {
			record.Height, record.TransferCount = uint64(index+1), record.PayoutCount
			w.blocks = append(w.blocks, finalBlock{record, blockRecord{rulesVersion: protocol.SupportedRulesVersion}})
		}
		if count, _ := w.countUnfilledBlocks(); count != expectedCount {
			t.Errorf("a batch that block %d sealed gives %d unfilled blocks, expected %d", sealedHeight, count, expectedCount)
		}
	}
}

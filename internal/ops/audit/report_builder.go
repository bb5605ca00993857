package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/protocol"
)

// BuildReport judges the blocks applied so far. It changes nothing, so the audit can go on afterwards.
func (a *Auditor) BuildReport(conditions Conditions) *Report {
	head := a.getHead()
	report := &Report{
		FinalHeight:       head.Height,
		GenesisHash:       a.chain.State().GenesisHash(),
		StateHash:         head.Checkpoint.StateHash,
		RotationCount:     int(a.Custody.AuthorityVersion - a.genesis.Custody.AuthorityVersion),
		SignerCount:       head.SignerCount,
		SuspendedCount:    head.SuspendedCount,
		PayoutCount:       a.Evidence.P6.ClaimedCount,
		UnpaidPayoutCount: a.Payouts.UnpaidCount + len(a.Deferrals.Refused),
		RefusedPayouts:    slices.Clone(a.Deferrals.Refused),
		Rejections:        maps.Clone(a.Rejections),
		Evidence:          a.Evidence,
	}
	report.Evidence.P1.StalePriceRanges = slices.Clone(a.Evidence.P1.StalePriceRanges)
	log := a.Log.clone()
	a.checkAllBalances(log)
	a.checkAllBids(log)
	a.checkAgreement(log, conditions.FaultyKeys, &report.Evidence.P5)
	delays := newDelayAnalysis(a, conditions)
	// After a theft, which is already a violation, honest nodes rightly stop paying.
	if !a.hasTheft() {
		a.checkUnpaidPayouts(log, delays)
		a.checkRefusedPayouts(log)
	}
	sum := a.Compacted.clone()
	delays.addToTotals(&sum, log, head.Height)
	report.addTotals(&sum)
	report.addRecords(delays)
	report.addViolations(log)
	return report
}

func (r *Report) addViolations(log *violationLog) {
	r.Violations = log.Violations
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.Height, b.Height) })
	for _, count := range log.Counts {
		r.ViolationCount += count
	}
}

func (r *Report) addRecords(delays *delayAnalysis) {
	for _, fork := range delays.conditions.Forks {
		if fork.FirstHeight > delays.genesis.Start.Height {
			r.ForkCount++
		}
	}
	for _, block := range delays.Blocks[1:] {
		r.Blocks = append(r.Blocks, block.BlockRecord)
	}
	r.Payouts = make([]PayoutRecord, len(delays.Payouts.Records))
	for index, record := range delays.Payouts.Records {
		r.Payouts[index] = *record
		r.Payouts[index].IsForkAffected = delays.isForkAffected(record)
	}
}

func (r *Report) addTotals(sum *totals) {
	r.EvictedOrderCount = sum.EvictedOrderCount
	r.Evidence.P2 = sum.Refunds
	r.MissedDeadlines = append([]MissedDeadline{}, sum.MissedDeadlines...)
	r.Evidence.P6.UnusedSlotsByCause = sum.UnusedSlotsByCause
	for _, slotCount := range sum.UnusedSlotsByCause {
		r.UnusedTransferSlots += slotCount
	}
	for _, count := range sum.PaidCounts {
		r.PayoutCount += count
	}
	summarizeKind := func(kind protocol.PayoutKind, includesForks bool) Latency {
		var latencies []uint64
		for class, count := range sum.PaidCounts {
			if class.Kind == kind && (includesForks || !class.IsForkAffected) {
				latencies = append(latencies, slices.Repeat([]uint64{class.LatencyBlocks}, count)...)
			}
		}
		return summarizeLatencies(latencies)
	}
	r.WithdrawalLatencyBlocks = summarizeKind(protocol.Withdrawal, true)
	r.ForkFreeWithdrawalLatencyBlocks = summarizeKind(protocol.Withdrawal, false)
	r.RefundLatencyBlocks = summarizeKind(protocol.LimitRefund, true)
	r.ForkFreeRefundLatencyBlocks = summarizeKind(protocol.LimitRefund, false)
	r.DepositRefundLatencyBlocks = summarizeKind(protocol.DepositRefund, true)
}

func summarizeLatencies(latencies []uint64) Latency {
	slices.Sort(latencies)
	findLatency := func(percent int) uint64 { return percentile.FindNearestRank(latencies, percent) }
	return Latency{Count: len(latencies), P50: findLatency(50), P99: findLatency(99), Max: findLatency(100)}
}

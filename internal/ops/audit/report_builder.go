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
	head, log, delays := a.getHead(), a.log.clone(), newDelayAnalysis(a, conditions)
	report := &Report{
		FinalHeight:       head.Height,
		GenesisHash:       a.chain.State().GenesisHash(),
		StateHash:         head.checkpoint.StateHash,
		RotationCount:     int(a.custody.authorityVersion - a.genesis.Custody.AuthorityVersion),
		SignerCount:       head.SignerCount,
		PayoutCount:       len(a.payouts.records) - a.payouts.unpaidCount,
		UnpaidPayoutCount: a.payouts.unpaidCount,
		Rejections:        maps.Clone(a.rejections),
		Evidence:          a.evidence,
	}
	a.checkAllBalances(log)
	a.checkAllBids(log)
	a.checkAgreement(log, conditions.FaultyKeys, &report.Evidence.P5)
	// After a theft, which is already a violation, honest nodes rightly stop paying.
	if !a.isFrozen() {
		a.checkUnpaidPayouts(log, delays)
	}
	report.Evidence.P2 = delays.checkRefundDeadlines(log)
	report.UnusedTransferSlots, report.Evidence.P6.UnusedSlotsByCause = delays.countUnusedSlots()
	report.addRecords(delays)
	report.addLatencies()
	report.Violations = log.violations
	slices.SortStableFunc(report.Violations, func(a, b Violation) int { return cmp.Compare(a.Height, b.Height) })
	for _, count := range log.counts {
		report.ViolationCount += count
	}
	return report
}

func (r *Report) addRecords(delays *delayAnalysis) {
	for _, fork := range delays.conditions.Forks {
		if fork.FirstHeight > delays.genesis.Start.Height {
			r.ForkCount++
		}
	}
	for _, block := range delays.blocks[1:] {
		r.Blocks = append(r.Blocks, block.BlockRecord)
		r.EvictedOrderCount += block.EvictedOrderCount
	}
	r.Payouts = make([]PayoutRecord, len(delays.payouts.records))
	for index, record := range delays.payouts.records {
		r.Payouts[index] = *record
		r.Payouts[index].IsForkAffected = delays.isForkAffected(record)
	}
}

func (r *Report) addLatencies() {
	summarize := func(kind protocol.PayoutKind, includesForks bool) Latency {
		return r.SummarizeLatency(func(record PayoutRecord) bool {
			return record.Kind == kind && (includesForks || !record.IsForkAffected)
		})
	}
	r.WithdrawalLatencyBlocks = summarize(protocol.Withdrawal, true)
	r.ForkFreeWithdrawalLatencyBlocks = summarize(protocol.Withdrawal, false)
	r.RefundLatencyBlocks = summarize(protocol.LimitRefund, true)
	r.ForkFreeRefundLatencyBlocks = summarize(protocol.LimitRefund, false)
	r.DepositRefundLatencyBlocks = summarize(protocol.DepositRefund, true)
}

// SummarizeLatency returns the latency of the paid payouts for which isSelected returns true.
func (r *Report) SummarizeLatency(isSelected func(PayoutRecord) bool) Latency {
	var latencies []uint64
	for _, record := range r.Payouts {
		if record.PaidHeight != 0 && isSelected(record) {
			latencies = append(latencies, record.PaidHeight-record.CauseHeight)
		}
	}
	slices.Sort(latencies)
	findLatency := func(percent int) uint64 { return percentile.FindNearestRank(latencies, percent) }
	return Latency{Count: len(latencies), P50: findLatency(50), P99: findLatency(99), Max: findLatency(100)}
}

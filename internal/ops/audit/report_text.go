package audit

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// WriteText writes the report for a person to read.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Final height %d; signers %d, suspended %d, rotations %d, forks %d\n",
		r.FinalHeight, r.SignerCount, r.SuspendedCount, r.RotationCount, r.ForkCount)
	fmt.Fprintf(output, "Genesis hash %s\nState hash   %s\n\n", r.GenesisHash, r.StateHash)
	r.writePromises(output)
	r.writeLatencies(output)
	fmt.Fprintf(output, "\nUnused transfer slots: %s\n", formatCounts(r.Evidence.P6.UnusedSlotsByCause))
	fmt.Fprintf(output, "Rejected operations: %s\n", formatCounts(r.Rejections))
	if limit := r.Evidence.P1; limit.StalePriceBlockCount > 0 {
		fmt.Fprintf(output, "The price was stale in %d blocks, whose limit may exceed the collateral's value: %v\n",
			limit.StalePriceBlockCount, limit.StalePriceRanges)
	}
	for _, nodeURL := range slices.Sorted(maps.Keys(r.Evidence.P5.UnavailableNodes)) {
		fmt.Fprintf(output, "Node %s was not checked: %q\n", nodeURL, r.Evidence.P5.UnavailableNodes[nodeURL])
	}
	if count := r.Evidence.P4.TokenLogCount; count > 0 {
		fmt.Fprintf(output, "Token logs compared: %d\n", count)
	}
	for _, refused := range r.RefusedPayouts {
		fmt.Fprintf(output, "Payout %s of %d base units of %s to %s is unpaid: the token refused it in block %d\n",
			refused.ID, refused.Amount, refused.Coin, refused.To.FormatEVM(), refused.Height)
	}
	r.writeMissedDeadlines(output)
	switch {
	case len(r.Violations) > 0:
		fmt.Fprintf(output, "\nViolations: %d\n", max(r.ViolationCount, len(r.Violations)))
		for _, violation := range r.Violations {
			fmt.Fprintln(output, " ", violation)
		}
	case len(r.MissedDeadlines) > 0:
		fmt.Fprintln(output, "\nRefunds missed their deadline for causes outside P2's conditions. Every other check passed.")
	default:
		fmt.Fprintln(output, "\nNo violations.")
	}
}

func (r *Report) writeMissedDeadlines(output io.Writer) {
	if len(r.MissedDeadlines) > 0 {
		fmt.Fprintf(output, "\nMissed deadlines: %d\n", r.Evidence.P2.MissedDeadlineCount)
	}
	for _, missed := range r.MissedDeadlines {
		fmt.Fprintf(output, "  %d refunds of block %d took at least %d blocks instead of %d; late blocks by cause: %s\n",
			missed.RefundCount, missed.Height, missed.LatencyBlocks, missed.DeadlineBlocks, formatCounts(missed.LateBlocksByCause))
	}
}

func (r *Report) writePromises(output io.Writer) {
	writePromise := func(promise Promise, title, format string, arguments ...any) {
		fmt.Fprintf(output, "%s %-16s %-9s %s\n", promise, title, r.formatVerdict(promise), fmt.Sprintf(format, arguments...))
	}
	limit, refunds, deposits := r.Evidence.P1, r.Evidence.P2, r.Evidence.P3
	custody, agreement, payouts := r.Evidence.P4, r.Evidence.P5, r.Evidence.P6
	writePromise(PromiseLimit, "limit", "%d blocks; bids held up to %.2f%% of the limit; %d orders evicted",
		limit.CheckedBlockCount, 100*limit.HeldToLimitRatioMax, r.EvictedOrderCount)
	writePromise(PromiseRefundDeadline, "refund deadline", "%d refunds, up to %d at once; blocks past the deadline: %s",
		refunds.RefundCount, refunds.RefundsPerEvictionMax, formatCounts(refunds.LateBlocksByCause))
	writePromise(PromiseDeposits, "deposits", "%d deposits: %d credited, %d refunded; %d balances compared",
		deposits.DepositCount, deposits.CreditedCount, deposits.RefundedCount, deposits.BalanceComparisonCount)
	writePromise(PromiseCustody, "custody", "%d transfers in %d transactions",
		custody.TransferCount, custody.CustodyTransactionCount)
	writePromise(PromiseAgreement, "state hashes", "%d heartbeats; %d attestations from %d nodes; %d served blocks",
		agreement.HeartbeatCount, agreement.AttestationCount, agreement.AttestingNodeCount, agreement.ServedBlockCount)
	writePromise(PromisePayouts, "payouts", "%d paid, %d unpaid; up to %d unpaid at once and %d in flight at a rotation",
		r.PayoutCount, r.UnpaidPayoutCount, payouts.UnpaidPayoutCountMax, payouts.TransfersInFlightAtRotationMax)
	control, stake, collateral := r.Evidence.G1, r.Evidence.G2, r.Evidence.G3
	if control.CheckedBlockCount == 0 {
		return
	}
	writePromise(GuaranteeControl, "control", "%d blocks; moving coins took at least %.2f%% of the elected weight",
		control.CheckedBlockCount, 100*control.ThresholdToElectedRatioMin)
	writePromise(GuaranteeStake, "stake", "bids and refunds were up to %.2f%% of the least forfeit; %d parameter changes",
		100*stake.ExposedToStakeRatioMax, stake.ParameterChangeCount)
	writePromise(GuaranteeCollateral, "collateral", "%d blocks with suspended signers; %d seats ended",
		collateral.SuspensionBlockCount, collateral.EndedSeatCount)
}

func (r *Report) formatVerdict(promise Promise) string {
	switch {
	case slices.ContainsFunc(r.Violations, func(violation Violation) bool { return violation.Promise == promise }):
		return "VIOLATED"
	case promise == PromiseRefundDeadline && len(r.MissedDeadlines) > 0:
		return "MISSED"
	case promise == PromiseLimit && r.Evidence.P1.StalePriceBlockCount > 0:
		return "UNCERTAIN"
	default:
		return "ok"
	}
}

func (r *Report) writeLatencies(output io.Writer) {
	if r.PayoutCount == 0 {
		return
	}
	const rowFormat = "%-28v %8v %5v %5v %5v\n"
	fmt.Fprintf(output, "\n"+rowFormat, "Latency in blocks", "count", "p50", "p99", "max")
	writeRow := func(title string, latency Latency) {
		if latency.Count > 0 {
			fmt.Fprintf(output, rowFormat, title, latency.Count, latency.P50, latency.P99, latency.Max)
		}
	}
	writeRow("withdrawals", r.WithdrawalLatencyBlocks)
	writeRow("withdrawals outside forks", r.ForkFreeWithdrawalLatencyBlocks)
	writeRow("limit refunds", r.RefundLatencyBlocks)
	writeRow("limit refunds outside forks", r.ForkFreeRefundLatencyBlocks)
	writeRow("deposit refunds", r.DepositRefundLatencyBlocks)
}

func formatCounts[Name ~string](counts map[Name]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(entries, ", ")
}

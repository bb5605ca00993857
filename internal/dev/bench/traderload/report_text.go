package traderload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// WriteText prints r as tables.
func (r *Report) WriteText(output io.Writer) {
	const intervalSeconds = int64(intervalDuration / time.Second)
	fmt.Fprintf(output, "%6s %10s %12s %9s %7s\n", "Second", "Started/s", "Completed/s", "Failed/s", "p99 ms")
	for index, interval := range r.Timeline {
		fmt.Fprintf(output, "%6d %10d %12d %9.1f %7d\n", int64(index)*intervalSeconds, interval.StartedCount/intervalSeconds,
			interval.CompletedCount/intervalSeconds, float64(interval.FailedCount)/intervalDuration.Seconds(), interval.LatencyMs.FindPercentile(99))
	}
	r.writeDistributions(output)
	fmt.Fprintf(output, "\n%d of %d shards: %d calls, %.0f completed for each second of load, %d errors, %.2f HTTP requests a call\n",
		len(r.ShardIndexes), r.ShardCount, r.CallCount, float64(r.CallCount-r.ErrorCount)/r.Load.Duration.Seconds(),
		r.ErrorCount, r.RequestsPerCall)
	if r.Load.MakerRate > 0 {
		fmt.Fprintf(output, "The makers got the outcomes of %.0f quotes for each second of load; %d quotes were rejected.\n",
			float64(r.QuoteCount)/r.Load.Duration.Seconds(), r.RejectedQuoteCount)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Calls)) {
		writeCounts(output, string(kind)+" rejected", r.Calls[kind].Rejections)
		writeCounts(output, string(kind)+" FAILED", r.Calls[kind].Errors)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.FirstCalls)) {
		writeCounts(output, "first "+string(kind)+" FAILED", r.FirstCalls[kind].Errors)
	}
	for _, region := range slices.Sorted(maps.Keys(r.Regions)) {
		var errorCount int64
		for _, calls := range r.Regions[region] {
			errorCount += sumCounts(calls.Errors)
		}
		if errorCount > 0 {
			fmt.Fprintf(output, "%9d of the failed calls were in region %s\n", errorCount, region)
		}
	}
	if payoutCount := r.PayoutBlocks.CountValues(); payoutCount > 0 {
		fmt.Fprintf(output, "%.1f%% of the payouts took 1 block, and %d signers were suspended.\n",
			100*float64(r.PayoutBlocks.countsByValue[1])/float64(payoutCount), r.Chain.SuspendedCount)
	}
	fmt.Fprintf(output, "The state had up to %d accounts and %d orders, and %d bids were evicted.\n",
		r.Chain.AccountCount, r.Chain.OrderCount, r.Chain.EvictedOrderCount)
	if r.Chain.BacklogSlotCount > 0 {
		fmt.Fprintf(output, "%d blocks left a payout waiting, and used %.1f%% of their transfer slots.\n",
			r.Chain.BacklogSlotCount/ledger.TransfersPerBlockMax, 100*float64(r.Chain.BacklogTransferCount)/float64(r.Chain.BacklogSlotCount))
	}
	if r.PaymentHeights.CountValues() > 0 {
		fmt.Fprintf(output, "The last withdrawal was paid %d blocks after the block of the first request.\n",
			r.PaymentHeights.FindPercentile(100)-r.WithdrawalHeights.FindPercentile(0))
	}
	if r.Load.OpenStreams {
		pages := &r.Traffic.Pages
		fmt.Fprintf(output, "The pages got %d messages and made %d requests; %d streams or reads failed.\n",
			pages.MessageCount, pages.RequestCount, sumCounts(pages.Errors))
		writeCounts(output, "page FAILED", pages.Errors)
	}
	fmt.Fprintf(output, "Checked %d calls against the final chain: %d violations, %d outcomes changed by forks.\n",
		r.CheckedCount, r.ViolationCount, r.ChangedByForkCount)
	for _, violation := range r.Violations {
		fmt.Fprintln(output, "  VIOLATION:", violation)
	}
	fmt.Fprintf(output, "The generator used %.0f CPU seconds, started %d ms late, and its timers were %d ms late (p99).\n",
		r.Generator.CPUSeconds, r.Generator.StartDelayMs, r.Generator.TimerDelayMsP99)
	if r.Generator.IsLimit {
		fmt.Fprintln(output, "THE GENERATOR WAS A LIMIT, so the figures understate the network. Use more shards, or a later start.")
	}
}

func (r *Report) writeDistributions(output io.Writer) {
	fmt.Fprintf(output, "\n%-34s %9s %8s %8s %8s\n", "", "Count", "p50", "p99", "max")
	writeRow := func(name string, values Histogram) {
		if count := values.CountValues(); count > 0 {
			fmt.Fprintf(output, "%-34s %9d %8d %8d %8d\n", name, count,
				values.FindPercentile(50), values.FindPercentile(99), values.FindPercentile(100))
		}
	}
	for _, kind := range []callKind{kindOrder, kindCancel, kindLadder, kindDeposit, kindWithdrawal} {
		writeRow(string(kind)+", ms", r.Calls[kind].LatencyMs)
		writeRow(string(kind)+" as a first call, ms", r.FirstCalls[kind].LatencyMs)
	}
	for _, region := range slices.Sorted(maps.Keys(r.Regions)) {
		for _, kind := range []callKind{kindOrder, kindCancel, kindWithdrawal} {
			writeRow(fmt.Sprintf("%s in region %s, ms", kind, region), r.Regions[region][kind].LatencyMs)
		}
	}
	writeRow("block to block, ms", r.Chain.BlockGapMs)
	for _, stage := range ledgerapi.ListBlockStages() {
		writeRow(fmt.Sprintf("block %s, ms", stage), r.BlockStagesMs[stage])
	}
	writeRow("refusal for overload, ms", r.RefusalMs)
	writeRow("paying block to trader, ms", r.PaymentNoticeMs)
	writeRow("paying block to page, ms", r.Traffic.Pages.PaymentNoticeMs)
	writeRow("connecting to complete page, ms", r.Traffic.Pages.LoadMs)
	writeRow("request to payment, blocks", r.PayoutBlocks)
	writeRow("eviction to refund, blocks", r.RefundBlocks)
	writeRow("eviction to refund, ms", r.Chain.RefundMs)
}

func writeCounts(output io.Writer, label string, counts map[string]int64) {
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%9d %s: %s\n", counts[cause], label, cause)
	}
}

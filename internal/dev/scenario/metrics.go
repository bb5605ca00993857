package scenario

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The metrics of expect lines. docs/scenarios.md defines them.
const (
	metricWithdrawalCount     = "withdrawal_count"
	metricWithdrawalLatency   = "withdrawal_latency_blocks_max"
	metricRefundCount         = "refund_count"
	metricRefundLatency       = "refund_latency_blocks_max"
	metricEvictedOrderCount   = "evicted_order_count"
	metricPayoutCount         = "payout_count"
	metricRotationCount       = "rotation_count"
	metricSignerCount         = "signer_count"
	metricSuspendedCount      = "suspended_count"
	metricUnusedSlots         = "unused_transfer_slots"
	metricStallBlocks         = "stall_blocks_max"
	metricResumeBlocks        = "resume_blocks"
	metricUnfilledBlockCount  = "unfilled_block_count"
	metricDeadSignerTransfers = "dead_signer_transfer_count"
	metricRefusedReplayCount  = "refused_replay_count"
	metricSignedTransferCount = "signed_transfer_count"
	metricCurrentNodeCount    = "current_node_count"
	metricSyncingNodeCount    = "syncing_node_count"
	metricHaltedNodeCount     = "halted_node_count"
	metricBlockBytes          = "block_bytes"
	metricLateWithdrawalCount = "late_withdrawal_count"

	metricWithholdingSigners    = "withholding_signer_count"
	metricInvalidSignatureNodes = "invalid_signature_node_count"
	metricHashMismatchNodes     = "hash_mismatch_node_count"
	metricFetchedSnapshotNodes  = "fetched_snapshot_node_count"
	metricFailedFetchNodes      = "failed_fetch_node_count"
	metricFailedSaveNodes       = "failed_save_node_count"
)

// metric has either probe, which reads the running network, or measure, which reads the final chain.
type metric struct {
	probe   func(*runner, context.Context) (int, error)
	measure func(window) (value int, isDefined bool)
}

var metrics = map[string]metric{
	metricSignedTransferCount: {probe: (*runner).countSignedTransfers},
	metricCurrentNodeCount:    {probe: (*runner).countCurrentNodes},
	metricSyncingNodeCount:    {probe: (*runner).countSyncingNodes},
	metricHaltedNodeCount:     {probe: (*runner).countHaltedNodes},
	metricWithholdingSigners:  {probe: (*runner).countWithholdingSigners},

	metricInvalidSignatureNodes: newPrometheusMetric("kaldera_signatures_invalid_total"),
	metricHashMismatchNodes:     newPrometheusMetric("kaldera_hash_mismatch_weight_ratio"),
	metricFetchedSnapshotNodes:  newPrometheusMetric("kaldera_snapshots_fetched_total"),
	metricFailedFetchNodes:      newPrometheusMetric("kaldera_snapshot_fetch_failures_total"),
	metricFailedSaveNodes:       newPrometheusMetric("kaldera_snapshot_save_failures_total"),

	metricWithdrawalCount:     {measure: func(w window) (int, bool) { return w.countPaid(protocol.Withdrawal), true }},
	metricRefundCount:         {measure: func(w window) (int, bool) { return w.countPaid(protocol.LimitRefund), true }},
	metricWithdrawalLatency:   {measure: func(w window) (int, bool) { return w.findLatencyMax(protocol.Withdrawal) }},
	metricRefundLatency:       {measure: func(w window) (int, bool) { return w.findLatencyMax(protocol.LimitRefund) }},
	metricLateWithdrawalCount: {measure: window.countLateWithdrawals},
	metricSignerCount:         newLastBlockMetric(func(b finalBlock) int { return b.SignerCount }),
	metricSuspendedCount:      newLastBlockMetric(func(b finalBlock) int { return b.SuspendedCount }),
	metricStallBlocks:         {measure: window.findStallMax},
	metricResumeBlocks:        {measure: window.countResumeBlocks},
	metricUnfilledBlockCount:  {measure: window.countUnfilledBlocks},

	metricEvictedOrderCount:   newSumMetric(func(b finalBlock) int { return b.EvictedOrderCount }),
	metricBlockBytes:          newSumMetric(func(b finalBlock) int { return b.EncodedBytes }),
	metricPayoutCount:         newSumMetric(func(b finalBlock) int { return b.PayoutCount }),
	metricDeadSignerTransfers: newSumMetric(func(b finalBlock) int { return b.deadSignerTransferCount }),
	metricRefusedReplayCount:  newSumMetric(func(b finalBlock) int { return b.refusedReplayCount }),
	metricUnusedSlots: newSumMetric(func(b finalBlock) int {
		return min(b.WaitingCount, max(0, ledger.TransfersPerBlockMax-b.TransferCount))
	}),
	metricRotationCount: newSumMetric(func(b finalBlock) int {
		if b.IsRotation {
			return 1
		}
		return 0
	}),
}

func newSumMetric(getTerm func(finalBlock) int) metric {
	return metric{measure: func(w window) (sum int, isDefined bool) {
		for _, block := range w.blocks {
			sum += getTerm(block)
		}
		return sum, len(w.blocks) > 0
	}}
}

// window is a range of final blocks and the payouts that they caused.
type window struct {
	blocks  []finalBlock
	payouts []audit.PayoutRecord
	// promptLatencyBlocks is the latency of a withdrawal that nothing delays.
	promptLatencyBlocks uint64
}

type finalBlock struct {
	audit.BlockRecord
	blockRecord
}

func newWindow(report *Report, records []blockRecord, firstHeight, lastHeight uint64) window {
	w := window{promptLatencyBlocks: 1}
	if report.WaitForFinality {
		w.promptLatencyBlocks += ledger.FinalityDepth
	}
	for _, block := range report.Blocks {
		if block.Height >= firstHeight && block.Height <= lastHeight {
			w.blocks = append(w.blocks, finalBlock{block, records[block.Height]})
		}
	}
	for _, payout := range report.Payouts {
		if payout.CauseHeight >= firstHeight && payout.CauseHeight <= lastHeight {
			w.payouts = append(w.payouts, payout)
		}
	}
	return w
}

func (w window) countPaid(kind protocol.PayoutKind) (count int) {
	for _, payout := range w.payouts {
		if payout.Kind == kind && payout.PaidHeight > 0 {
			count++
		}
	}
	return count
}

// findLatencyMax is undefined if there is no payout of kind, or an unpaid one.
func (w window) findLatencyMax(kind protocol.PayoutKind) (latency int, isDefined bool) {
	for _, payout := range w.payouts {
		if payout.Kind != kind {
			continue
		}
		if payout.PaidHeight == 0 {
			return 0, false
		}
		latency, isDefined = max(latency, int(payout.PaidHeight-payout.CauseHeight)), true
	}
	return latency, isDefined
}

// countLateWithdrawals ignores the withdrawals that a fork affected, and is undefined without any other.
func (w window) countLateWithdrawals() (count int, isDefined bool) {
	for _, payout := range w.payouts {
		if payout.Kind != protocol.Withdrawal || payout.IsForkAffected {
			continue
		}
		isDefined = true
		if payout.PaidHeight == 0 || payout.PaidHeight > payout.CauseHeight+w.promptLatencyBlocks {
			count++
		}
	}
	return count, isDefined
}

func newLastBlockMetric(getValue func(finalBlock) int) metric {
	return metric{measure: func(w window) (int, bool) {
		if len(w.blocks) == 0 {
			return 0, false
		}
		return getValue(w.blocks[len(w.blocks)-1]), true
	}}
}

// findStallMax returns the longest run of blocks that paid nothing while sealed payouts waited.
func (w window) findStallMax() (lengthMax int, isDefined bool) {
	length := 0
	for _, block := range w.blocks {
		length++
		if block.PayoutCount > 0 || block.WaitingCount == 0 {
			length = 0
		}
		lengthMax = max(lengthMax, length)
	}
	return lengthMax, len(w.payouts) > 0
}

// countResumeBlocks returns the blocks from the end of the last outage to the next payout. The
// threshold returned in the interval before the outage's last block, so that block counts as 1.
func (w window) countResumeBlocks() (int, bool) {
	for index, block := range slices.Backward(w.blocks) {
		if block.isOutage {
			offset := slices.IndexFunc(w.blocks[index:], finalBlock.hasPayouts)
			return offset + 1, offset >= 0
		}
	}
	return 0, false
}

// reservedSlotsMax is the most transfer slots that a block may leave for deposits.
const reservedSlotsMax = 100

// computeReserveMax returns the most slots that the block after earlier may leave for deposits. Any of the last
// four blocks can have sealed its batches.
func computeReserveMax(earlier []finalBlock) (slotCount int) {
	const busyBlocks, slotsMin, slotsMax = 4, 5, reservedSlotsMax
	if len(earlier) < busyBlocks {
		return 0
	}
	for _, block := range earlier[len(earlier)-busyBlocks:] {
		switch otherCount := block.TransferCount - block.PayoutCount; {
		case block.PayoutCount < ledger.TransfersPerBlockMax-slotsMax:
			return 0
		case otherCount > 0 && block.TransferCount == ledger.TransfersPerBlockMax:
			slotCount = slotsMax
		case block.rulesVersion == 3:
			slotCount = max(slotCount, min(slotsMax, slotsMin+2*otherCount))
		default:
			slotCount = max(slotCount, min(slotsMax, slotsMin+otherCount))
		}
	}
	if !slices.ContainsFunc(earlier[len(earlier)-busyBlocks:], func(block finalBlock) bool {
		return block.PayoutCount == ledger.TransfersPerBlockMax-slotsMax
	}) {
		return slotsMax // None of the four blocks left the maximum, so this one must.
	}
	return slotCount
}

// countUnfilledBlocks counts the blocks after the first paying one that had free transfer slots, beyond
// those for deposits, although an earlier cause, sealed or not, stayed unpaid.
func (w window) countUnfilledBlocks() (count int, isDefined bool) {
	first := slices.IndexFunc(w.blocks, finalBlock.hasPayouts)
	for offset, block := range w.blocks[first+1:] {
		reserveMax := computeReserveMax(w.blocks[:first+1+offset])
		if reserveMax > 0 && w.wasSealedAheadInFullBlock(block) {
			reserveMax = reservedSlotsMax
		}
		payoutCountMin := ledger.TransfersPerBlockMax - reserveMax
		if block.TransferCount < ledger.TransfersPerBlockMax && block.PayoutCount < payoutCountMin &&
			slices.ContainsFunc(w.payouts, func(payout audit.PayoutRecord) bool {
				isUnpaid := payout.PaidHeight == 0 || payout.PaidHeight > block.Height
				return isUnpaid && payout.CauseHeight+w.promptLatencyBlocks <= block.Height
			}) {
			count++
		}
	}
	return count, first >= 0
}

// wasSealedAheadInFullBlock reports whether the last payout of block was sealed in a full block before its parent, behind others
// that waited. That batch could not know the demand for deposits, and leaves reservedSlotsMax.
func (w window) wasSealedAheadInFullBlock(block finalBlock) bool {
	var sealedHeight uint64
	for _, payout := range w.payouts {
		if payout.PaidHeight == block.Height {
			sealedHeight = max(sealedHeight, payout.SealedHeight)
		}
	}
	return sealedHeight+1 < block.Height && slices.ContainsFunc(w.blocks, func(anchor finalBlock) bool {
		return anchor.Height == sealedHeight && anchor.rulesVersion > 3 && anchor.TransferCount == ledger.TransfersPerBlockMax && anchor.WaitingCount > 0
	})
}

func (b finalBlock) hasPayouts() bool { return b.PayoutCount > 0 }

package audit

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// RefundDeadlineMs is the time within which P2 promises a limit refund.
const RefundDeadlineMs = 120 * ledger.SecondMs

// listedHeightsMax bounds the blocks that a violation names.
const listedHeightsMax = 10

// eviction is the limit refunds of one block.
type eviction struct {
	height      uint64
	refundCount int
	// lastPaidHeight is the block that paid the last refund or, if one is unpaid, the first that still can.
	lastPaidHeight uint64
}

func (a *Auditor) listEvictions(records []*PayoutRecord) []eviction {
	var evictions []eviction
	unpaidUntilHeight := a.getHead().Height + 1
	if a.hasTheft() {
		unpaidUntilHeight = a.chain.State().Theft().Height
	}
	for _, record := range records {
		if record.Kind != protocol.LimitRefund {
			continue
		}
		if len(evictions) == 0 || evictions[len(evictions)-1].height != record.CauseHeight {
			evictions = append(evictions, eviction{height: record.CauseHeight})
		}
		last := &evictions[len(evictions)-1]
		last.refundCount++
		last.lastPaidHeight = max(last.lastPaidHeight, cmp.Or(record.PaidHeight, unpaidUntilHeight))
	}
	return evictions
}

func (a *Auditor) countDeadlineBlocks() int {
	return int(a.genesis.Profile().CountBlocks(RefundDeadlineMs))
}

// checkRefundDeadline checks P2: each block by which an eviction's last refund is late needs a cause.
func (d *delayAnalysis) checkRefundDeadline(log *violationLog, evicted eviction, sum *totals) {
	evidence := &sum.Refunds
	evidence.EvictionCount++
	evidence.RefundCount += evicted.refundCount
	evidence.RefundsPerEvictionMax = max(evidence.RefundsPerEvictionMax, evicted.refundCount)
	lateBlocks := int(evicted.lastPaidHeight-evicted.height) - d.countDeadlineBlocks()
	if lateBlocks <= 0 {
		return
	}
	causes, unexplainedHeights := d.listLostBlocks(evicted)
	missed := MissedDeadline{
		Height: evicted.height, RefundCount: evicted.refundCount, LatencyBlocks: evicted.lastPaidHeight - evicted.height,
		DeadlineBlocks: d.countDeadlineBlocks(), LateBlocksByCause: map[DelayCause]int{},
	}
	missed.ExcusedBlocks = slices.Clip(causes[:min(len(causes), lateBlocks)])
	for _, excused := range missed.ExcusedBlocks {
		missed.LateBlocksByCause[excused.Cause]++
	}
	if len(causes) < lateBlocks {
		missed.LateBlocksByCause[CauseUnexplained] = lateBlocks - len(causes)
		log.addViolation(PromiseRefundDeadline, evicted.height,
			"the last of %d limit refunds was not paid before block %d; "+
				"causes explain %d of the %d blocks past the deadline; blocks %v are among those without an excuse",
			evicted.refundCount, evicted.lastPaidHeight, len(causes), lateBlocks,
			d.describeBlocks(unexplainedHeights[:min(len(unexplainedHeights), listedHeightsMax)]))
	}
	sum.addMissedDeadline(missed)
}

// describeBlocks formats each height with the diagnosis of its block, if there is one.
func (d *delayAnalysis) describeBlocks(heights []uint64) []string {
	descriptions := make([]string, len(heights))
	for index, height := range heights {
		descriptions[index] = strconv.FormatUint(height, 10)
		if cause := d.diagnoseBlock(d.findBlock(height)); cause != CauseUnexplained {
			descriptions[index] += " (" + string(cause) + ")"
		}
	}
	return descriptions
}

// listLostBlocks returns each block by which evicted's deadline moves. Transfers move it only as far as they
// exceed the deadline's own slots. It also returns the blocks that wasted slots for no reason.
func (d *delayAnalysis) listLostBlocks(evicted eviction) (lost []ExcusedBlock, unexplainedHeights []uint64) {
	var conditionBlocks []ExcusedBlock
	earlierSlots, oldestHeight := 0, evicted.height
	for height := evicted.height + 1; height <= min(evicted.lastPaidHeight, d.getHead().Height); height++ {
		block := d.findBlock(height)
		earlierCount := countEarlierPayouts(block, evicted.height)
		if earlierSlots += earlierCount; earlierCount > 0 {
			oldestHeight = min(oldestHeight, slices.Min(block.PaidPriorityHeights))
		}
		if block.PayoutCount == ledger.TransfersPerBlockMax || height == evicted.lastPaidHeight {
			continue
		}
		switch cause := d.explainBlock(block); cause {
		case CauseUnexplained:
			unexplainedHeights = append(unexplainedHeights, height)
		case CauseEarlierTransfers:
			// A batch did not fit. That is an excuse only behind a batch that was sealed without knowledge of it.
			if earlierCount > 0 {
				earlierSlots += ledger.TransfersPerBlockMax - block.PayoutCount
			}
		default:
			conditionBlocks = append(conditionBlocks, ExcusedBlock{height, cause})
		}
	}
	// Earlier refunds are no excuse as far as the slots that their own batches left empty could have paid them.
	for height := max(oldestHeight, d.Blocks[0].Height) + 1; height <= evicted.height; height++ {
		if block := d.findBlock(height); block.WaitingCount == 0 && block.TransferCount < ledger.TransfersPerBlockMax {
			earlierSlots = max(0, earlierSlots-ledger.TransfersPerBlockMax+block.TransferCount)
			unexplainedHeights = append(unexplainedHeights, height)
		}
	}
	const slotsPerBlock = ledger.TransfersPerBlockMax
	earlierHeight := evicted.height
	for slot := d.countDeadlineBlocks() * slotsPerBlock; slot < evicted.refundCount+earlierSlots; slot += slotsPerBlock {
		if slot < evicted.refundCount {
			lost = append(lost, ExcusedBlock{evicted.height + 1 + uint64(slot/slotsPerBlock), CauseVolume})
		} else {
			earlierHeight++
			lost = append(lost, ExcusedBlock{earlierHeight, CauseEarlierTransfers})
		}
	}
	return append(lost, conditionBlocks...), unexplainedHeights
}

// countEarlierPayouts counts the payouts that rightly go before the refunds of the eviction at evictionHeight.
func countEarlierPayouts(block *blockSummary, evictionHeight uint64) (count int) {
	for _, priorityHeight := range block.PaidPriorityHeights {
		if priorityHeight < evictionHeight {
			count++
		}
	}
	return count
}

package audit

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// retainedBlocks is the least number of blocks whose records a compaction keeps, and the interval of compactions.
const retainedBlocks = 4096

// listedDeadlinesMax bounds Report.MissedDeadlines.
const listedDeadlinesMax = 100

// totals is what a report says about blocks and payouts, in a form that needs no record of them.
type totals struct {
	Refunds            RefundEvidence
	MissedDeadlines    []MissedDeadline
	UnusedSlotsByCause map[DelayCause]int
	PaidCounts         map[latencyClass]int
	EvictedOrderCount  int
}

// latencyClass is a bucket of the histogram of paid payouts.
type latencyClass struct {
	Kind           protocol.PayoutKind
	IsForkAffected bool
	LatencyBlocks  uint64
}

func newTotals() totals {
	return totals{
		Refunds:            RefundEvidence{LateBlocksByCause: map[DelayCause]int{}},
		UnusedSlotsByCause: map[DelayCause]int{},
		PaidCounts:         map[latencyClass]int{},
	}
}

func (t totals) clone() totals {
	t.Refunds.LateBlocksByCause = maps.Clone(t.Refunds.LateBlocksByCause)
	t.MissedDeadlines = slices.Clone(t.MissedDeadlines)
	t.UnusedSlotsByCause = maps.Clone(t.UnusedSlotsByCause)
	t.PaidCounts = maps.Clone(t.PaidCounts)
	return t
}

func (t *totals) addMissedDeadline(missed MissedDeadline) {
	t.Refunds.MissedDeadlineCount++
	for cause, blockCount := range missed.LateBlocksByCause {
		t.Refunds.LateBlocksByCause[cause] += blockCount
	}
	t.MissedDeadlines = append(t.MissedDeadlines[max(0, len(t.MissedDeadlines)+1-listedDeadlinesMax):], missed)
}

// addToTotals adds the retained blocks up to lastHeight to sum, with the payouts that they caused.
func (d *delayAnalysis) addToTotals(sum *totals, log *violationLog, lastHeight uint64) {
	for height := d.Blocks[0].Height + 1; height <= lastHeight; height++ {
		block := d.findBlock(height)
		sum.EvictedOrderCount += block.EvictedOrderCount
		if slotCount := d.countUnusedSlots(block); slotCount > 0 {
			sum.UnusedSlotsByCause[d.diagnoseBlock(block)] += slotCount
		}
	}
	records := d.Payouts.listRecordsUpTo(lastHeight)
	for _, record := range records {
		if record.PaidHeight == 0 || record.IsRefused {
			continue
		}
		sum.PaidCounts[latencyClass{record.Kind, d.isForkAffected(record), record.PaidHeight - record.CauseHeight}]++
		if d.hasStalled(record) {
			log.addViolation(getPromise(record.Kind), record.CauseHeight,
				"%s %s of %s to %s was paid only in block %d, after custody had stopped paying although a threshold was live",
				record.Kind, record.ID, d.formatAmount(record.Asset, record.Amount), record.To, record.PaidHeight)
		}
	}
	for _, evicted := range d.listEvictions(records) {
		d.checkRefundDeadline(log, evicted, sum)
	}
}

// compactHistory replaces the records of old blocks and paid payouts with their totals, so that memory
// and a saved state do not grow with the chain's age. It acts at fixed heights, and so an audit that
// is resumed forgets exactly what an uninterrupted one does.
func (a *Auditor) compactHistory(conditions Conditions) {
	headHeight := a.getHead().Height
	if headHeight%retainedBlocks != 0 || len(a.Blocks) <= retainedBlocks {
		return
	}
	lastHeight := headHeight - retainedBlocks
	isUnpaid := func(record *PayoutRecord) bool { return record.PaidHeight == 0 }
	if index := slices.IndexFunc(a.Payouts.Records, isUnpaid); index >= 0 {
		lastHeight = min(lastHeight, a.Payouts.Records[index].CauseHeight-1)
	}
	if len(a.Custody.Outstanding) > 0 {
		lastHeight = min(lastHeight, a.Custody.Outstanding[0].Summary.SealedHeight-1)
	}
	newDelayAnalysis(a, conditions).addToTotals(&a.Compacted, a.Log, lastHeight)
	a.Declared = conditions.selectDeclarations(headHeight)

	a.Payouts.deleteRecordsUpTo(lastHeight)
	a.TradeKeys.deleteExpiredGrants(headHeight)
	a.deleteUnusedFeeAllowances()
	a.Agreement.deleteHeartbeatsBefore(lastHeight)
	for height := range a.pinnedCheckpoints {
		if block := a.findBlock(height); block != nil {
			a.pinnedCheckpoints[height] = new(block.Checkpoint)
		}
	}
	a.Blocks = slices.Delete(a.Blocks, 0, int(lastHeight-a.Blocks[0].Height))
	maps.DeleteFunc(a.Custody.Authorities, func(version uint64, _ *ledger.Authority) bool {
		return version < a.Blocks[0].AuthorityVersion
	})
}

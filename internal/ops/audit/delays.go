package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Conditions is what the final blocks cannot show about a run. The zero value excuses nothing.
type Conditions struct {
	// LacksCustodyPriority means that the ledger does not put custody's transactions first.
	LacksCustodyPriority bool
	// WaitsForFinality means that the nodes sign a batch only when its block is final.
	WaitsForFinality bool
	// Forks and Holds are the ledger's records, oldest first.
	Forks []ledgerapi.Fork
	Holds []ledgerapi.Hold
	// MayOmitForks means that Forks can be incomplete, as it is after a restore of the ledger.
	MayOmitForks bool
	// Outages lists the blocks that were produced while no threshold was live and connected.
	Outages []HeightRange
	// FaultyKeys lists the signing keys whose wrong hashes are evidence of a test, not violations.
	FaultyKeys []ledger.PublicKey
	// ExpectsDrained means that the run has ended, so an unpaid payout is lost and not in flight.
	ExpectsDrained bool
}

// HeightRange is the heights from First to Last, inclusive.
type HeightRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

func (r HeightRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// DelayCause says why payouts took longer.
type DelayCause string

// The causes of a delay.
const (
	// CauseVolume is one eviction that owes more transfers than the deadline's blocks hold.
	CauseVolume DelayCause = "more_than_20000_owed"
	// CauseEarlierTransfers is transfers that were sealed or evicted before.
	CauseEarlierTransfers DelayCause = "earlier_transfers"
	CauseFork             DelayCause = "fork"
	CauseHold             DelayCause = "ledger_hold"
	CauseFinality         DelayCause = "waiting_for_finality"
	CauseNoPriority       DelayCause = "no_custody_priority"
	// CauseOutage is too little weight that runs and has the right state.
	CauseOutage DelayCause = "outage"
	// CauseLag is a threshold that runs, but only with nodes that are behind.
	CauseLag DelayCause = "lag"
	// CausePartition is a threshold whose signatures reached the ledger as posts, but no collector in time.
	CausePartition DelayCause = "partition"
	// CauseMissingSignatures is signers with current heartbeats who post no valid signature while others do.
	// They withhold it, or are down between two heartbeats.
	CauseMissingSignatures DelayCause = "missing_signatures"
	// CauseBlockDelivery is running signers who had not received or applied a large block when the next was due.
	CauseBlockDelivery DelayCause = "block_delivery"
	// CauseProducerHandover is the replicas' reconnection with a new producer key, which delays a block and shortens the next interval.
	CauseProducerHandover DelayCause = "producer_handover"
	CauseUnexplained      DelayCause = "unexplained"
)

// largeBlockBytesMin is the size from which delivering a block whole takes a notable part of the interval.
const largeBlockBytesMin = 256 << 10

// keyRetirementMsMax bounds the time from a final handover until the replicas have reconnected.
const keyRetirementMsMax = 2 * ledger.SecondMs

// delayAnalysis explains the audited blocks by the conditions of the run.
type delayAnalysis struct {
	*Auditor
	conditions Conditions
	// branchTips maps the height of each block of a replacement branch to the tip that revealed it.
	branchTips map[uint64]uint64
	// getStallHeights caches listStallHeights.
	getStallHeights func() []uint64
}

func newDelayAnalysis(auditor *Auditor, conditions Conditions) *delayAnalysis {
	branchTips := map[uint64]uint64{}
	for _, fork := range slices.Concat(auditor.listOmittedForks(conditions), conditions.Forks) {
		for offset := uint64(0); offset <= ledger.FinalityDepth && fork.FirstHeight+offset <= fork.TipHeight; offset++ {
			branchTips[fork.FirstHeight+offset] = fork.TipHeight
		}
	}
	d := &delayAnalysis{Auditor: auditor, conditions: conditions, branchTips: branchTips}
	d.getStallHeights = sync.OnceValue(d.listStallHeights)
	return d
}

// listOmittedForks returns the forks that the headers show and conditions lacks. A header does not show the depth, so each has the largest.
func (a *Auditor) listOmittedForks(conditions Conditions) (omitted []ledgerapi.Fork) {
	for index := 1; conditions.MayOmitForks && index < len(a.Blocks); index++ {
		parent, block := &a.Blocks[index-1], &a.Blocks[index]
		isListed := func(fork ledgerapi.Fork) bool { return fork.FirstHeight == block.Height }
		isResume := (&ledger.Header{Branch: block.Branch}).GetEpoch() != (&ledger.Header{Branch: parent.Branch}).GetEpoch()
		// The audit has not read the start block's header.
		if block.Branch > parent.Branch && !isResume && parent.Height > a.genesis.Start.Height && !slices.ContainsFunc(conditions.Forks, isListed) {
			omitted = append(omitted, ledgerapi.Fork{FirstHeight: block.Height, TipHeight: block.Height + ledger.FinalityDepth})
		}
	}
	return omitted
}

// explainBlock returns why block paid fewer transfers than it could hold, given that more were owed.
func (d *delayAnalysis) explainBlock(block *blockSummary) DelayCause {
	height := block.Height
	isHeld := func(hold ledgerapi.Hold) bool {
		return hold.Address == d.genesis.Custody.Address && hold.Covers(height)
	}
	switch {
	case slices.ContainsFunc(d.conditions.Holds, isHeld):
		return CauseHold
	case d.branchTips[height] != 0:
		return CauseFork
	case d.conditions.WaitsForFinality && height <= block.NextBatch.SealedHeight+ledger.FinalityDepth:
		return CauseFinality
	case d.isInDeclaredOutage(height) || !d.hasThreshold(height, nodeHealthy):
		return d.diagnoseSigners(block)
	case block.TransferCount+block.NextBatch.TransferCount <= ledger.TransfersPerBlockMax:
		return CauseUnexplained
	case block.PayoutCount+block.NextBatch.TransferCount > ledger.TransfersPerBlockMax:
		return CauseEarlierTransfers
	case d.conditions.LacksCustodyPriority:
		return CauseNoPriority
	default:
		return CauseUnexplained
	}
}

// diagnoseBlock is explainBlock, but also names the causes that excuse no missed deadline: signers who were
// healthy enough to pay and did not.
func (d *delayAnalysis) diagnoseBlock(block *blockSummary) DelayCause {
	cause := d.explainBlock(block)
	if cause == CauseUnexplained {
		cause = d.diagnoseSigners(block)
	}
	// Signers can still lag because of a large block shortly before the batch's own.
	largeHeight, sealedHeight := block.LargeAncestorHeight, block.NextBatch.SealedHeight
	if largeHeight > 0 && (cause == CauseUnexplained && largeHeight >= sealedHeight ||
		cause == CauseLag && largeHeight+ledger.FinalityDepth >= sealedHeight) {
		return CauseBlockDelivery
	}
	// The block after the last late one has the short interval.
	if retiredHeight := block.HandoverHeight + ledger.FinalityDepth; cause == CauseUnexplained && block.HandoverHeight > 0 &&
		retiredHeight < block.Height && block.Height <= retiredHeight+d.genesis.Profile().CountBlocks(keyRetirementMsMax)+1 {
		return CauseProducerHandover
	}
	return cause
}

// diagnoseSigners returns what the heartbeats and the posted signatures show about a batch that missed block.
func (d *delayAnalysis) diagnoseSigners(block *blockSummary) DelayCause {
	hasPostedThreshold := block.PostedWeight >= d.Custody.Authorities[block.AuthorityVersion].Threshold
	switch {
	case !d.hasThreshold(block.Height, nodeLagging):
		return CauseOutage
	case !d.hasThreshold(block.Height, nodeHealthy):
		return CauseLag
	case hasPostedThreshold && block.Height == block.NextBatch.SealedHeight+1:
		return CausePartition
	case !d.hasThreshold(block.Height, nodeCurrent):
		return CauseLag
	case d.isInDeclaredOutage(block.Height):
		return CauseOutage
	case block.PostedWeight > 0 && !hasPostedThreshold:
		return CauseMissingSignatures
	default:
		return CauseUnexplained
	}
}

func (d *delayAnalysis) isInDeclaredOutage(height uint64) bool {
	return slices.ContainsFunc(d.conditions.Outages, func(outage HeightRange) bool {
		return outage.First <= height && height <= outage.Last
	})
}

// countUnusedSlots returns the free transfer slots of block if it left a sealed payout waiting. A batch
// that a replacement branch sealed waits only once the branch is visible.
func (d *delayAnalysis) countUnusedSlots(block *blockSummary) int {
	if block.WaitingCount == 0 || block.Height <= d.branchTips[block.NextBatch.SealedHeight] {
		return 0
	}
	return max(0, ledger.TransfersPerBlockMax-block.TransferCount) // An EVM chain can pay more.
}

func (a *Auditor) countStallBlocks() uint64 { return a.genesis.Profile().CountBlocks(stallMsMax) }

// listStallHeights returns, in ascending order, each height that ends the blocks of stallMsMax in which custody neither paid
// nor had a reason not to.
func (d *delayAnalysis) listStallHeights() (heights []uint64) {
	startHeight := d.Blocks[0].Height
	for index := 1; index < len(d.Blocks); index++ {
		block := &d.Blocks[index]
		// Forks go on throughout a stall, so they do not end one.
		if cause := d.explainBlock(block); block.PayoutCount > 0 || (cause != CauseUnexplained && cause != CauseFork) {
			startHeight = block.Height
		} else if block.Height >= startHeight+d.countStallBlocks() {
			heights = append(heights, block.Height)
		}
	}
	return heights
}

// hasStalled reports whether record has waited through stallMsMax of such blocks, whether or not it was paid later.
func (d *delayAnalysis) hasStalled(record *PayoutRecord) bool {
	firstHeight, endHeight := record.CauseHeight+d.countStallBlocks(), cmp.Or(record.PaidHeight, d.getHead().Height+1)
	if firstHeight >= endHeight {
		return false
	}
	heights := d.getStallHeights()
	index, _ := slices.BinarySearch(heights, firstHeight)
	return index < len(heights) && heights[index] < endHeight
}

// isForkAffected reports whether a block after record's cause, up to its payment, came from a fork.
func (d *delayAnalysis) isForkAffected(record *PayoutRecord) bool {
	forks := d.conditions.Forks
	index, _ := slices.BinarySearchFunc(forks, record.CauseHeight+1, func(fork ledgerapi.Fork, height uint64) int {
		return cmp.Compare(fork.TipHeight, height)
	})
	return index < len(forks) && (record.PaidHeight == 0 || forks[index].FirstHeight <= record.PaidHeight)
}

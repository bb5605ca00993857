package payout

import "github.com/kaldera-market/kaldera/ledger"

// A large eviction would take every transfer slot for up to the whole deadline, just when traders withdraw. So its
// batches yield slots to other transfers for as long as it still ends well before the deadline (journal/refund-slack.md).
const (
	// RefundDeadlineMs is the time within which an excess over the limit is to be refunded.
	RefundDeadlineMs = 120 * ledger.SecondMs
	// pacedRefundsPerBlock leaves 100 slots to other transfers.
	pacedRefundsPerBlock = ledger.TransfersPerBlockMax - reservedSlotsMax
	// pacedBlocksMax is the number of blocks for which paced batches are sealed, because a batch can take longer than one to be
	// signed. A block executes only one, so a larger bound would turn one late batch into a permanent backlog ahead of withdrawals.
	pacedBlocksMax = 2
	// The other payouts may take borrowedSlotsMax from the refunds of a block whose reserve is the maximum, if the deadline has room.
	// They would otherwise wait for the next block.
	borrowedSlotsMax = reservedSlotsMax / 2
	// reserveGrowthFactor takes a reserve from reservedSlotsMin to the deposits' half of reservedSlotsMax in two blocks.
	reserveGrowthFactor = 4
)

// canPaceRefunds reports whether the unsealed limit refunds end within two thirds of the oldest one's deadline if each
// block after the outstanding batches pays only pacedRefundsPerBlock.
func (o *Outbox) canPaceRefunds(request *SealRequest) bool {
	if !request.Rules.PacesRefunds {
		return false
	}
	causeHeight := request.Anchor.Height
	if oldest, found := o.queue.limitRefunds.Min(); found {
		causeHeight = oldest.entry.CauseHeight
	}
	blockCount := countBlocks(o.countPassedSlots(), ledger.TransfersPerBlockMax) + countBlocks(o.countLimitRefunds(), pacedRefundsPerBlock)
	return request.Anchor.Height+blockCount <= causeHeight+2*request.Profile.CountBlocks(RefundDeadlineMs)/3
}

func countBlocks(transferCount, transfersPerBlock int) uint64 {
	return uint64((transferCount + transfersPerBlock - 1) / transfersPerBlock)
}

// sealPacedRefunds seals at most one batch, which fills its block. Up to reservedSlotsMax slots go to deposits and to the other
// payouts, and limit refunds take all that those do not need, because an empty slot would delay a later eviction.
func (o *Outbox) sealPacedRefunds(request SealRequest) {
	passedSlots := o.countPassedSlots()
	blockIndex, usedSlots := passedSlots/ledger.TransfersPerBlockMax, passedSlots%ledger.TransfersPerBlockMax
	if usedSlots >= pacedRefundsPerBlock { // The rest is that block's reserve.
		blockIndex, usedSlots = blockIndex+1, 0
	}
	if blockIndex >= pacedBlocksMax {
		return
	}
	reservedSlots := o.countPacedReserve(&request, blockIndex)
	freeSlots, otherSlots := ledger.TransfersPerBlockMax-usedSlots-reservedSlots, reservedSlotsMax-reservedSlots
	if otherSlots == 0 && o.countSpareSlots(&request) >= reservedSlotsMax+borrowedSlotsMax {
		otherSlots = min(borrowedSlotsMax, freeSlots)
	}
	otherCount := min(o.CountQueuedOthers(), otherSlots)
	refundCount := min(o.countLimitRefunds(), freeSlots-otherCount)
	o.appendBatch(request, o.dequeuePayouts(refundCount, min(o.CountQueuedOthers(), freeSlots-refundCount)))
}

// countPacedReserve is countReservedSlots for a paced batch. Deposits that find no slot show no demand, so every fifth block
// leaves some: the maximum if an eviction of all open bids would still end in time, and otherwise the minimum. In that case
// the reserve also grows only by reserveGrowthFactor in a block, so a few deposits leave only a few slots empty.
func (o *Outbox) countPacedReserve(request *SealRequest, blockIndex int) int {
	hasSpareSlots := o.countSpareSlots(request) >= reservedSlotsMax
	if hasSpareSlots && o.projectExcessPayoutRun(request.ExcessPayoutRunLength, blockIndex) >= PayoutRunLengthMax {
		return reservedSlotsMax
	}
	demandSlotsMax := reservedSlotsMax - min(o.CountQueuedOthers(), reservedSlotsMax/2)
	switch totalCount, otherCount := o.countAnchorTransfers(request); {
	case otherCount > 0 && totalCount == ledger.TransfersPerBlockMax && hasSpareSlots:
		return demandSlotsMax
	case otherCount > 0 && totalCount == ledger.TransfersPerBlockMax:
		return min(demandSlotsMax, reserveGrowthFactor*max(otherCount, reservedSlotsMin))
	case otherCount > 0 || (request.Anchor.Height+uint64(blockIndex))%(PayoutRunLengthMax+1) == 0:
		return min(demandSlotsMax, reservedSlotsMin+otherCount)
	default:
		return 0
	}
}

// countSpareSlots returns the slots within the deadline that would remain after an eviction of all open bids. It may be negative.
func (o *Outbox) countSpareSlots(request *SealRequest) int {
	return CountDeadlineSlots(request.Profile) - o.countPassedSlots() - o.countLimitRefunds() - request.HoldingCount
}

// CountDeadlineSlots returns the number of transfers that fit in RefundDeadlineMs.
func CountDeadlineSlots(profile ledger.Profile) int {
	return int(profile.CountBlocks(RefundDeadlineMs)) * ledger.TransfersPerBlockMax
}

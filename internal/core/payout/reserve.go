package payout

import "github.com/kaldera-market/kaldera/ledger"

// Custody has priority on the ledger, so an endless queue of withdrawals would take every transfer slot.
// After a run of busy blocks, batches therefore leave a reserve for deposits (journal/deposit-slots.md).
const (
	// PayoutRunLengthMax is the length of that run. It lets 2,000 withdrawals take four blocks.
	PayoutRunLengthMax = 4
	// BusyBlockPayoutsMin is the number of payouts that make a block busy. A block with a reserve continues the run.
	BusyBlockPayoutsMin = ledger.TransfersPerBlockMax - reservedSlotsMax

	reservedSlotsMin = 5
	reservedSlotsMax = 100
)

// countReservedSlots returns the transfer slots to leave free in the block at the anchor's height + 1 + blockIndex.
// That is the minimum plus the transfers of other accounts in the anchor. If those filled the anchor, their
// demand is unknown, and the result is the maximum. That also holds if custody alone filled it and the batch is for a later
// block than the next, because a demand that shows afterwards can no longer change the batch.
//
// A transaction that does not fit the reserve shows no demand, so the maximum also follows every run of PayoutRunLengthMax dense blocks.
func (o *Outbox) countReservedSlots(request *SealRequest, blockIndex int) int {
	if request.MinPayoutRunLength+blockIndex < PayoutRunLengthMax {
		return 0
	}
	if request.Rules.CountsPayoutBacklog && o.projectExcessPayoutRun(request.ExcessPayoutRunLength, blockIndex) >= PayoutRunLengthMax {
		return reservedSlotsMax
	}
	totalCount, otherCount := o.countAnchorTransfers(request)
	isForLaterBlock := blockIndex > 0 && request.Rules.CountsPayoutBacklog
	if (otherCount > 0 || isForLaterBlock) && totalCount == ledger.TransfersPerBlockMax {
		return reservedSlotsMax
	}
	if !request.Rules.CountsPayoutBacklog {
		otherCount *= 2
	}
	return min(reservedSlotsMax, reservedSlotsMin+otherCount)
}

// countAnchorTransfers returns the number of the anchor's transfers, and of those that other accounts than custody sent.
func (o *Outbox) countAnchorTransfers(request *SealRequest) (totalCount, otherCount int) {
	for index := range request.AnchorTransactions {
		transaction := &request.AnchorTransactions[index]
		count := transaction.CountTransfers()
		totalCount += count
		if transaction.Sender != o.custody {
			otherCount += count
		}
	}
	return totalCount, otherCount
}

// projectExcessPayoutRun returns the value of SealRequest.ExcessPayoutRunLength, now runLength, once the outstanding batches have filled blockCount blocks.
func (o *Outbox) projectExcessPayoutRun(runLength, blockCount int) int {
	batches := o.outstanding
	for range blockCount {
		payoutCount := 0
		for ; len(batches) > 0 && payoutCount+len(batches[0].Payouts) <= ledger.TransfersPerBlockMax; batches = batches[1:] {
			payoutCount += len(batches[0].Payouts)
		}
		if runLength++; payoutCount <= BusyBlockPayoutsMin {
			runLength = 0
		}
	}
	return runLength
}

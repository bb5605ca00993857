package replica

import (
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stallMissedBlocks is the number of missed blocks that make a stall. Posted signatures repair the first.
const stallMissedBlocks = 2

// updateExcusedHeight excuses the new head if it had no room for the oldest batch, and every block of a
// fork, because they appear at once.
func (r *Replica) updateExcusedHeight(head *event.Block, previousHeight uint64) {
	if head.Height <= previousHeight {
		r.excusedHeight = previousHeight + 1
	}
	transferCount := 0
	for _, executed := range head.Executed {
		transferCount += len(executed.Payouts)
	}
	batches := r.listSignableBatches()
	if len(batches) > 0 && transferCount+len(batches[0].Payouts) > ledger.TransfersPerBlockMax {
		r.excusedHeight = max(r.excusedHeight, head.Height)
	}
}

// countMissedBlocks returns how many blocks in a row, up to the head, could have included the oldest batch.
func (r *Replica) countMissedBlocks() uint64 {
	batches := r.listSignableBatches()
	if len(batches) == 0 {
		return 0
	}
	headHeight := r.chain.Head().Height
	return headHeight - min(headHeight, max(r.excusedHeight, r.computeSigningHeight(batches[0])))
}

// GetSettlement reports whether custody pays as of the head block. It returns the zero value when this
// replica cannot tell: while it syncs, and after a halt that other nodes may not share.
func (r *Replica) GetSettlement() api.Settlement {
	state := r.chain.State()
	if r.state == Halted && state.Theft() != nil {
		return api.Settlement{State: api.SettlementFrozen, Detail: "the exchange has halted after a theft from custody"}
	}
	if r.state != Live {
		return api.Settlement{}
	}
	signers := state.Signers()
	active := signers.Active()
	settlement := api.Settlement{
		State:                api.SettlementPaying,
		ThresholdBasisPoints: signers.Parameters()[protocol.ThresholdBasisPoints],
	}
	if batches := state.Payouts().Outstanding(); len(batches) > 0 {
		settlement.OldestBatchAgeBlocks = r.chain.Head().Height - batches[0].Transaction.Anchor.Height
	}
	liveWeight, healthyWeight := signers.SumWeights(active)
	settlement.SignedBasisPoints = protocol.MulDivFloor(healthyWeight, protocol.BasisPointsPerUnit, active.TotalWeight)
	if r.countMissedBlocks() < stallMissedBlocks && liveWeight >= active.Authority.Threshold {
		return settlement
	}
	settlement.State = api.SettlementStalled
	settlement.Detail = fmt.Sprintf("the oldest batch has missed %d blocks; %d%% of the weight sends healthy heartbeats",
		r.countMissedBlocks(), settlement.SignedBasisPoints/100)
	for _, operator := range signers.Operators() {
		if active.HasMember(operator.Owner) && signers.GetHealth(operator) != registry.Healthy {
			settlement.MissingSigners = append(settlement.MissingSigners, operator.Owner)
		}
	}
	return settlement
}

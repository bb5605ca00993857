package audit

import (
	"math/big"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkCover checks that no credited deposit took custody above custody_cap_basis_points of the bonds of one threshold.
// It must follow the booking of the block's transactions, and precede the update of the prices.
func (a *Auditor) checkCover(events *event.Block, isRejected map[event.Cause]bool) {
	basisPoints := a.getRegistry().GetParameter(protocol.CustodyCapBasisPoints)
	if basisPoints == 0 || len(events.Deposits) == 0 {
		return
	}
	set := a.Custody.getActiveSet()
	var weight, bonds uint64
	for _, signer := range set.Members {
		if weight < set.computeThreshold(set.ActiveWeight) {
			weight, bonds = weight+set.computeKeyWeight(signer), bonds+signer.Bond
		}
	}
	valueMax := max(1, protocol.MulDivFloor(bonds, basisPoints, protocol.BasisPointsPerUnit))
	hasPayout := map[event.Cause]bool{} // A refund, or a memo's withdrawal, which can exempt its deposit.
	for index := range events.Queued {
		hasPayout[events.Queued[index].Cause] = true
	}
	balances := a.Custody.Balances
	for index := len(events.Deposits) - 1; index >= 0; index-- {
		deposit := &events.Deposits[index]
		if !hasPayout[deposit.Cause] && !isRejected[deposit.Cause] {
			if value := a.computeValue(&balances, &a.Prices); value.Cmp(new(big.Rat).SetUint64(valueMax)) > 0 {
				a.addViolation(GuaranteeStake, "the deposit of %s raised custody to %s base units of the bond asset, but the cap is at most %d",
					deposit.From, value.FloatString(0), valueMax)
			}
			return // The earlier deposits left less in custody.
		}
		balances[deposit.Asset] -= deposit.Amount
	}
}

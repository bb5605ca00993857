package audit

import (
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkFeeShares checks that no operator has gained more than its weight's share of the undistributed fees in this block.
// It must follow the booking of the block's fees, and precede that of the operators' claims.
func (a *Auditor) checkFeeShares(parent *registry.Registry) {
	pool := a.Balances.OperatorFunds
	for _, operator := range parent.Operators() {
		pool[a.genesis.BondAsset] -= operator.Bond
		for asset, amount := range operator.Fees {
			pool[asset] -= amount
		}
	}
	// Each rotation distributes the pool too, and leaves less than one base unit for each signer to the next distribution.
	remainderMax := (a.getRegistry().Active().Version - parent.Active().Version) * protocol.SignersMax
	for _, operator := range a.getRegistry().Operators() {
		var previous amounts
		if earlier, found := parent.FindOperator(operator.Owner); found {
			previous = earlier.Fees
		}
		for asset, amount := range operator.Fees {
			if amount <= previous[asset] {
				continue
			}
			var share uint64
			for _, set := range parent.Sets() {
				share = max(share, protocol.MulDivFloor(pool[asset]+remainderMax, set.GetWeight(operator.Owner), set.TotalWeight))
			}
			if amount-previous[asset] > share {
				a.addViolation(PromiseDeposits, "operator %s received fees of %s, expected a share of at most %s", operator.Owner,
					a.formatAmount(protocol.AssetID(asset), amount-previous[asset]), a.formatAmount(protocol.AssetID(asset), share))
			}
		}
	}
}

package audit

import (
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// distribution is a division of the pooled fees that a block may have made.
type distribution struct {
	weights     map[ledger.Address]uint64
	totalWeight uint64
}

func newDistribution(signers *registry.Registry, set *registry.Set) distribution {
	result := distribution{weights: map[ledger.Address]uint64{}}
	for _, operator := range signers.Operators() {
		if !signers.Rules().PaysOnlyHealthySigners || signers.GetSeatHealth(operator, set) == registry.Healthy {
			result.weights[operator.Owner] = set.GetWeight(operator.Owner)
			result.totalWeight += set.GetWeight(operator.Owner)
		}
	}
	return result
}

// listDistributions returns one for each rotation, which precedes the operations of the block, and one for its end.
func (a *Auditor) listDistributions(parent *registry.Registry, header *ledger.Header) []distribution {
	current := a.getRegistry()
	distributions := []distribution{newDistribution(current, current.Active())}
	if rotationCount := current.Active().Version - parent.Active().Version; rotationCount > 0 {
		opening, _ := parent.BeginBlock(ledger.Hash{}, header.Version()) // The replay has made the same call.
		for _, set := range parent.Sets()[:rotationCount] {
			distributions = append(distributions, newDistribution(opening, set))
		}
	}
	return distributions
}

// checkFeeShares checks that no operator has gained more than its earning weight's share of the undistributed fees in this block.
// It must follow the booking of the block's fees, and precede that of the operators' claims.
func (a *Auditor) checkFeeShares(parent *registry.Registry, header *ledger.Header) {
	pool := a.Balances.listOperatorFunds()
	for _, operator := range parent.Operators() {
		pool[a.genesis.BondAsset] -= operator.Bond
		for asset, amount := range operator.Fees {
			pool[asset] -= amount
		}
	}
	// Each rotation distributes the pool too, and leaves less than one base unit for each signer to the next distribution.
	remainderMax := (a.getRegistry().Active().Version - parent.Active().Version) * protocol.SignersMax
	var distributions []distribution
	for _, operator := range a.getRegistry().Operators() {
		var previous registry.Amounts
		if earlier, found := parent.FindOperator(operator.Owner); found {
			previous = earlier.Fees
		}
		for index, amount := range operator.Fees {
			asset := protocol.AssetID(index)
			if amount <= previous.Get(asset) {
				continue
			}
			if distributions == nil {
				distributions = a.listDistributions(parent, header)
			}
			var share uint64
			for _, made := range distributions {
				share = max(share, protocol.MulDivFloor(pool[asset]+remainderMax, made.weights[operator.Owner], max(1, made.totalWeight)))
			}
			if gain := amount - previous.Get(asset); gain > share {
				a.addViolation(PromiseDeposits, "operator %s received fees of %s, expected a share of at most %s", operator.Owner,
					a.formatAmount(asset, gain), a.formatAmount(asset, share))
			}
		}
	}
}

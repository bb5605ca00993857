package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// feeIntervalMs spaces the distributions, since each one rehashes every signer.
const feeIntervalMs = ledger.MinuteMs

func (r *Registry) accrueFees(fees [protocol.AssetsMax]uint64) {
	for asset, amount := range fees {
		r.feePool[asset] += amount
	}
	if r.height%r.profile.CountBlocks(feeIntervalMs) == 0 {
		r.distributeFees()
	}
}

// distributeFees divides the pool among the active signers by weight. The remainder stays in the pool.
func (r *Registry) distributeFees() {
	pool := r.feePool
	for _, operator := range r.operators {
		weight, fees := r.active.GetWeight(operator.Owner), operator.Fees
		for asset, amount := range pool {
			share := protocol.MulDivFloor(amount, weight, r.active.TotalWeight)
			fees[asset] += share
			r.feePool[asset] -= share
		}
		if fees != operator.Fees {
			r.modifyOperator(operator).Fees = fees
		}
	}
}

func (r *Registry) applyClaimFees(operator *Operator, balances Balances) protocol.Reason {
	if operator.Fees == [protocol.AssetsMax]uint64{} {
		return protocol.ReasonNoFees
	}
	creditFees(operator, balances)
	clear(r.modifyOperator(operator).Fees[:])
	return protocol.ReasonNone
}

func creditFees(operator *Operator, balances Balances) {
	for asset, amount := range operator.Fees {
		if amount > 0 {
			balances.Credit(operator.Owner, protocol.AssetID(asset), amount)
		}
	}
}

// UnclaimedFees returns all fees that have not reached an owner's balance, indexed by AssetID.
func (r *Registry) UnclaimedFees() (fees [protocol.AssetsMax]uint64) {
	for asset := range fees {
		fees[asset] = r.SumUnclaimedFees(protocol.AssetID(asset))
	}
	return fees
}

// SumUnclaimedFees returns the element of UnclaimedFees for asset.
func (r *Registry) SumUnclaimedFees(asset protocol.AssetID) uint64 {
	sum := r.feePool[asset]
	for index := range r.operators {
		sum += r.operators[index].Fees[asset]
	}
	return sum
}

package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// feeIntervalMs spaces the distributions, since each one rehashes every signer.
const feeIntervalMs = ledger.MinuteMs

func (r *Registry) accrueFees(fees []uint64) {
	r.feePool = r.feePool.add(fees)
	if r.height%r.profile.CountBlocks(feeIntervalMs) == 0 {
		r.distributeFees()
	}
}

// GetEarningWeight returns the weight with which one of r's operators would share in a distribution of fees at r's height.
func (r *Registry) GetEarningWeight(operator *Operator) uint64 {
	if r.Rules().PaysOnlyHealthySigners && r.GetSeatHealth(operator, r.active) != Healthy {
		return 0
	}
	return r.active.GetWeight(operator.Owner)
}

// distributeFees divides the pool by GetEarningWeight. The remainder stays in the pool, as does all of it if nobody earns.
func (r *Registry) distributeFees() {
	var totalWeight uint64
	for _, operator := range r.operators {
		totalWeight += r.GetEarningWeight(operator)
	}
	if totalWeight == 0 {
		return
	}
	remainders, shares := append([]uint64{}, r.feePool...), make([]uint64, len(r.feePool))
	for _, operator := range r.operators {
		weight, divisor := r.GetEarningWeight(operator), totalWeight
		isEarning := weight > 0
		if !isEarning && r.Rules().PaysOnlyHealthySigners {
			weight = r.Elected().GetWeight(operator.Owner)
			divisor += weight
		}
		for asset, amount := range r.feePool {
			shares[asset] = protocol.MulDivFloor(amount, weight, divisor)
		}
		if len(trimZeros(shares)) == 0 {
			continue
		}
		if operator = r.modifyOperator(operator); !isEarning {
			operator.MissedFees = operator.MissedFees.add(shares)
			continue
		}
		if operator.Fees = operator.Fees.add(shares); r.Rules().PaysOnlyHealthySigners {
			operator.EarnedFees = operator.EarnedFees.add(shares)
		}
		for asset, share := range shares {
			remainders[asset] -= share
		}
	}
	r.feePool = newAmounts(remainders)
}

func (r *Registry) applyClaimFees(operator *Operator, balances Balances) protocol.Reason {
	if len(operator.Fees) == 0 {
		return protocol.ReasonNoFees
	}
	creditFees(operator, balances)
	r.modifyOperator(operator).Fees = nil
	return protocol.ReasonNone
}

func creditFees(operator *Operator, balances Balances) {
	for asset, amount := range operator.Fees {
		if amount > 0 {
			balances.CreditFees(operator.Owner, protocol.AssetID(asset), amount)
		}
	}
}

// PooledFees returns the fees that are not yet distributed.
func (r *Registry) PooledFees() Amounts { return r.feePool }

// DebitPooledFees removes amount, which PooledFees must cover, from the pool.
func (r *Registry) DebitPooledFees(asset protocol.AssetID, amount uint64) {
	if amount > 0 {
		remainders := append([]uint64{}, r.feePool...)
		remainders[asset] -= amount
		r.feePool = newAmounts(remainders)
	}
}

// UnclaimedFees returns all fees that have not reached an owner's balance, indexed by AssetID.
func (r *Registry) UnclaimedFees() (fees [protocol.AssetsMax]uint64) {
	copy(fees[:], r.feePool)
	for _, operator := range r.operators {
		for asset, amount := range operator.Fees {
			fees[asset] += amount
		}
	}
	return fees
}

// SumUnclaimedFees returns the element of UnclaimedFees for asset.
func (r *Registry) SumUnclaimedFees(asset protocol.AssetID) uint64 {
	sum := r.feePool.Get(asset)
	for _, operator := range r.operators {
		sum += operator.Fees.Get(asset)
	}
	return sum
}

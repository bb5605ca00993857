package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// signerSet is the operators behind one custody authority, with their bonds at its election.
type signerSet struct {
	Owners []ledger.Address
	Bonds  []uint64
}

// computeCollateral returns the sum of the smallest half of the bonds.
func (s *signerSet) computeCollateral() (collateral uint64) {
	for _, bond := range slices.Sorted(slices.Values(s.Bonds))[:len(s.Bonds)/2] {
		collateral += bond
	}
	return collateral
}

func (a *Auditor) buildSignerSet(authority *ledger.Authority) *signerSet {
	set := new(signerSet)
	bondsByKey := make(map[ledger.PublicKey]uint64)
	for _, member := range a.chain.State().Signers().Sealing().Elected().Members {
		set.Owners = append(set.Owners, member.Owner)
		set.Bonds = append(set.Bonds, member.Bond)
		bondsByKey[member.SigningKey] = member.Bond
	}
	weightMax := a.chain.State().Signers().Sealing().WeightMax
	if a.chain.State().Signers().Parameters()[protocol.RulesVersion] == 1 {
		weightMax = 2 * slices.Sorted(slices.Values(set.Bonds))[(len(set.Bonds)-1)/2]
	}
	a.checkAuthority(authority, bondsByKey, weightMax)
	return set
}

// checkAuthority checks the weights and the threshold of a sealed rotation, since every later check
// of P4 takes them from it.
func (a *Auditor) checkAuthority(authority *ledger.Authority, bondsByKey map[ledger.PublicKey]uint64, weightMax uint64) {
	for _, key := range authority.Keys {
		if expected := min(bondsByKey[key.Key], weightMax); key.Weight != expected {
			a.addViolation(PromiseCustody, "a rotation gives key %s weight %d, expected %d", key.Key, key.Weight, expected)
		}
	}
	basisPoints := a.chain.State().Signers().Parameters()[protocol.ThresholdBasisPoints]
	expected := protocol.MulDivFloor(authority.ComputeTotalWeight(), basisPoints, protocol.BasisPointsPerUnit) + 1
	if authority.Threshold != expected {
		a.addViolation(PromiseCustody, "a rotation has threshold %d, expected %d", authority.Threshold, expected)
	}
}

// checkBondsLocked checks that the bonds from which the limit derives are still at stake.
func (a *Auditor) checkBondsLocked() {
	for _, set := range []*signerSet{a.Custody.ActiveSet, a.Custody.PendingSet} {
		if set == nil {
			continue
		}
		for index, owner := range set.Owners {
			if operator, found := a.chain.State().Signers().FindOperator(owner); !found || operator.Bond < set.Bonds[index] {
				a.addViolation(PromiseLimit, "signer %s no longer has the bond of %s with which it was elected",
					owner, a.formatAmount(a.genesis.BondAsset, set.Bonds[index]))
			}
		}
	}
}

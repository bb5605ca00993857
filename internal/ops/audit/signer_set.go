package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// signerSet is the operators behind one custody authority, with their bonds at its election.
type signerSet struct {
	owners []ledger.Address
	bonds  []uint64
}

// computeCollateral returns the sum of the smallest half of the bonds.
func (s *signerSet) computeCollateral() (collateral uint64) {
	for _, bond := range slices.Sorted(slices.Values(s.bonds))[:len(s.bonds)/2] {
		collateral += bond
	}
	return collateral
}

func (a *Auditor) buildSignerSet(authority *ledger.Authority) *signerSet {
	set := new(signerSet)
	for _, key := range authority.Keys {
		operator, found := a.chain.State().Signers().FindOperatorByKey(key.Key)
		if !found {
			a.addViolation(PromiseCustody, "a rotation was sealed to key %s, which has no bond", key.Key)
			continue
		}
		set.owners, set.bonds = append(set.owners, operator.Owner), append(set.bonds, operator.Bond)
	}
	if len(set.bonds) == len(authority.Keys) {
		a.checkAuthority(authority, set.bonds)
	}
	return set
}

// checkAuthority checks the weights and the threshold of a sealed rotation, since every later check
// of P4 takes them from it. bonds has one entry for each key.
func (a *Auditor) checkAuthority(authority *ledger.Authority, bonds []uint64) {
	weightMax := 2 * slices.Sorted(slices.Values(bonds))[(len(bonds)-1)/2]
	for index, key := range authority.Keys {
		if expected := min(bonds[index], weightMax); key.Weight != expected {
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
	for _, set := range []*signerSet{a.custody.activeSet, a.custody.pendingSet} {
		if set == nil {
			continue
		}
		for index, owner := range set.owners {
			if operator, found := a.chain.State().Signers().FindOperator(owner); !found || operator.Bond < set.bonds[index] {
				a.addViolation(PromiseLimit, "signer %s no longer has the bond of %s with which it was elected",
					owner, a.formatAmount(a.genesis.BondAsset, set.bonds[index]))
			}
		}
	}
}

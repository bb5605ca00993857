package audit

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// member is an elected operator, with the bond that counted at its election.
type member struct {
	Owner, SigningAddress ledger.Address
	SigningKey            ledger.PublicKey
	Bond, Weight          uint64
	IsSuspended           bool
}

// signerSet is the elected operators behind one custody authority.
type signerSet struct {
	// Members is in ascending order of Bond.
	Members              []member
	WeightMax            uint64
	ThresholdBasisPoints uint64
	// ActiveWeight is the part of ElectedWeight that is not suspended.
	ElectedWeight, ActiveWeight uint64
	// HasSuspendedKeys says whether the authority includes the keys of suspended members.
	HasSuspendedKeys bool
}

func newGenesisSet(genesis *protocol.Genesis) *signerSet {
	set := &signerSet{ThresholdBasisPoints: genesis.Parameters[protocol.ThresholdBasisPoints]}
	for _, operator := range genesis.Operators {
		set.addMember(member{Owner: operator.Owner, SigningKey: operator.SigningKey, Bond: operator.Bond})
	}
	set.assignWeights(cmp.Or(genesis.Parameters[protocol.WeightMax], set.computeInitialWeightMax()))
	return set
}

func (s *signerSet) addMember(added member) {
	added.SigningAddress = added.SigningKey.Address()
	index, _ := slices.BinarySearchFunc(s.Members, added, func(a, b member) int { return cmp.Compare(a.Bond, b.Bond) })
	s.Members = slices.Insert(s.Members, index, added)
}

func (s *signerSet) assignWeights(weightMax uint64) {
	s.WeightMax = weightMax
	for index := range s.Members {
		signer := &s.Members[index]
		signer.Weight = min(signer.Bond, weightMax)
		s.ElectedWeight += signer.Weight
		if !signer.IsSuspended {
			s.ActiveWeight += signer.Weight
		}
	}
}

// findMember returns the zero member if owner is not elected.
func (s *signerSet) findMember(owner ledger.Address) member {
	for index := range s.Members {
		if s.Members[index].Owner == owner {
			return s.Members[index]
		}
	}
	return member{}
}

func (s *signerSet) countSuspended() (count int) {
	for index := range s.Members {
		if s.Members[index].IsSuspended {
			count++
		}
	}
	return count
}

func (s *signerSet) computeInitialWeightMax() uint64 { return 2 * s.Members[(len(s.Members)-1)/2].Bond }

func (s *signerSet) computeThreshold(totalWeight uint64) uint64 {
	return protocol.MulDivFloor(totalWeight, s.ThresholdBasisPoints, protocol.BasisPointsPerUnit) + 1
}

// computeKeyWeight returns the weight of signer's key in the authority, or 0.
func (s *signerSet) computeKeyWeight(signer member) uint64 {
	switch {
	case !signer.IsSuspended:
		return signer.Weight
	case s.HasSuspendedKeys:
		return protocol.MulDivCeil(signer.Weight, protocol.BasisPointsPerUnit-s.ThresholdBasisPoints, protocol.BasisPointsPerUnit)
	default:
		return 0
	}
}

// computeCollateral returns the sum of the smallest half of the bonds.
func (s *signerSet) computeCollateral() (collateral uint64) {
	for _, signer := range s.Members[:len(s.Members)/2] {
		collateral += signer.Bond
	}
	return collateral
}

// computeStakeMin returns a lower bound on the bonds of any signers who reach the threshold. It takes
// first the keys that have the most weight for each unit of bond.
func (s *signerSet) computeStakeMin() (stake uint64) {
	missingWeight := s.computeThreshold(s.ActiveWeight)
	signers := s.Members
	if s.HasSuspendedKeys {
		signers = slices.SortedFunc(slices.Values(signers), func(a, b member) int {
			return protocol.CompareRatios(a.Bond, s.computeKeyWeight(a), b.Bond, s.computeKeyWeight(b))
		})
	}
	for _, signer := range signers {
		if weight := s.computeKeyWeight(signer); weight > 0 {
			usedWeight := min(weight, missingWeight)
			stake += protocol.MulDivFloor(signer.Bond, usedWeight, weight)
			missingWeight -= usedWeight
		}
	}
	return stake
}

// buildSignerSet returns the set of the rotation to authority that the block has sealed. It takes from
// the replay only who is elected with which bond, who is suspended, and whether the rotation is an election.
func (a *Auditor) buildSignerSet(authority *ledger.Authority) *signerSet {
	sealed, previous := a.getRegistry().Sealing(), a.Custody.getNewestSet()
	set := &signerSet{ThresholdBasisPoints: previous.ThresholdBasisPoints}
	for _, elected := range sealed.Elected().Members {
		_, hasKey := authority.FindKey(elected.SigningKey)
		isActive := hasKey && sealed.HasMember(elected.Owner)
		set.HasSuspendedKeys = set.HasSuspendedKeys || (!isActive && a.getRules().retainsSuspendedKeys)
		set.addMember(member{Owner: elected.Owner, SigningKey: elected.SigningKey, Bond: elected.Bond, IsSuspended: !isActive})
	}
	weightMax := previous.WeightMax
	if sealed.ElectedHeight == a.getHead().Height {
		parameters := a.getRegistry().Parameters()
		set.ThresholdBasisPoints = parameters[protocol.ThresholdBasisPoints]
		weightMax = a.getRules().computeWeightMax(previous, set, parameters)
	}
	set.assignWeights(weightMax)
	return set
}

// checkAuthority checks the weights, the owners and the threshold of a sealed rotation, since every later check
// of P4 takes them from it.
func (a *Auditor) checkAuthority(authority *ledger.Authority, set *signerSet) {
	for _, key := range authority.Keys {
		index := slices.IndexFunc(set.Members, func(signer member) bool { return signer.SigningKey == key.Key })
		if index < 0 {
			a.addViolation(PromiseCustody, "a rotation was sealed to key %s, which has no bond", key.Key)
		} else if expected := set.computeKeyWeight(set.Members[index]); key.Weight != expected {
			a.addViolation(PromiseCustody, "a rotation gives key %s weight %d, expected %d", key.Key, key.Weight, expected)
		} else if expected := a.getSeatOwner(set.Members[index]); key.Owner != expected {
			a.addViolation(PromiseCustody, "a rotation gives key %s the owner %s, expected %s", key.Key, key.Owner, expected)
		}
	}
	for _, signer := range set.Members {
		if _, hasKey := authority.FindKey(signer.SigningKey); !hasKey && set.HasSuspendedKeys {
			a.addViolation(PromiseCustody, "a rotation omits key %s of an elected signer", signer.SigningKey)
		}
	}
	if expected := a.Closing.Height != 0 && a.genesis.EVM == nil; authority.RefusesTransfers != expected {
		a.addViolation(PromiseCustody, "a rotation has refuses_transfers=%t, expected %t", authority.RefusesTransfers, expected)
	}
	if expected := set.computeThreshold(set.ActiveWeight); authority.Threshold != expected {
		a.addViolation(PromiseCustody, "a rotation has threshold %d, expected %d", authority.Threshold, expected)
	}
}

// getSeatOwner returns the account that may name a substitute for signer's key, or zero.
func (a *Auditor) getSeatOwner(signer member) ledger.Address {
	if a.getRules().namesOwners {
		return signer.Owner
	}
	return ledger.Address{}
}

// checkBondsLocked checks that the bonds from which the limit derives are still at stake.
func (a *Auditor) checkBondsLocked() {
	if a.mayReleaseBonds() {
		return
	}
	for _, set := range a.Custody.Sets {
		for _, signer := range set.Members {
			if operator, found := a.getRegistry().FindOperator(signer.Owner); !found || operator.Bond < signer.Bond {
				a.addViolation(PromiseLimit, "signer %s no longer has the bond of %s with which it was elected",
					signer.Owner, a.formatAmount(a.genesis.BondAsset, signer.Bond))
			}
		}
	}
}

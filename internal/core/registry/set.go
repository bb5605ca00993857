package registry

import (
	"crypto/sha256"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// weightCapFactor caps a member's weight at this multiple of the median bond.
const weightCapFactor = 2

// Member is an operator as recorded at its election.
type Member struct {
	Owner      ledger.Address
	SigningKey ledger.PublicKey
	Bond       uint64
}

// Set is one custody authority and the bonds behind it. It is immutable once elected.
type Set struct {
	// Version is the custody account's authority version while this set is in force.
	Version       uint64
	ElectedHeight uint64
	// Members[i] holds Authority.Keys[i].
	Members     []Member
	Authority   ledger.Authority
	TotalWeight uint64
	// Collateral is the sum of the floor(n/2) smallest bonds. Those bonds are at most the median and
	// so uncapped, which makes them at most half of TotalWeight: any majority has more at stake.
	Collateral uint64

	thresholdBasisPoints uint64
	indexByOwner         map[ledger.Address]int
	// digest is the hash of the encoding, for the state hash.
	digest ledger.Hash
}

// NewSet derives weights, threshold and collateral from members, in whatever order they are given.
// There must be at least one member, and owners and keys must be distinct.
func NewSet(members []Member, thresholdBasisPoints uint64) *Set {
	set := &Set{
		Members:              slices.Clone(members),
		thresholdBasisPoints: thresholdBasisPoints,
		indexByOwner:         make(map[ledger.Address]int, len(members)),
	}
	slices.SortFunc(set.Members, func(a, b Member) int { return a.SigningKey.Compare(b.SigningKey) })
	bonds := make([]uint64, len(members))
	for index, member := range members {
		bonds[index] = member.Bond
	}
	weightMax := weightCapFactor * sortAndFindMedian(bonds)
	for _, bond := range bonds[:len(bonds)/2] {
		set.Collateral += bond
	}
	for index, member := range set.Members {
		weight := min(member.Bond, weightMax)
		set.Authority.Keys = append(set.Authority.Keys, ledger.WeightedKey{Key: member.SigningKey, Weight: weight})
		set.TotalWeight += weight
		set.indexByOwner[member.Owner] = index
	}
	set.Authority.Threshold = set.computeWeightAbove(thresholdBasisPoints)
	return set
}

// NewGenesisSet returns the set that must control custody at the start block of genesis.
func NewGenesisSet(genesis *protocol.Genesis) *Set {
	members := make([]Member, len(genesis.Operators))
	for index, operator := range genesis.Operators {
		members[index] = Member{Owner: operator.Owner, SigningKey: operator.SigningKey, Bond: operator.Bond}
	}
	set := NewSet(members, genesis.Parameters[protocol.ThresholdBasisPoints])
	return set.markElected(genesis.Custody.AuthorityVersion, genesis.Start.Height)
}

// markElected completes s and returns it.
func (s *Set) markElected(version, height uint64) *Set {
	s.Version, s.ElectedHeight = version, height
	s.digest = sha256.Sum256(s.appendTo(nil))
	return s
}

// GetWeight returns the weight of the member that owner owns, or 0 if there is none.
func (s *Set) GetWeight(owner ledger.Address) uint64 {
	if index, found := s.indexByOwner[owner]; found {
		return s.Authority.Keys[index].Weight
	}
	return 0
}

// HasMember reports whether owner owns a member.
func (s *Set) HasMember(owner ledger.Address) bool { return s.GetWeight(owner) > 0 }

// computeWeightAbove returns the smallest weight that exceeds basisPoints of the total.
func (s *Set) computeWeightAbove(basisPoints uint64) uint64 {
	return protocol.MulDivFloor(s.TotalWeight, basisPoints, protocol.BasisPointsPerUnit) + 1
}

// compareMembers reports whether operators are exactly the members with their elected keys, and
// whether their bonds are unchanged too.
func (s *Set) compareMembers(operators []*Operator) (sameKeys, sameBonds bool) {
	if len(operators) != len(s.Members) {
		return false, false
	}
	sameBonds = true
	for _, operator := range operators {
		index, found := s.indexByOwner[operator.Owner]
		if !found || s.Members[index].SigningKey != operator.SigningKey {
			return false, false
		}
		sameBonds = sameBonds && s.Members[index].Bond == operator.Bond
	}
	return true, sameBonds
}

// sortAndFindMedian sorts values in place and returns their lower median.
func sortAndFindMedian(values []uint64) uint64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

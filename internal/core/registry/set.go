package registry

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// weightCapFactor is the initial weight cap as a multiple of the median bond.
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
	// Members lists the signers that are not suspended, and TotalWeight is their weight.
	Members     []Member
	TotalWeight uint64
	// Authority is custody's authority on the ledger. ListKeyHolders()[i] holds Authority.Keys[i].
	Authority ledger.Authority
	// Collateral is the sum of the floor(n/2) smallest bonds. Suspended members count. Those bonds
	// have at most half of the elected weight, and the most weight for each unit of bond: any majority of
	// the elected weight has more at stake.
	Collateral uint64
	// WeightMax caps the weight of each member.
	WeightMax uint64
	// Suspended lists the owners who are elected but are not Members.
	Suspended []ledger.Address

	// elected is this set with its suspended members, or nil if it has none.
	elected *Set
	// hasSuspendedKeys is set if Authority includes keys of Suspended, which no set sealed before rules version 4 does.
	hasSuspendedKeys     bool
	thresholdBasisPoints uint64
	// indexByOwner indexes Members, and indexBySigningAddress the Members of Elected.
	indexByOwner          map[ledger.Address]int
	indexBySigningAddress map[ledger.Address]int
	// digest is the hash of the encoding, for the state hash.
	digest ledger.Hash
}

// NewSet derives weights, threshold and collateral from members, in whatever order they are given.
// There must be at least one member, and owners and keys must be distinct.
func NewSet(members []Member, thresholdBasisPoints uint64) *Set {
	return newCappedSet(members, thresholdBasisPoints, 0)
}

// newCappedSet is NewSet with the given weight cap. A weightMax of 0 derives it from the median bond.
func newCappedSet(members []Member, thresholdBasisPoints, weightMax uint64) *Set {
	set := &Set{Members: slices.Clone(members), thresholdBasisPoints: thresholdBasisPoints}
	slices.SortFunc(set.Members, func(a, b Member) int { return a.SigningKey.Compare(b.SigningKey) })
	bonds := make([]uint64, len(members))
	for index, member := range members {
		bonds[index] = member.Bond
	}
	median := sortAndFindMedian(bonds)
	set.WeightMax = cmp.Or(weightMax, weightCapFactor*median)
	for _, bond := range bonds[:len(bonds)/2] {
		set.Collateral += bond
	}
	set.deriveAuthority()
	return set
}

func (s *Set) deriveAuthority() {
	s.indexByOwner = make(map[ledger.Address]int, len(s.Members))
	for index, member := range s.Members {
		weight := min(member.Bond, s.WeightMax)
		s.Authority.Keys = append(s.Authority.Keys, ledger.WeightedKey{Key: member.SigningKey, Weight: weight})
		s.TotalWeight += weight
		s.indexByOwner[member.Owner] = index
	}
	s.Authority.Threshold = s.computeWeightAbove(s.thresholdBasisPoints)
}

// suspendMembers returns a new set in which exactly owners are suspended. Weights and collateral stay.
//
// The threshold derives from the other members' weight. With retainsKeys, each suspended key stays in the authority with
// the share of its weight that the threshold does not require. Then every threshold of the elected set is also a threshold
// of the result, so no suspension can freeze custody (journal/bugs/OPS-1-suspension-freezes-custody.md).
func (s *Set) suspendMembers(owners []ledger.Address, retainsKeys bool) *Set {
	set := &Set{
		Members:    cloneWithout(s.Elected().Members, func(member Member) bool { return slices.Contains(owners, member.Owner) }),
		Collateral: s.Collateral, WeightMax: s.WeightMax, thresholdBasisPoints: s.thresholdBasisPoints,
	}
	if len(owners) > 0 {
		set.Suspended, set.elected = owners, s.Elected()
		set.hasSuspendedKeys = retainsKeys
	}
	set.deriveAuthority()
	if set.hasSuspendedKeys {
		set.Authority.Keys = slices.Clone(set.elected.Authority.Keys)
		for index, member := range set.elected.Members {
			if key := &set.Authority.Keys[index]; !set.HasMember(member.Owner) {
				key.Weight -= computeShare(key.Weight, set.thresholdBasisPoints)
			}
		}
	}
	return set
}

// getKeyHolderSet returns the set whose Members hold the keys of s.Authority.
func (s *Set) getKeyHolderSet() *Set {
	if s.hasSuspendedKeys {
		return s.elected
	}
	return s
}

// ListKeyHolders returns the member behind each key of Authority. The slice is immutable.
func (s *Set) ListKeyHolders() []Member { return s.getKeyHolderSet().Members }

// GetKeyWeight returns the weight of owner's key in Authority, or 0. It differs from GetWeight only for a suspended owner.
func (s *Set) GetKeyWeight(owner ledger.Address) uint64 {
	if index, found := s.getKeyHolderSet().indexByOwner[owner]; found {
		return s.Authority.Keys[index].Weight
	}
	return 0
}

// GetThresholdBasisPoints returns the share of TotalWeight that Authority requires. A vote changes it only for later sets.
func (s *Set) GetThresholdBasisPoints() uint64 { return s.thresholdBasisPoints }

// Elected returns s with its suspended members. Read Version and ElectedHeight from s itself.
func (s *Set) Elected() *Set { return cmp.Or(s.elected, s) }

// FindMember returns the member that owner owns.
func (s *Set) FindMember(owner ledger.Address) (Member, bool) {
	index, found := s.indexByOwner[owner]
	if !found {
		return Member{}, false
	}
	return s.Members[index], true
}

// NewGenesisSet returns the set that must control custody at the start block of genesis.
func NewGenesisSet(genesis *protocol.Genesis) *Set {
	members := make([]Member, len(genesis.Operators))
	for index, operator := range genesis.Operators {
		members[index] = Member{Owner: operator.Owner, SigningKey: operator.SigningKey, Bond: operator.Bond}
	}
	parameters := genesis.Parameters
	parameters.ResetUndefined()
	set := newCappedSet(members, parameters[protocol.ThresholdBasisPoints], parameters[protocol.WeightMax])
	if parameters.GetRules().NamesOwners {
		set.nameOwners()
	}
	return set.markElected(genesis.Custody.AuthorityVersion, genesis.Start.Height)
}

// markElected completes s and returns it.
func (s *Set) markElected(version, height uint64) *Set {
	s.Version, s.ElectedHeight = version, height
	s.indexBySigningAddress = make(map[ledger.Address]int, len(s.Members))
	for index, member := range s.Elected().Members {
		s.indexBySigningAddress[member.SigningKey.Address()] = index
	}
	s.digest = sha256.Sum256(s.appendTo(nil))
	return s
}

// GetWeight returns the weight of the member that owner owns, or 0 if there is none.
func (s *Set) GetWeight(owner ledger.Address) uint64 {
	if index, found := s.indexByOwner[owner]; found {
		return min(s.Members[index].Bond, s.WeightMax)
	}
	return 0
}

// HasMember reports whether owner owns a member.
func (s *Set) HasMember(owner ledger.Address) bool { return s.GetWeight(owner) > 0 }

// computeWeightAbove returns the smallest weight that exceeds basisPoints of the total.
func (s *Set) computeWeightAbove(basisPoints uint64) uint64 {
	return computeShare(s.TotalWeight, basisPoints) + 1
}

// computeShare returns basisPoints of total, rounded down.
func computeShare(total, basisPoints uint64) uint64 {
	return protocol.MulDivFloor(total, basisPoints, protocol.BasisPointsPerUnit)
}

// SumWeight returns the weight of the members that the distinct owners own.
func (s *Set) SumWeight(owners []ledger.Address) (weight uint64) {
	for _, owner := range owners {
		weight += s.GetWeight(owner)
	}
	return weight
}

// sortAndFindMedian sorts values in place and returns their lower median.
func sortAndFindMedian(values []uint64) uint64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

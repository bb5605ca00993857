package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// ComputeCustodyCap returns the value of custody's coins, in base units of the bond asset, above which deposits are
// refunded, or 0 without a cap. While rotations are outstanding, the set with the least bonds at stake counts.
func (r *Registry) ComputeCustodyCap() uint64 {
	custodyCap, basisPoints := r.parameters[protocol.CustodyCap], r.parameters[protocol.CustodyCapBasisPoints]
	if basisPoints == 0 {
		return custodyCap
	}
	for _, set := range r.Sets() {
		setCap := max(1, protocol.MulDivFloor(set.ComputeForfeitMin(), basisPoints, protocol.BasisPointsPerUnit))
		if custodyCap == 0 || setCap < custodyCap {
			custodyCap = setCap
		}
	}
	return custodyCap
}

// ComputeForfeitMin returns a lower bound on the bonds of any members that reach the threshold. The minimum
// itself is a knapsack problem; the bound equals it when the bonds are equal.
func (s *Set) ComputeForfeitMin() uint64 {
	holders := slices.SortedFunc(slices.Values(s.ListKeyHolders()), func(a, b Member) int {
		return protocol.CompareRatios(a.Bond, s.GetKeyWeight(a.Owner), b.Bond, s.GetKeyWeight(b.Owner))
	})
	bonds, weights := make([]uint64, len(holders)), make([]uint64, len(holders))
	for index, member := range holders {
		bonds[index], weights[index] = member.Bond, s.GetKeyWeight(member.Owner)
	}
	// The first holders have the most weight for each unit of bond, so no coalition is cheaper than they and a part of the next.
	var boundByWeight uint64
	missingWeight := s.Authority.Threshold
	for index, weight := range weights {
		boundByWeight += protocol.MulDivFloor(bonds[index], min(weight, missingWeight), weight)
		missingWeight -= min(weight, missingWeight)
	}
	// No coalition has fewer members than the heaviest one, or smaller bonds than the smallest.
	slices.Sort(bonds)
	slices.Sort(weights)
	var boundByCount, heaviestWeight uint64
	for index := 0; heaviestWeight < s.Authority.Threshold; index++ {
		heaviestWeight += weights[len(weights)-1-index]
		boundByCount += bonds[index]
	}
	return max(boundByWeight, boundByCount)
}

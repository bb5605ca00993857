package simulation

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// One in massDeparturePeriod seeds ends its faults with unbondLargestSigners, unless it has a coalition or loses keys.
const massDeparturePeriod = 2

// scheduleRareFaults adds the situations that the random mix almost never reaches. It runs before the first phase.
func (s *simulation) scheduleRareFaults() {
	scheduleFault := func(delayBlocks uint64, kind fault) {
		s.scheduleAfter(delayBlocks*blockIntervalMs+1, func() { s.injectFault(kind, s.nodes[0]) })
	}
	s.scheduleClosing()
	if s.hasLargeBook() { // In the first phase, no fork, halt or freeze can reject the taker.
		scheduleFault(2, fault{name: "attack_obstruct_taker", inject: (*simulation).obstructTaker})
	}
	if s.result.Seed%massDeparturePeriod == 1 && !s.coalition.exists() && !s.options.LosesKeys {
		const delayBlocks = toleratedFaultBlocks + unlimitedFaultBlocks - 5 // The other faults still meet the whole set.
		scheduleFault(delayBlocks-1, fault{name: "attack_occupy_limit", inject: (*simulation).occupyLimit})
		scheduleFault(delayBlocks, fault{name: "mass_departure", inject: (*simulation).unbondLargestSigners})
	}
}

// unbondLargestSigners has all but the signers_min smallest signers ask to leave. The rotation then evicts bids
// that the next set's bonds would not cover (G2).
func (s *simulation) unbondLargestSigners(*node) {
	elected := s.getRegistry().Elected()
	getBond := func(n *node) uint64 {
		member, _ := elected.FindMember(n.owner)
		return member.Bond
	}
	largestFirst := slices.SortedStableFunc(slices.Values(s.nodes), func(a, b *node) int { return cmp.Compare(getBond(b), getBond(a)) })
	s.unbondNodes(largestFirst[:max(0, len(elected.Members)-int(s.getRegistry().Parameters()[protocol.SignersMin]))])
}

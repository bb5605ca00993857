package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
)

// keyLosses occur only with Options.LosesKeys. They leave a threshold of the seats' own keys, so custody must need no substitute.
var keyLosses = []fault{
	{"key_loss", 4, (*simulation).loseKeys},
	{"key_loss_during_suspension", 15, func(s *simulation, _ *node) {
		if len(s.checker.getRegistry().Sealing().Suspended) > 0 {
			for _, index := range s.random.Perm(len(s.nodes)) {
				s.loseKeys(s.nodes[index])
			}
		}
	}},
}

// loseKeys destroys the keys of n and names a new one, if the other keys are a threshold of every elected set that a fork can restore.
func (s *simulation) loseKeys(n *node) {
	needsKeys := func(set *registry.Set) bool {
		authority := &set.Elected().Authority
		return authority.SumWeight(s.findSigners(authority, func(other *node) bool { return other != n })) < authority.Threshold
	}
	for _, observed := range s.checker.observations[ledger.ComputeFinalHeight(s.checker.head.Height):] {
		if slices.ContainsFunc(observed.registry.Sets(), needsKeys) {
			return
		}
	}
	s.logEvent("lost_key (node %d)", n.index)
	s.result.Counts["fault_lost_key"]++
	n.keys = nil
	s.replaceKey(n)
}

// checkExistingKeys checks P6: since a threshold of the elected keys exists, so must a threshold of the ledger's authority.
func (c *checker) checkExistingKeys(authority *ledger.Authority) {
	if weight := authority.SumWeight(c.findSigners(authority, func(*node) bool { return true })); weight < authority.Threshold {
		c.reportBrokenGuarantee(violationFrozenCustody, "the existing keys have weight %d, and the ledger's threshold is %d", weight, authority.Threshold)
	}
}

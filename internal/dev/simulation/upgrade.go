package simulation

import "github.com/kaldera-market/kaldera/protocol"

// drawInitialRulesVersion returns the newest rules version or, for some runs, an older one that nodes sign under.
func (s *simulation) drawInitialRulesVersion() uint64 {
	if s.options.RulesVersion != 0 {
		return s.options.RulesVersion
	}
	olderVersionCount := uint64(protocol.SupportedRulesVersion - protocol.SignedRulesVersionMin)
	s.isUpgrading = s.options.CoalitionPercent == 0 && !s.options.LosesKeys && s.drawPercent(8) && olderVersionCount > 0
	if s.isUpgrading {
		return protocol.SignedRulesVersionMin + s.random.Uint64N(olderVersionCount)
	}
	return protocol.SupportedRulesVersion
}

// scheduleUpgrade makes the newest rules version activate during the two phases of faults that follow.
func (s *simulation) scheduleUpgrade() {
	s.scheduleAfter(s.random.Uint64N(unlimitedFaultBlocks*blockIntervalMs), func() {
		vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion, ActivationHeight: s.ledger.Head().Height + 6 + noticeBlocks}
		s.logEvent("all owners vote %+v", vote)
		s.sendAsOwners(s.nodes, vote)
	})
}

package simulation

import "github.com/kaldera-market/kaldera/protocol"

// One in upgradeChainPeriod seeds runs under every rules version in turn. A chain that began under version 1 has
// a whole day of notice for its second upgrade, so such a run is long and has only NodesMin signers.
const upgradeChainPeriod = 1_000

func (s *simulation) visitsEveryVersion() bool {
	return s.result.Seed%upgradeChainPeriod == upgradeChainPeriod-1 && s.options == Options{Log: s.options.Log}
}

// voteUpgrade has all owners vote for version, and returns its activation height.
func (s *simulation) voteUpgrade(version uint64) uint64 {
	s.logEvent("vote for rules version %d", version)
	activationHeight := s.ledger.Head().Height + 6
	if parameters := s.getRegistry().Parameters(); protocol.NoticeBlocks < parameters.CountDefined() {
		activationHeight += parameters[protocol.NoticeBlocks]
	}
	s.sendAsOwners(s.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: version, ActivationHeight: activationHeight})
	return activationHeight
}

// prepareUpgrade makes the newest rules version activate during the two phases of faults that follow.
func (s *simulation) prepareUpgrade() {
	if !s.visitsEveryVersion() {
		s.scheduleAfter(s.random.Uint64N(unlimitedFaultBlocks*blockIntervalMs), func() { s.voteUpgrade(protocol.SupportedRulesVersion) })
		return
	}
	s.scheduleAfter(s.random.Uint64N(toleratedFaultBlocks/2*blockIntervalMs), func() { s.voteUpgrade(2) })
	s.runBlocks(toleratedFaultBlocks, s.injectToleratedFault)
	s.repairEverything()
	lastIdleHeight := s.voteUpgrade(protocol.SupportedRulesVersion) - toleratedFaultBlocks - s.random.Uint64N(unlimitedFaultBlocks/2)
	for s.ledger.Head().Height < lastIdleHeight && !s.isAborted {
		s.runBlockInterval()
	}
}

// hasGuaranteesOf reports whether the block at height must keep the guarantees that came with version. An upgrading
// run gains them at the activation. A run with a fixed old version is held to all, so that it shows that version's faults.
func (c *checker) hasGuaranteesOf(version, height uint64) bool {
	return !c.isUpgrading || c.observations[height].registry.Parameters()[protocol.RulesVersion] >= version
}

package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	violationExpelledStayed = "violation_expelled_signer_stayed"
	violationDroppedHalt    = "violation_dropped_halt"
)

// raiseBondMin has every owner vote for a bond_min that looks harmless: without the smaller bonds, the coalition's
// share would be no larger. At its activation the coalition's small members ask to leave, and some runs add lag.
func (s *simulation) raiseBondMin(target *node) {
	elected := s.getRegistry().Elected()
	smallest, isSeated := elected.FindMember(target.owner)
	var smallFounders []*node
	var remainingWeight, remainingCoalitionWeight uint64
	for _, n := range s.nodes {
		switch member, _ := elected.FindMember(n.owner); {
		case member.Bond >= smallest.Bond:
			remainingWeight += elected.GetWeight(n.owner)
			if s.coalition.hasMember(n) {
				remainingCoalitionWeight += elected.GetWeight(n.owner)
			}
		case slices.Contains(s.coalition.founders, n):
			smallFounders = append(smallFounders, n)
		}
	}
	if !isSeated || 100*remainingCoalitionWeight > s.coalition.percentMax*remainingWeight {
		return
	}
	const delayBlocks = noticeBlocks + 2
	vote := protocol.Vote{Parameter: protocol.BondMin, Value: smallest.Bond, ActivationHeight: s.ledger.Head().Height + delayBlocks}
	s.logEvent("all owners vote %+v", vote)
	s.checker.recordVote(vote.Parameter)
	s.sendAsOwners(s.nodes, vote)
	s.scheduleAfter((delayBlocks-1)*blockIntervalMs, func() {
		if s.hasFaults {
			s.unbondNodes(smallFounders)
			if s.drawPercent(50) {
				s.injectFault(fault{name: "attack_own_lag", inject: func(s *simulation, _ *node) {
					s.applyTemporaryFaults(nodeFaults{blockDelayMs: blockIntervalMs + delayMsMax}, s.coalition.hasMember)
				}}, target)
			}
		}
	})
}

// expelAndRequeue has all owners expel target. Another signer then asks to leave, and target renews its own request.
func (s *simulation) expelAndRequeue(target *node) {
	target.mayLoseSeat = true
	s.sendAsOwners(s.nodes, protocol.Expel{Owner: target.owner})
	s.scheduleAfter(blockIntervalMs, func() { s.unbondNodes([]*node{s.drawNode()}) })
	s.scheduleAfter(2*blockIntervalMs, func() { s.sendAsOwners([]*node{target}, protocol.Bond{Amount: 1}, protocol.Unbond{}) })
}

// checkExpulsionOrder checks that no election releases a voluntary leaver while it keeps an expelled signer.
func (c *checker) checkExpulsionOrder(previous, current *observation) {
	var released, retained *node
	for _, n := range c.nodes {
		before, _ := previous.registry.FindOperator(n.owner)
		after, _ := current.registry.FindOperator(n.owner)
		switch {
		case !previous.registry.Sealing().Elected().HasMember(n.owner):
		case current.registry.Sealing().Elected().HasMember(n.owner):
			if after.ApprovedBond == 0 {
				retained = n
			}
		case before.ApprovedBond > 0 && after.ExpulsionHeight != c.head.Height:
			released = n
		}
	}
	if released != nil && retained != nil {
		c.reportBrokenGuarantee(violationExpelledStayed, "node %d left, and the expelled node %d kept its seat", released.index, retained.index)
	}
}

// voteHaltThenSizes has all owners pass the halt of the last market, and a vote on its sizes before the halt begins.
func (s *simulation) voteHaltThenSizes(*node) {
	market := protocol.MarketID(len(s.network.Exchange.Markets) - 1)
	sizes := protocol.MarketVote{Market: market, Rules: s.getRegistry().GetMarketRules(market), ActivationHeight: s.ledger.Head().Height + 6}
	halt := protocol.NewHaltVote(market, true, sizes.ActivationHeight-s.random.Uint64N(2))
	if !s.getRegistry().HasHaltVotes() {
		halt.Rules = sizes.Rules
		halt.Rules.IsHalted = true
	}
	s.sendAsOwners(s.nodes, halt)
	sizes.Rules.OrderValueMin++
	s.scheduleAfter(blockIntervalMs, func() { s.sendAsOwners(s.nodes, sizes) })
}

// checkHalts checks that a halt that has passed stays scheduled or in force. No owner ever votes to resume.
func (c *checker) checkHalts(previous, current *observation) {
	for market := range protocol.MarketID(len(c.network.Exchange.Markets)) {
		hasHalt := func(observed *observation) bool {
			return observed.registry.GetMarketRules(market).IsHalted || slices.ContainsFunc(observed.registry.ScheduledMarketChanges(),
				func(change protocol.MarketVote) bool { return change.Market == market && change.Rules.IsHalted })
		}
		if hasHalt(previous) && !hasHalt(current) {
			c.reportBrokenGuarantee(violationDroppedHalt, "the halt of market %d ended without a vote to resume", market)
		}
	}
}

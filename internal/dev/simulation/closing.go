package simulation

import (
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	violationEarlyClosing = "violation_G2_early_closing"
	violationEarlyRelease = "violation_G2_early_bond_release"

	// The owners vote to close in one of closingPeriod seeds.
	closingPeriod       = 8
	closingNoticeBlocks = 2 * noticeBlocks
)

// scheduleClosing has the closing begin among the unlimited faults. The first vote lacks one block of notice.
func (s *simulation) scheduleClosing() {
	if s.result.Seed%closingPeriod != 2 || !s.network.Exchange.Parameters.GetRules().HasClosing || s.options.LosesKeys {
		return
	}
	for index, leadBlocks := range []uint64{closingNoticeBlocks, closingNoticeBlocks + 4} {
		s.scheduleAfter(uint64(toleratedFaultBlocks+20+5*index)*blockIntervalMs+1, func() {
			s.checker.recordVote(protocol.VenueClosed)
			s.sendAsOwners(s.nodes, protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: s.ledger.Head().Height + leadBlocks})
		})
	}
}

// checkClosing checks the notice of a closing, and that the bonds return only after the ledger's custody account is empty.
func (c *checker) checkClosing(previous, current *observation) {
	stage := current.registry.Closing().Stage
	if stage == previous.registry.Closing().Stage {
		return
	}
	announced := c.observations[c.head.Height-min(c.head.Height, closingNoticeBlocks)].registry
	if height, _ := announced.FindScheduledClosing(); stage == registry.StageRefunding && height != c.head.Height {
		c.reportBrokenGuarantee(violationEarlyClosing, "the exchange closed, but no vote had passed %d blocks earlier", closingNoticeBlocks)
	}
	if stage != registry.StageClosed {
		return
	}
	c.result.Counts["closings"] = 1
	for coin, balance := range c.ledger.GetAccount(c.network.Custody).Balances {
		if balance > 0 {
			c.reportBrokenGuarantee(violationEarlyRelease, "the bonds were released while custody has %d base units of %s", balance, coin)
		}
	}
}

// isClosing reports whether a closing is scheduled or has yet to release the bonds.
func (c *checker) isClosing() bool {
	_, isScheduled := c.getRegistry().FindScheduledClosing()
	stage := c.getRegistry().Closing().Stage
	return isScheduled || stage == registry.StageRefunding || stage == registry.StagePaying
}

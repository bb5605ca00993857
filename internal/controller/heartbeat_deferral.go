package controller

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// keyHealthRulesVersion is the first rules version that credits a heartbeat only to the key that sent it.
const keyHealthRulesVersion = 4

// isHeartbeatDeferred reports whether the rules would draw a false conclusion from a heartbeat that is sent now.
func (c *Controller) isHeartbeatDeferred(operator *registry.Operator) bool {
	// A node learns of a block before it has applied it. A heartbeat in between would record a lag until the next
	// one, and so postpone rotations.
	return (c.wasCaughtUp && !c.isCaughtUp()) || c.mayReinstateLostKey(operator)
}

// mayReinstateLostKey reports whether a suspension may follow that takes the health of operator's new key for that of
// its elected key, which this node lacks.
func (c *Controller) mayReinstateLostKey(operator *registry.Operator) bool {
	signers := c.getRegistry()
	var usualMissedBlocks uint64
	if c.config.WaitForFinality {
		usualMissedBlocks = ledger.FinalityDepth
	}
	if signers.Parameters()[protocol.RulesVersion] >= keyHealthRulesVersion || signers.CountMissedBlocks() <= usualMissedBlocks {
		return false
	}
	if c.hasHeadExecutedBatch && !signers.MaySuspensionRelyOn(operator.Owner) {
		return false // Custody pays, however late, so the election that seats the new key can follow.
	}
	member, isElected := signers.Elected().FindMember(operator.Owner)
	return isElected && !slices.ContainsFunc(c.config.Keys, func(key *ledger.PrivateKey) bool { return key.PublicKey() == member.SigningKey })
}

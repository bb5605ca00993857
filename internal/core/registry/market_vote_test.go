package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	votedSizes       = protocol.MarketRules{TickSize: 5, LotSize: 6, OrderValueMin: 7}
	haltedVotedSizes = protocol.MarketRules{IsHalted: true, TickSize: 5, LotSize: 6, OrderValueMin: 7}
)

func TestHaltAndSizesAreSeparateSubjects(t *testing.T) {
	for _, sizesHeight := range []uint64{4, 5, 6} {
		n := newNetwork(t, 4)
		votes := []protocol.MarketVote{protocol.NewHaltVote(0, true, 5), {Rules: votedSizes, ActivationHeight: sizesHeight}}
		for _, voters := range [][]*testNode{n.nodes[:2], n.nodes[2:]} {
			for _, vote := range votes {
				n.applyAsOwners(voters, vote)
			}
			n.restoreSnapshot()
		}
		n.advanceBlocks(4)
		require.Equal(t, haltedVotedSizes, n.GetMarketRules(0))
		n.applyAsOwners(n.nodes, protocol.NewHaltVote(0, false, n.height+1))
		n.advanceBlocks(1)
		require.Equal(t, votedSizes, n.GetMarketRules(0))
		n.expectReason(n.nodes[0].owner, protocol.MarketVote{Rules: haltedVotedSizes, ActivationHeight: 99}, protocol.ReasonInvalidVote)
	}
}

func TestMarketVotesOfVersion2KeepTheirEffectAfterTheUpgrade(t *testing.T) {
	const upgradeHeight = 6
	n := newNetworkWith(t, repeatBond(4, testBond), parameterValues{protocol.RulesVersion: 2})
	n.expectReason(n.nodes[0].owner, protocol.NewHaltVote(0, true, 5), protocol.ReasonInvalidVote)
	for _, node := range n.nodes {
		n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: 3})
	}
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: 3, ActivationHeight: upgradeHeight})
	n.applyAsOwners(n.nodes, protocol.MarketVote{Market: 0, Rules: haltedVotedSizes, ActivationHeight: upgradeHeight})
	n.applyAsOwners(n.nodes, protocol.MarketVote{Market: 1, Rules: haltedVotedSizes, ActivationHeight: 2})
	n.advanceBlocks(1)
	n.applyAsOwners(n.nodes, protocol.MarketVote{Market: 1, Rules: votedSizes, ActivationHeight: 9})
	n.applyAsOwners(n.nodes[:2], protocol.MarketVote{Market: 2, Rules: haltedVotedSizes, ActivationHeight: 9})
	n.advanceBlocks(upgradeHeight - 2)
	n.restoreSnapshot()
	n.applyAsOwners(n.nodes[2:3], protocol.NewHaltVote(2, true, 9))
	n.applyAsOwners(n.nodes[3:], protocol.MarketVote{Market: 2, Rules: votedSizes, ActivationHeight: 9})
	n.advanceBlocks(2)
	require.Equal(t, []protocol.MarketRules{haltedVotedSizes, votedSizes, haltedVotedSizes}, n.ListMarketRules()[:3])
}

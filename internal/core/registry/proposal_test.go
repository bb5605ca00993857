package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestProposalPassesUpToItsDeadlineAndNoLater(t *testing.T) {
	for _, operation := range []protocol.Operation{
		protocol.Vote{Parameter: protocol.BondMin, Value: 5, ActivationHeight: 50},
		protocol.Vote{Parameter: protocol.CustodyCap, Value: 5, ActivationHeight: 50},
		protocol.Vote{Parameter: protocol.CustodyCap, Value: 5, ActivationHeight: 1 << 20},
		protocol.NewHaltVote(0, true, 50),
		protocol.Expel{Owner: newNetwork(t, 1).nodes[0].owner},
	} {
		for lateBlocks := range uint64(2) {
			n := newNetwork(t, 4)
			n.applyAsOwners(n.nodes[:1], operation)
			n.advanceBlocks(3)
			n.applyAsOwners(n.nodes[1:2], operation)
			proposals := n.ListProposals()
			require.Equal(t, []*Proposal{{
				Operation: operation, Voters: listOwners(n.nodes[:2]), Weight: 2 * testBond, DeadlineHeight: proposals[0].DeadlineHeight,
			}}, proposals)
			n.height = proposals[0].DeadlineHeight + lateBlocks
			n.Apply(n.nodes[2].owner, operation, n.balances)
			n.closeBlock()
			hasPassed := len(n.scheduled)+len(n.scheduledMarkets) > 0 || n.getOperator(n.nodes[0]).ExpulsionHeight > 0
			if hasPassed != (lateBlocks == 0) {
				t.Errorf("%+v, completed %d blocks after its deadline: passed is %t", operation, lateBlocks, hasPassed)
			}
		}
	}
}

func TestVoidedBallotsAreListedUntilTheirVotersVoteAgain(t *testing.T) {
	n := newNetwork(t, 4)
	approval := n.newApproval(n.addCandidate(testBond, 2), testBond)
	n.advanceBlocks(1)
	n.addCandidate(testBond, 3).isDown = true
	n.advanceBlocks(1)
	require.Equal(t, []*Proposal{{Operation: approval, VoidedVoters: listOwners(n.nodes[:2]), VoidedHeight: 2}}, n.ListProposals())
	n.applyAsOwners(n.nodes[:1], approval)
	require.Equal(t, listOwners(n.nodes[1:2]), n.ListProposals()[0].VoidedVoters)
	n.applyAsOwners(n.nodes[2:4], approval)
	n.advanceBlocks(1)
	require.Equal(t, 0, len(n.ListProposals()))
}

func TestSeventyFiveCandidatesAreApprovedInOneRound(t *testing.T) {
	n := newNetwork(t, 25)
	for range 75 {
		n.addCandidate(testBond, 0)
	}
	for _, voter := range n.nodes[:18] {
		for _, candidate := range n.nodes[25:] {
			n.mustApply(voter.owner, n.newApproval(candidate, testBond))
		}
		n.advanceBlocks(3)
	}
	n.advanceBlocks(150)
	n.expectSignerCount(100)
}

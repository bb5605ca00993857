package registry

import (
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// newUnitNetwork gives each node weight 1, so that a weight can equal a threshold. That is 8 of 10 nodes.
func newUnitNetwork(t testing.TB, nodeCount int) *network {
	return newNetworkWith(t, repeatBond(nodeCount, 1), parameterValues{protocol.BondMin: 1, protocol.SignersMin: 1})
}

// setParameter passes a vote and advances to its activation.
func (n *network) setParameter(parameter protocol.Parameter, value uint64) {
	vote := protocol.Vote{Parameter: parameter, Value: value, ActivationHeight: n.height + testNoticeBlocks}
	for _, member := range n.Elected().Members {
		n.mustApply(member.Owner, vote)
	}
	n.advanceBlocks(testNoticeBlocks)
}

func TestEveryDecisionPassesAtExactlyTheThreshold(t *testing.T) {
	for voterCount, expected := range map[int]bool{7: false, 8: true} {
		n := newUnitNetwork(t, 10)
		candidate, voters := n.addCandidate(1, voterCount), n.nodes[:voterCount]
		for range 2 { // A repeated ballot counts once.
			n.applyAsOwners(voters, n.newApproval(candidate, 1))
			n.applyAsOwners(voters, protocol.Expel{Owner: n.nodes[9].owner})
			n.applyAsOwners(voters, protocol.Vote{Parameter: protocol.CustodyCap, Value: 1, ActivationHeight: 9})
			n.applyAsOwners(voters, protocol.MarketVote{Rules: n.GetMarketRules(0), ActivationHeight: 9})
		}
		n.advanceBlocks(1)
		require.Equal(t, slices.Repeat([]bool{expected}, 4), []bool{
			n.getOperator(candidate).IsApproved, n.getOperator(n.nodes[9]).IsLeaving(),
			len(n.ScheduledChanges()) == 1, len(n.ScheduledMarketChanges()) == 1,
		})
		n.advanceBlocks(8)
		voter := n.getOperator(voters[0])
		require.Equal(t, 0, len(n.ScheduledChanges())+len(n.ScheduledMarketChanges())+len(voter.Votes)+len(voter.MarketVotes))
	}
}

func TestBallotsOfSeveralBlocksAddUp(t *testing.T) {
	n := newUnitNetwork(t, 10)
	for _, node := range n.nodes[:8] {
		n.mustApply(node.owner, protocol.Vote{Parameter: protocol.CustodyCap, Value: 5, ActivationHeight: 9})
		n.advanceBlocks(1)
	}
	require.Equal(t, 5, n.Parameters()[protocol.CustodyCap])
}

// A leave lowers the threshold from 8 to 7 in block 3, which has no ballot.
func TestLowerThresholdPassesOpenBallotsExceptThoseWithoutNotice(t *testing.T) {
	n := newUnitNetwork(t, 10)
	candidate := n.addCandidate(1, 7)
	n.applyAsOwners(n.nodes[:7], protocol.Expel{Owner: n.nodes[8].owner})
	n.applyAsOwners(n.nodes[:7], protocol.Vote{Parameter: protocol.BondMin, Value: 2, ActivationHeight: 2 + testNoticeBlocks})
	n.mustApply(n.nodes[9].owner, protocol.Unbond{})
	n.advanceBlocks(1)
	n.closeBlock()
	parent, encoded := n.Registry, n.AppendTo(nil)
	n.openBlock()
	n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: 1})
	n.mustApply(n.nodes[1].owner, protocol.NewSetSigningKey(testChainID, n.nodes[1].owner, n.addNode().key))
	n.advanceBlocks(1)
	require.Equal(t, []uint64{1, 0}, []uint64{n.getOperator(candidate).ApprovedBond, n.getOperator(n.nodes[8]).ApprovedBond})
	require.Equal(t, 0, len(n.ScheduledChanges()))
	require.Equal(t, encoded, parent.AppendTo(nil))
}

func TestOnlyApprovalsAboveTheApprovedBondStayOpen(t *testing.T) {
	n := newUnitNetwork(t, 10)
	candidate := n.addCandidate(10, 0)
	for index, node := range n.nodes[:9] {
		n.mustApply(node.owner, n.newApproval(candidate, uint64(2+index)))
	}
	n.advanceBlocks(1)
	n.mustApply(n.nodes[9].owner, n.newApproval(candidate, 3))
	operator := n.getOperator(candidate)
	require.Equal(t, 3, operator.ApprovedBond)
	require.Equal(t, []uint64{7, 1}, []uint64{n.SumBallotWeight(operator.Approvals, 0), n.SumBallotWeight(operator.Approvals, 10)})
}

func TestNoBallotOutlastsAnExpulsion(t *testing.T) {
	n := newUnitNetwork(t, 10)
	expelled := n.nodes[9]
	n.applyAsOwners(n.nodes[:7], n.newApproval(expelled, 2))
	n.applyAsOwners(n.nodes[:8], protocol.Expel{Owner: expelled.owner})
	n.advanceBlocks(1)
	n.mustApply(n.nodes[8].owner, protocol.Expel{Owner: expelled.owner})
	require.Equal(t, 0, len(n.getOperator(expelled).Approvals)+len(n.getOperator(expelled).Expulsions))
	n.mustApply(expelled.owner, protocol.Bond{Amount: 1})
	n.expectStatus(expelled, StatusAwaitingReplacement)
}

// A snapshot holds at most SignersMax ballots in each list.
func TestBallotListsDropFormerSigners(t *testing.T) {
	n := newUnitNetwork(t, 10)
	for _, voter := range n.nodes[:2] {
		n.mustApply(voter.owner, n.newApproval(n.nodes[9], 2))
		n.mustApply(voter.owner, protocol.Expel{Owner: n.nodes[9].owner})
		require.Equal(t, 2, len(n.getOperator(n.nodes[9]).Approvals)+len(n.getOperator(n.nodes[9]).Expulsions))
		n.mustApply(voter.owner, protocol.Unbond{})
		n.advanceBlocks(2)
	}
}

func TestRulesVersionActivatesAtExactlyTheMarginOfSupport(t *testing.T) {
	const version = protocol.SupportedRulesVersion + 1
	for supporterCount, expected := range map[int]bool{15: false, 16: true} {
		n := newUnitNetwork(t, 20)
		n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: version, ActivationHeight: 5})
		for _, node := range n.nodes[:supporterCount] {
			n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: version})
		}
		n.advanceBlocks(3)
		n.closeBlock()
		_, err := n.BeginBlock(computeTestHash(4), 2)
		require.Equal(t, expected, errors.Is(err, ErrUpgradeRequired))
	}
}

func TestVotedThresholdRotatesTheAuthority(t *testing.T) {
	n := newUnitNetwork(t, 10)
	n.setParameter(protocol.ThresholdBasisPoints, 8_000)
	n.advanceBlocks(2)
	require.Equal(t, 9, n.Active().Authority.Threshold)
	require.Equal(t, false, n.AwaitsConfirmation())
}

func TestPriceIsTheLowerMedianOfAQuorumUntilTheFeedsExpire(t *testing.T) {
	n := newUnitNetwork(t, 10)
	for index, node := range n.nodes[:7] {
		n.mustApply(node.owner, protocol.PriceFeed{Prices: []uint64{uint64(1 + index), uint64(101 + index), 0, 0, 0, 0}})
	}
	n.advanceBlocks(40)
	require.Equal(t, []uint64{4, 104}, []uint64{n.Prices()[0], n.Prices()[1]})
	require.Equal(t, false, n.IsPriceStale())
	n.advanceBlocks(1)
	require.Equal(t, true, n.IsPriceStale())
}

func TestGenesisPricesAreFreshFromTheStartHeight(t *testing.T) {
	n := newUnitNetwork(t, 3)
	n.genesis.Start.Height = 1_000
	n.Registry = NewRegistry(n.genesis)
	n.openBlock()
	require.Equal(t, 1_001, n.Height())
	n.advanceBlocks(39)
	require.Equal(t, false, n.IsPriceStale())
	n.advanceBlocks(1)
	require.Equal(t, true, n.IsPriceStale())
}

func TestVotedMarketRulesLeaveTheGenesisUnchanged(t *testing.T) {
	n := newUnitNetwork(t, 1)
	n.applyAsOwners(n.nodes, protocol.MarketVote{Rules: protocol.MarketRules{TickSize: 7, LotSize: 7, OrderValueMin: 7}, ActivationHeight: 2})
	n.advanceBlocks(1)
	require.Equal(t, 7, n.BuildCatalog().Markets[0].TickSize)
	require.Equal(t, protocol.NewDefaultCatalog(), n.genesis.Catalog)
}

func TestSecondDecisionOfABlockVoidsEarlierBallotsFromVersion4(t *testing.T) {
	require.Equal(t, 6, countBallotsAfterTwoDecisions(t, 3))
	require.Equal(t, 0, countBallotsAfterTwoDecisions(t, 4))
	require.Equal(t, 0, countBallotsAfterTwoDecisions(t, protocol.SupportedRulesVersion))
}

func countBallotsAfterTwoDecisions(t *testing.T, rulesVersion uint64) int {
	n := newUnitNetwork(t, 10)
	n.parameters[protocol.RulesVersion] = rulesVersion
	undecided, expulsion := n.addCandidate(1, 6), protocol.Expel{Owner: n.nodes[9].owner}
	n.mustApply(n.nodes[8].owner, n.newApproval(undecided, 1)) // This voter does not support the expulsion.
	n.applyAsOwners(n.nodes[:7], expulsion)
	n.advanceBlocks(1)
	n.mustApply(n.nodes[7].owner, expulsion)
	n.addCandidate(1, 8)
	n.advanceBlocks(1)
	require.Equal(t, 2, n.getOperator(n.nodes[9]).ExpulsionHeight)
	return len(n.getOperator(undecided).Approvals)
}

func TestPriceRisesToTheHighestThatAQuorumReaches(t *testing.T) {
	n := newUnitNetwork(t, 10)
	for index, node := range n.nodes[:8] {
		n.mustApply(node.owner, protocol.PriceFeed{Prices: []uint64{uint64(5_001 + index), 0, 0, 0, 0, 0}})
	}
	n.advanceBlocks(1)
	require.Equal(t, 5_002, n.Prices()[0])
}

func TestLapsedApprovalDropsTheExpulsionBallots(t *testing.T) {
	n := newUnitNetwork(t, 3)
	candidate := n.addCandidate(1, 3)
	candidate.isDown = true
	n.advanceBlocks(1)
	n.height += ballotLifetimeBlocks
	n.mustApply(n.nodes[0].owner, protocol.Expel{Owner: candidate.owner})
	n.advanceBlocks(1)
	require.Equal(t, 0, len(n.getOperator(candidate).Expulsions))
}

package registry

import (
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAdmissionNeedsMoreThanTheThresholdShare(t *testing.T) {
	n := newNetwork(t, 30)
	refused, admitted := n.addCandidate(testBond, 21), n.addCandidate(testBond, 22)
	n.advanceBlocks(15)
	n.expectStatus(refused, StatusAwaitingApproval)
	n.expectStatus(admitted, StatusSigner)
	n.expectReason(n.nodes[22].owner, protocol.Approve{Candidate: refused.owner}, protocol.ReasonInvalidAmount)
}

func TestSuspendingTheObjectorsPassesNothing(t *testing.T) {
	n := newNetwork(t, 30)
	n.missTwoBlocks(n.nodes[:21])
	n.executeBatches()
	n.expectSignerCount(27)
	candidate := n.addCandidate(testBond, 21)
	n.applyAsOwners(n.nodes[:21], protocol.Expel{Owner: n.nodes[29].owner})
	n.applyAsOwners(n.nodes[:21], protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, ActivationHeight: 99})
	n.advanceBlocks(15)
	n.expectStatus(candidate, StatusAwaitingApproval)
	require.Equal(t, 30, len(n.Elected().Members))
	require.Equal(t, 0, len(n.ScheduledChanges()))
}

func TestBondCountsUpToTheAmountThatTheThresholdApproved(t *testing.T) {
	n := newNetworkWith(t, repeatBond(10, testBond), parameterValues{protocol.ReweightIntervalBlocks: 1})
	raiser := n.nodes[9]
	n.applyAsOwners(n.nodes[4:], protocol.Bond{Amount: testBond})
	n.applyAsOwners(n.nodes[:7], n.newApproval(raiser, 2*testBond))
	n.advanceBlocks(5)
	require.Equal(t, 0, n.Sealing().Version)
	n.mustApply(n.nodes[7].owner, n.newApproval(raiser, testBond+7))
	n.mustApply(n.nodes[8].owner, n.newApproval(raiser, testBond+3))
	n.restoreSnapshot()
	n.advanceBlocks(5)
	require.Equal(t, 10*testBond+7, n.Active().TotalWeight)
	n.mustApply(n.nodes[9].owner, n.newApproval(raiser, 3*testBond))
	n.advanceBlocks(5)
	require.Equal(t, 11*testBond, n.Active().TotalWeight)
}

func TestLeavingDoesNotShiftTheWeightCap(t *testing.T) {
	for name, test := range map[string]struct{ leaving, staying, others []uint64 }{
		"lower median":  {repeatBond(2, 1_000), append(repeatBond(49, 10), repeatBond(28, 1_000)...), repeatBond(21, 1_000)},
		"higher median": {repeatBond(3, 1), repeatBond(9, 1_000), append(repeatBond(10, 1), repeatBond(3, 1_000)...)},
	} {
		for rulesVersion, expected := range map[uint64]bool{1: true, protocol.SupportedRulesVersion: false} {
			n := newNetworkWith(t, slices.Concat(test.leaving, test.staying, test.others),
				parameterValues{protocol.RulesVersion: rulesVersion, protocol.BondMin: 1, protocol.SignersMin: 20})
			coalition := n.nodes[:len(test.leaving)+len(test.staying)]
			require.Equal(t, true, n.Active().SumWeight(listOwners(coalition)) < n.Active().computeWeightAbove(6_000))
			n.applyAsOwners(coalition[:len(test.leaving)], protocol.Unbond{})
			n.advanceBlocks(5)
			n.expectSignerCount(len(test.staying) + len(test.others))
			if n.canMoveCoins(coalition) != expected {
				t.Errorf("%s, version %d: the coalition has the threshold: %t", name, rulesVersion, !expected)
			}
		}
	}
}

func TestVoteChangesTheWeightCap(t *testing.T) {
	n := newNetworkWith(t, []uint64{testBond, testBond, 9 * testBond}, nil)
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.WeightMax, Value: 3 * testBond, ActivationHeight: 9})
	n.advanceBlocks(10)
	n.restoreSnapshot()
	require.Equal(t, 5*testBond, n.Active().TotalWeight)
}

func TestFormerSignerNeedsANewApproval(t *testing.T) {
	n := newNetwork(t, 30)
	expelled, leaver := n.nodes[28], n.nodes[29]
	n.applyAsOwners(n.nodes[:22], protocol.Expel{Owner: expelled.owner})
	n.mustApply(n.nodes[0].owner, protocol.Expel{Owner: expelled.owner, Revoke: true})
	n.restoreSnapshot()
	n.expectStatus(expelled, StatusSigner)
	n.mustApply(n.nodes[22].owner, protocol.Expel{Owner: expelled.owner})
	n.mustApply(leaver.owner, protocol.Unbond{})
	n.advanceBlocks(1)
	n.mustApply(expelled.owner, protocol.Bond{Amount: 1})
	n.advanceBlocks(3)
	n.mustApply(leaver.owner, protocol.Bond{Amount: 1})
	n.advanceBlocks(20)
	n.expectStatus(expelled, StatusAwaitingApproval)
	n.expectStatus(leaver, StatusAwaitingApproval)
	n.expectSignerCount(28)
}

func TestNewOperatorsTakeATenthOfTheSeatsInANoticePeriod(t *testing.T) {
	for nodeCount, expectedCounts := range map[int][]int{29: {31, 34}, 4: {5, 6}} {
		n := newNetworkWith(t, repeatBond(nodeCount, testBond), parameterValues{protocol.NoticeBlocks: 100})
		for range 9 {
			n.addCandidate(testBond, nodeCount)
		}
		for _, expected := range expectedCounts {
			n.advanceBlocks(50)
			n.restoreSnapshot()
			n.advanceBlocks(49)
			n.expectSignerCount(expected)
		}
	}
}

func TestVotesCannotWeakenTheGenesisOrSkipTheNotice(t *testing.T) {
	n := newNetwork(t, 25)
	for parameter, step := range map[protocol.Parameter]int{
		protocol.ThresholdBasisPoints: -1, protocol.SignersMin: -1, protocol.UnbondingBlocks: -1, protocol.NoticeBlocks: -1,
		protocol.SuspensionBasisPoints: 1, protocol.AdmissionBasisPoints: 1, protocol.FreezeBlocks: 1, protocol.RulesVersion: -1,
	} {
		vote := protocol.Vote{Parameter: parameter, Value: n.parameters[parameter], ActivationHeight: 1 + testNoticeBlocks}
		n.mustApply(n.nodes[0].owner, vote)
		early, weaker := vote, vote
		early.ActivationHeight--
		weaker.Value += uint64(step)
		n.expectReason(n.nodes[0].owner, early, protocol.ReasonInvalidVote)
		n.expectReason(n.nodes[0].owner, weaker, protocol.ReasonInvalidVote)
	}
	vote := protocol.Vote{Parameter: protocol.BondMin, Value: 1, ActivationHeight: 1 + testNoticeBlocks}
	n.applyAsOwners(n.nodes[:17], vote)
	n.advanceBlocks(1)
	n.expectReason(n.nodes[17].owner, vote, protocol.ReasonInvalidVote)
}

func TestRulesVersionWithoutTheMarginOfSupportLapses(t *testing.T) {
	const version = protocol.SupportedRulesVersion + 1
	for supporterCount, isActivated := range map[int]bool{75: false, 76: true} {
		n := newNetwork(t, 100)
		n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: version, ActivationHeight: 5})
		n.expectReason(n.nodes[99].owner, protocol.AnnounceSupport{RulesVersion: version}, protocol.ReasonNotOperator)
		for _, node := range n.nodes[:supporterCount] {
			n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: version})
		}
		n.advanceBlocks(3)
		n.closeBlock()
		next, err := n.BeginBlock(computeTestHash(4), 2)
		require.Equal(t, isActivated, errors.Is(err, ErrUpgradeRequired))
		if !isActivated {
			require.Equal(t, 0, len(next.ScheduledChanges()))
		}
	}
}

func TestMarketVoteNeedsThresholdAndActivatesAtItsHeight(t *testing.T) {
	n := newNetwork(t, 10)
	initial, halted := n.GetMarketRules(2), haltedVotedSizes
	for market, voters := range map[protocol.MarketID][]*testNode{2: n.nodes[:8], 3: n.nodes[:7]} {
		n.applyAsOwners(voters, protocol.MarketVote{Market: market, Rules: votedSizes, ActivationHeight: 3})
		n.applyAsOwners(voters, protocol.NewHaltVote(market, true, 3))
	}
	for _, vote := range []protocol.MarketVote{
		{Market: 6, Rules: votedSizes, ActivationHeight: 3}, {Rules: votedSizes, ActivationHeight: 1},
		{Rules: protocol.MarketRules{TickSize: 1}, ActivationHeight: 3}, protocol.NewHaltVote(6, true, 3), protocol.NewHaltVote(0, true, 1),
	} {
		n.expectReason(n.nodes[0].owner, vote, protocol.ReasonInvalidVote)
	}
	for _, expected := range []protocol.MarketRules{initial, halted, halted} {
		n.restoreSnapshot()
		require.Equal(t, expected, n.GetMarketRules(2))
		require.Equal(t, initial, n.GetMarketRules(3))
	}
	require.Equal(t, halted.LotSize, n.BuildCatalog().Markets[2].LotSize)
}

func TestBallotsOfOneSignerAreBoundedInABlock(t *testing.T) {
	n := newNetwork(t, 3)
	ballot := protocol.Expel{Owner: n.nodes[1].owner}
	for range ballotsPerBlockMax {
		n.mustApply(n.nodes[0].owner, ballot)
	}
	n.expectReason(n.nodes[0].owner, ballot, protocol.ReasonRateLimited)
	n.advanceBlocks(1)
	n.mustApply(n.nodes[0].owner, ballot)
}

func TestPriceCountsWeightAndIsStaleWithoutAQuorum(t *testing.T) {
	n := newNetworkWith(t, append(repeatBond(10, testBond/100), repeatBond(15, testBond)...), parameterValues{protocol.BondMin: 1})
	small, large := n.nodes[:10], n.nodes[10:]
	reportPrice := func(nodes []*testNode, price, expected uint64, isStale bool) {
		t.Helper()
		n.applyAsOwners(nodes, protocol.PriceFeed{Prices: []uint64{price, 1, 0, 0, 0, 0}})
		n.restoreSnapshot()
		require.Equal(t, expected, n.Prices()[0])
		require.Equal(t, isStale, n.IsPriceStale())
	}
	reportPrice(nil, 0, 4_000, false)
	n.advanceBlocks(40)
	reportPrice(large[:10], 400, 4_000, true)
	reportPrice(large[10:11], 400, 400, false)
	reportPrice(append(slices.Clone(small), large[11:]...), 9_000, 400, false)
	n.advanceBlocks(40)
	reportPrice(small, 9_000, 400, true)
}

func TestWeightThatSignsPayoutsAlsoUpdatesThePrice(t *testing.T) {
	n := newNetwork(t, 100)
	n.missTwoBlocks(n.nodes[36:])
	n.executeBatches()
	n.applyAsOwners(n.nodes[36:], protocol.PriceFeed{Prices: []uint64{400, 1, 0, 0, 0, 0}})
	n.advanceBlocks(1)
	require.Equal(t, 400, n.Prices()[0])
}

// newUpgradedNetwork activates version 2 while a rotation is outstanding, three operators are in
// cooldown, a bond is raised, and approvals and votes are open or have passed.
func newUpgradedNetwork(t *testing.T, usesSnapshot bool) *network {
	n := newNetworkV1(t, 40)
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: 2, ActivationHeight: 60})
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.UnbondingBlocks, Value: 1, ActivationHeight: 61})
	setLag(n.nodes[28:], 9)
	n.advanceBlocks(50)
	n.holdsRotation = true
	n.mustApply(n.nodes[27].owner, protocol.Unbond{})
	n.advanceBlocks(7)
	n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: testBond})
	n.mustApply(n.nodes[0].owner, protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, ActivationHeight: 99})
	n.addCandidate(testBond, 20)
	n.addCandidate(testBond, 5)
	n.expectReason(n.nodes[0].key.Address(), protocol.AnnounceSupport{RulesVersion: 2}, protocol.ReasonMalformedOperation)
	if usesSnapshot {
		n.advanceBlocks(1)
		n.restoreSnapshot()
	} else {
		n.advanceBlocks(2)
	}
	n.restoreSnapshot()
	return n
}

func TestActivationKeepsOnlyTheElectedBonds(t *testing.T) {
	n := newUpgradedNetwork(t, false)
	require.Equal(t, newUpgradedNetwork(t, true).AppendTo(nil), n.AppendTo(nil))
	require.Equal(t, []int{37, 35}, []int{len(n.Active().Members), len(n.Sealing().Members)})
	require.Equal(t, 30, n.parameters[protocol.UnbondingBlocks])
	for _, operator := range n.Operators() {
		require.Equal(t, n.Sealing().GetWeight(operator.Owner), operator.ApprovedBond)
		require.Equal(t, 0, len(operator.Votes)+len(operator.Approvals))
	}
	n.holdsRotation = false
	setLag(n.nodes, 0)
	n.advanceBlocks(300)
	n.expectSignerCount(35)
}

func TestVersion1ObservesSupportWithoutChangingTheState(t *testing.T) {
	n := newNetworkV1(t, 3)
	node, before := n.nodes[0], n.AppendTo(nil)
	n.expectReason(node.key.Address(), protocol.AnnounceSupport{RulesVersion: 2}, protocol.ReasonMalformedOperation)
	n.expectReason(node.owner, protocol.Expel{Owner: n.nodes[1].owner}, protocol.ReasonMalformedOperation)
	n.expectReason(node.owner, protocol.Vote{Parameter: protocol.WeightMax, ActivationHeight: 9}, protocol.ReasonInvalidVote)
	require.Equal(t, before, n.AppendTo(nil))
	require.Equal(t, 2, n.getOperator(node).SupportedRulesVersion)
	n.advanceBlocks(10)
	require.Equal(t, 1, n.getOperator(node).SupportedRulesVersion)
}

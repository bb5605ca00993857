package registry

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The coalition has 60%, and would have 48% without the small bonds. Under version 2 its small members stay
// seated longest by unbonding last, and its reported lag keeps the set from releasing them.
func TestRaisingBondMinGivesNoCoalitionCustody(t *testing.T) {
	for version, gainsCustody := range map[uint64]bool{2: true, protocol.SupportedRulesVersion: false} {
		n := newNetworkWith(t, slices.Concat(repeatBond(25, 2_000_000), repeatBond(65, 1_000_000)), parameterValues{protocol.RulesVersion: version})
		large, small := n.nodes[:12], n.nodes[45:]
		const activationHeight = 20
		n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.BondMin, Value: 2_000_000, ActivationHeight: activationHeight})
		hasGainedCustody := false
		for range 60 {
			for _, node := range slices.Concat(large, small[:4]) {
				node.lagBlocks = 1
				n.sendHeartbeat(node)
			}
			if n.height == activationHeight {
				n.applyAsOwners(small, protocol.Unbond{})
			}
			n.advanceBlocks(1)
			hasGainedCustody = hasGainedCustody || n.canMoveCoins(slices.Concat(large, small))
		}
		require.Equal(t, gainsCustody, hasGainedCustody)
	}
}

func TestBondMinAppliesOnlyToCandidates(t *testing.T) {
	n := newNetworkWith(t, repeatBond(10, testBond), parameterValues{protocol.SignersMin: 1})
	candidate := n.addCandidate(testBond, 0)
	n.applyAsOwners(n.nodes[:10], protocol.Vote{Parameter: protocol.BondMin, Value: testBond + 1, ActivationHeight: 9})
	n.advanceBlocks(10)
	n.applyAsOwners(n.nodes[:10], n.newApproval(candidate, testBond))
	n.advanceBlocks(30)
	n.expectSignerCount(10)
	n.expectStatus(candidate, StatusBondBelowMinimum)
}

func TestExpelledSignerGoesBeforeAnyLeaver(t *testing.T) {
	for name, makeLeaver := range map[string]func(n *network, leaver *testNode){
		"healthy leaver": func(n *network, leaver *testNode) { n.mustApply(leaver.owner, protocol.Unbond{}) },
		"absent leaver": func(n *network, leaver *testNode) {
			leaver.isDown = true
			n.mustApply(leaver.owner, protocol.Unbond{})
		},
		"later expulsion": func(n *network, leaver *testNode) { n.applyAsOwners(n.nodes, protocol.Expel{Owner: leaver.owner}) },
	} {
		for version, keepsSeat := range map[uint64]bool{2: true, protocol.SupportedRulesVersion: false} {
			n := newNetworkWith(t, repeatBond(25, testBond), parameterValues{protocol.RulesVersion: version})
			expelled, leaver := n.nodes[24], n.nodes[0]
			n.applyAsOwners(n.nodes[:24], protocol.Expel{Owner: expelled.owner})
			n.advanceBlocks(1)
			makeLeaver(n, leaver)
			n.advanceBlocks(40)
			n.mustApply(expelled.owner, protocol.Bond{Amount: 1})
			n.mustApply(expelled.owner, protocol.Unbond{})
			n.addCandidate(testBond, 24)
			n.advanceBlocks(30)
			if n.Elected().HasMember(expelled.owner) != keepsSeat || n.Elected().HasMember(leaver.owner) == keepsSeat {
				t.Errorf("%s under version %d: expected that the expelled signer keeps the only seat: %t", name, version, keepsSeat)
			}
		}
	}
}

func TestRetainedLeaverCannotHoldBackAnApprovedBond(t *testing.T) {
	for version, expected := range map[uint64]uint64{3: 2 * testBond, 4: testBond, protocol.SupportedRulesVersion: testBond} {
		n := newNetworkWith(t, repeatBond(4, testBond), parameterValues{protocol.RulesVersion: version})
		signer := n.nodes[0]
		n.mustApply(signer.owner, protocol.Bond{Amount: testBond})
		n.applyAsOwners(n.nodes, n.newApproval(signer, 2*testBond))
		n.mustApply(signer.owner, protocol.Unbond{})
		n.advanceBlocks(ballotLifetimeBlocks + 1)
		require.Equal(t, testBond, n.Elected().GetWeight(signer.owner))
		n.mustApply(signer.owner, protocol.Bond{Amount: 1})
		n.advanceBlocks(5)
		require.Equal(t, expected, n.Elected().GetWeight(signer.owner))
	}
}

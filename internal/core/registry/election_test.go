package registry

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSetIsCanonicalAndEveryMajorityHasMoreAtStakeThanTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bonds := rapid.SliceOfN(rapid.OneOf(rapid.Uint64Range(1, 3), rapid.Uint64Range(1, 1<<50)), 1, 100).Draw(t, "bonds")
		members := make([]Member, len(bonds))
		for index, bond := range bonds {
			members[index] = Member{
				Owner: ledger.Address{byte(index)}, SigningKey: ledger.PublicKey{byte(index * 7)}, Bond: bond,
			}
		}
		set, shuffled := NewSet(members, 7000), rapid.Permutation(members).Draw(t, "shuffled")
		if err := set.Authority.Validate(); err != nil || !set.Authority.Equal(&NewSet(shuffled, 7000).Authority) {
			t.Fatalf("the authority depends on member order or is invalid: %v", err)
		}
		var weight, stake uint64
		for _, member := range shuffled {
			weight, stake = weight+set.GetWeight(member.Owner), stake+member.Bond
			if 2*weight > set.TotalWeight && stake <= set.Collateral {
				t.Fatalf("a majority has %d at stake, and the limit is %d", stake, set.Collateral)
			}
			if len(members) >= 25 && set.TotalWeight-set.GetWeight(member.Owner) < set.Authority.Threshold {
				t.Fatalf("the member with bond %d can block alone", member.Bond)
			}
		}
	})
}

func TestThresholdIsSeventyOneOfOneHundred(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		set := newNetwork(t, 100).Active()
		if set.Authority.Threshold != 70*testBond+1 || set.Collateral != 50*testBond {
			t.Errorf("threshold %d, collateral %d", set.Authority.Threshold, set.Collateral)
		}
	})
}

func TestOneLaggingHeartbeatRemovesNobody(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 40)
		n.advanceBlocks(20)
		setLag(n.nodes[:15], 9)
		n.advanceBlocks(10)
		setLag(n.nodes[:15], 0)
		n.advanceBlocks(30)
		n.expectSignerCount(40)
	})
}

func TestOutageRemovesNobody(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 100)
		n.advanceBlocks(15)
		setDown(n.nodes[:30], true)
		n.advanceBlocks(300)
		setDown(n.nodes[:1], false)
		n.advanceBlocks(45)
		setDown(n.nodes, false)
		n.advanceBlocks(80)
		if version := n.Sealing().Version; version != 0 {
			t.Errorf("the outage caused %d rotations", version)
		}
	})
}

func TestLastTwentyFiveBondsStayLockedWhenEverySignerLeaves(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 25)
		n.applyAsOwners(n.nodes, protocol.Unbond{})
		n.advanceBlocks(10 * int(n.parameters[protocol.UnbondingBlocks]))
		n.expectSignerCount(25)
		for _, node := range n.nodes {
			n.expectStatus(node, StatusAwaitingReplacement)
			if bond := n.getOperator(node).Bond; bond != testBond {
				t.Errorf("the bond is %d, expected %d", bond, testBond)
			}
		}
	})
}

func TestLeaverWaitsForReplacementThenUnbonds(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 25)
		leaver := n.nodes[24]
		n.mustApply(leaver.owner, protocol.Unbond{})
		n.expectReason(leaver.owner, protocol.Unbond{}, protocol.ReasonAlreadyLeaving)
		candidate := n.addCandidate(testBond/2, 12)
		n.advanceBlocks(50)
		n.expectStatus(leaver, StatusAwaitingReplacement)
		n.expectStatus(candidate, StatusAwaitingApproval)

		n.holdsRotation = true
		n.applyAsOwners(n.nodes[12:18], n.newApproval(candidate, testBond/2))
		n.advanceBlocks(50)
		n.expectStatus(leaver, StatusRotatingOut)
		n.expectStatus(candidate, StatusJoining)
		if n.Collateral() != 11*testBond+testBond/2 || n.Active().Collateral != 12*testBond {
			t.Errorf("collateral during the rotation is %d, expected the lower of the two sets'", n.Collateral())
		}

		n.holdsRotation = false
		n.advanceBlocks(1 + ledger.FinalityDepth + 30)
		n.expectStatus(leaver, StatusUnbonding)
		n.advanceBlocks(1)
		if _, found := n.FindOperator(leaver.owner); found || n.balances[leaver.owner][bondAsset] != 11*testBond {
			t.Errorf("after unbonding: registered %t, balance %d", found, n.balances[leaver.owner][bondAsset])
		}
	})
}

func TestLeaversNeverTakeTheLiveThresholdAway(t *testing.T) {
	runWithoutLeaveMargin(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 30)
		setDown(n.nodes[:8], true)
		n.advanceBlocks(30)
		n.applyAsOwners(n.nodes[25:], protocol.Unbond{})
		n.advanceBlocks(5)
		n.expectSignerCount(27) // 19 live of 27 reach the threshold; 18 of 26 would not.
	})
}

func TestLargestHundredAreElectedAndTiesKeepTheSigner(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 100)
		tied, larger := n.addCandidate(testBond, 71), n.addCandidate(testBond+1, 71)
		larger.isDown = true
		n.advanceBlocks(12)
		n.expectStatus(larger, StatusAwaitingHeartbeat)
		larger.isDown = false
		n.advanceBlocks(12)
		n.expectStatus(tied, StatusEligible)
		n.expectStatus(larger, StatusSigner)
		n.expectSignerCount(100)
	})
}

func TestChangedBondRotatesAtMostOncePerInterval(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: 9 * testBond})
		n.applyAsOwners(n.nodes, n.newApproval(n.nodes[0], 10*testBond))
		n.advanceBlocks(1200)
		before := n.Active().GetWeight(n.nodes[0].owner)
		n.advanceBlocks(1)
		if after := n.Active().GetWeight(n.nodes[0].owner); before != testBond || after != 2*testBond {
			t.Errorf("weight goes from %d to %d, expected the bond and then twice the median", before, after)
		}
	})
}

func TestKeyReplacement(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 25)
		node, oldKey, newKey := n.nodes[0], n.nodes[0].key, ledger.NewPrivateKey(ledger.Seed{9, 9})
		operation := protocol.NewSetSigningKey(testChainID, node.owner, newKey)
		n.expectReason(n.nodes[1].owner, operation, protocol.ReasonInvalidKeyProof)
		n.expectReason(n.nodes[1].owner, operation, protocol.ReasonRateLimited)
		n.expectReason(oldKey.Address(), operation, protocol.ReasonNotOperator)
		n.mustApply(node.owner, operation)
		n.expectReason(n.nodes[2].owner, protocol.NewSetSigningKey(testChainID, n.nodes[2].owner, newKey),
			protocol.ReasonKeyInUse)
		n.expectReason(n.nodes[3].owner, protocol.NewSetSigningKey(testChainID, n.nodes[3].owner, oldKey),
			protocol.ReasonKeyInUse)
		node.key = newKey
		n.sendHeartbeat(node)
		n.advanceBlocks(2)
		if !slices.Contains(n.Active().Members, Member{Owner: node.owner, SigningKey: newKey.PublicKey(), Bond: testBond}) {
			t.Error("the new key is not elected after its confirmation")
		}
		for _, sender := range []ledger.Address{oldKey.Address(), node.owner} {
			n.expectReason(sender, protocol.Heartbeat{StateHash: computeTestHash(0)}, protocol.ReasonNotOperator)
		}
	})
}

func TestNamingTheCurrentKeyAgainChangesNothing(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		node, before := n.nodes[0], n.AppendTo(nil)
		n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, node.key))
		if !slices.Equal(before, n.AppendTo(nil)) {
			t.Error("the state changed")
		}
	})
}

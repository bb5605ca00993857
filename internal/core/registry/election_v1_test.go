package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

func TestVersion1LaggingMembersConfirmAtTheirUsualInterval(t *testing.T) {
	n := newNetworkV1(t, 26)
	setLag(n.nodes[:20], 9)
	n.advanceBlocks(12)
	n.mustApply(n.nodes[25].owner, protocol.Unbond{})
	n.advanceBlocks(11)
	n.expectStatus(n.nodes[25], StatusUnbonding)
}

func TestVersion1LaggingSignersAreRemovedUpToTheMarginAndReturn(t *testing.T) {
	n := newNetworkV1(t, 100)
	n.advanceBlocks(20)
	setLag(n.nodes[:30], 4)
	n.advanceBlocks(25)
	n.expectSignerCount(93) // 70 healthy of 93 is the largest set above 75%.
	n.advanceBlocks(250)
	n.expectSignerCount(93)
	setLag(n.nodes[:30], 0)
	n.advanceBlocks(25)
	n.expectSignerCount(93)
	n.advanceBlocks(20)
	n.expectSignerCount(100)
}

func TestVersion1SilentAndDivergedSignersAreRemovedOnlyNearTheThreshold(t *testing.T) {
	n := newNetworkV1(t, 40)
	setDown(n.nodes[:9], true)
	n.advanceBlocks(100)
	n.expectSignerCount(40)
	n.nodes[9].hasWrongHash, n.nodes[10].hasWrongHash = true, true
	n.advanceBlocks(25)
	n.expectSignerCount(38)
	n.expectStatus(n.nodes[0], StatusCoolingDown)
}

func TestVersion1AdmitsWithMoreThanHalfOfTheWeight(t *testing.T) {
	n := newNetworkV1(t, 26)
	half, majority := n.addCandidate(testBond, 13), n.addCandidate(testBond, 14)
	n.advanceBlocks(15)
	n.expectStatus(half, StatusAwaitingApproval)
	n.expectStatus(majority, StatusSigner)
}

func TestVersion1LeaversDoNotHandCustodyToDivergedSigners(t *testing.T) {
	n := newNetworkV1(t, 30)
	for _, node := range n.nodes[:8] {
		node.hasWrongHash = true
	}
	n.advanceBlocks(10)
	n.applyAsOwners(n.nodes[25:], protocol.Unbond{})
	n.advanceBlocks(2)
	if _, healthyWeight := n.SumWeights(n.Active()); healthyWeight < n.Active().Authority.Threshold {
		t.Errorf("the signers with the right state have weight %d, below the threshold", healthyWeight)
	}
	n.expectStatus(n.nodes[25], StatusAwaitingReplacement)
	n.expectStatus(n.nodes[29], StatusUnbonding)
}

package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestInvalidOperationsAreRejectedWithTheirReason(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		owner, signer, newKey := n.nodes[0].owner, n.nodes[0].key.Address(), n.addNode().key
		n.expectReason(owner, protocol.Bond{}, protocol.ReasonInvalidAmount)
		n.expectReason(signer, protocol.Bond{Amount: 1}, protocol.ReasonKeyInUse)
		n.expectReason(signer, protocol.SetEndpoint{Endpoint: "no port"}, protocol.ReasonInvalidEndpoint)
		n.expectReason(signer, protocol.Heartbeat{}, protocol.ReasonInvalidHeartbeat)
		n.expectReason(signer, protocol.Heartbeat{FinalHeight: n.height, StateHash: ledger.Hash{1}}, protocol.ReasonInvalidHeartbeat)
		n.expectReason(signer, protocol.PriceFeed{Prices: []uint64{1}}, protocol.ReasonUnknownMarket)
		n.expectReason(signer, protocol.PriceFeed{Prices: []uint64{5: protocol.AmountMax + 1}}, protocol.ReasonInvalidPrice)

		n.balances.Credit(newKey.Address(), bondAsset, testBond)
		n.mustApply(newKey.Address(), protocol.Bond{Amount: n.parameters[protocol.BondMin]})
		n.expectStatus(&testNode{owner: newKey.Address()}, StatusNoSigningKey)
		n.expectReason(newKey.Address(), protocol.SetSigningKey{}, protocol.ReasonInvalidKeyProof)
		n.expectReason(owner, protocol.NewSetSigningKey(testChainID, owner, newKey), protocol.ReasonKeyInUse)
		_, found := n.FindOperatorByKey(ledger.PublicKey{})
		require.Equal(t, false, found)
		n.restoreSnapshot()
		n.expectReason(ledger.PublicKey{}.Address(), protocol.SetEndpoint{Endpoint: "node.example:1"}, protocol.ReasonNotOperator)
	})
}

func TestBallotAmountsAreAtMostAmountMax(t *testing.T) {
	n := newUnitNetwork(t, 3)
	owner := n.nodes[0].owner
	n.expectReason(owner, protocol.ApproveBond{Owner: owner, Bond: protocol.AmountMax + 1}, protocol.ReasonInvalidAmount)
	vote := protocol.MarketVote{Rules: protocol.MarketRules{TickSize: 1, LotSize: protocol.AmountMax, OrderValueMin: 1}, ActivationHeight: 9}
	n.mustApply(owner, vote)
	vote.Rules.LotSize++
	n.expectReason(owner, vote, protocol.ReasonInvalidVote)
}

func TestNewKeyInheritsNoHealthAndTheElectedKeyCanReturn(t *testing.T) {
	n := newUnitNetwork(t, 3)
	node, newKey := n.nodes[0], n.addNode().key
	n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: 3})
	n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, newKey))
	operator, _ := n.FindOperatorByKey(newKey.PublicKey())
	require.Equal(t, Silent, n.GetHealth(operator))
	require.Equal(t, 0, operator.SupportedRulesVersion)
	n.advanceBlocks(1)
	n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, node.key))
}

func TestOnlyBondsThatCanCauseARotationAreRateLimited(t *testing.T) {
	n := newUnitNetwork(t, 3)
	n.advanceBlocks(2 * rotationRequestBlocks) // An idle period adds no requests.
	approved, unapproved := n.addCandidate(1, 3), n.addCandidate(1, 0)
	n.advanceBlocks(1)
	signer, leaver := n.nodes[0], n.nodes[1]
	for node, expectedCount := range map[*testNode]int{signer: 20, unapproved: 20, leaver: 12, approved: 12} {
		acceptedCount := 0
		for range 20 {
			if node == leaver {
				n.Apply(node.owner, protocol.Unbond{}, n.balances)
			}
			if n.Apply(node.owner, protocol.Bond{Amount: 1}, n.balances) == protocol.ReasonNone {
				acceptedCount++
			}
		}
		require.Equal(t, expectedCount, acceptedCount)
	}
}

func TestFullRegistryDisplacesOnlyTheSmallestUnapprovedBond(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 1)
		for len(n.Operators()) < OperatorsMax {
			n.mustApply(n.addNode().owner, protocol.Bond{Amount: testBond})
		}
		n.mustApply(n.nodes[1].owner, protocol.Bond{Amount: 1})
		n.mustApply(n.nodes[2].owner, protocol.NewSetSigningKey(testChainID, n.nodes[2].owner, n.nodes[2].key))
		successor := n.addNode()
		n.mustApply(successor.owner, protocol.Bond{Amount: testBond + 1})
		require.Equal(t, true, n.getOperator(n.nodes[2]) == nil)
		n.expectReason(successor.owner, protocol.NewSetSigningKey(testChainID, successor.owner, successor.key), protocol.ReasonRateLimited)
		for _, node := range n.nodes {
			n.Apply(n.nodes[0].owner, n.newApproval(node, testBond), n.balances)
		}
		n.advanceBlocks(1)
		n.expectReason(n.addNode().owner, protocol.Bond{Amount: 2 * testBond}, protocol.ReasonOperatorsFull)
	})
}

func TestUnapprovedCandidateLeavesAtOnceAndItsKeyLosesControl(t *testing.T) {
	n := newUnitNetwork(t, 3)
	candidate := n.addCandidate(1, 0)
	n.mustApply(candidate.owner, protocol.Unbond{})
	n.advanceBlocks(1)
	require.Equal(t, 10*testBond, n.balances[candidate.owner][bondAsset])
	n.mustApply(candidate.owner, protocol.Bond{Amount: 1})
	n.expectReason(candidate.key.Address(), protocol.AnnounceSupport{}, protocol.ReasonNotOperator)
}

func TestJoinerOfAnOutstandingRotationNeitherRaisesTheLimitNorUnbonds(t *testing.T) {
	n := newUnitNetwork(t, 3)
	n.holdsRotation = true
	joiner := n.addCandidate(1, 3)
	n.advanceBlocks(12)
	n.mustApply(joiner.owner, protocol.Unbond{})
	n.advanceBlocks(3)
	require.Equal(t, []uint64{2, 1}, []uint64{n.Pending().Collateral, n.Collateral()})
	require.Equal(t, 0, n.getOperator(joiner).ReleaseHeight)
}

func TestLeaverReceivesTheFeesUpToItsRotationWithItsBond(t *testing.T) {
	n := newUnitNetwork(t, 3)
	n.fees[0] = 30
	n.mustApply(n.nodes[0].owner, protocol.Unbond{})
	n.advanceBlocks(1)
	n.expectReason(n.nodes[0].owner, protocol.ClaimFees{}, protocol.ReasonNoFees)
	n.advanceBlocks(40)
	require.Equal(t, [protocol.AssetsMax]uint64{0: 10, bondAsset: 10*testBond + 1}, n.balances[n.nodes[0].owner])
}

func TestExpelledSignerKeepsItsWeightWhileSignersMinRetainsIt(t *testing.T) {
	n := newNetwork(t, 4)
	n.applyAsOwners(n.nodes[:3], protocol.Expel{Owner: n.nodes[3].owner})
	n.setParameter(protocol.ThresholdBasisPoints, 7_100)
	n.advanceBlocks(2)
	require.Equal(t, []uint64{1, testBond}, []uint64{n.Active().Version, n.Active().GetWeight(n.nodes[3].owner)})
}

func TestEarliestLeaverIsReplacedFirst(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 4)
		for _, node := range n.nodes[:2] {
			n.mustApply(node.owner, protocol.Unbond{})
			n.advanceBlocks(1)
		}
		n.addCandidate(testBond, 4)
		n.advanceBlocks(12)
		n.expectStatus(n.nodes[0], StatusUnbonding)
		n.expectStatus(n.nodes[1], StatusAwaitingReplacement)
	})
}

// The threshold is live only with the leaver, and the candidate would be signer 101.
func TestRetainedLeaverCountsTowardTheMaximumOfSigners(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, protocol.SignersMax)
		setDown(n.nodes[71:], true)
		n.advanceBlocks(26)
		n.applyAsOwners(n.nodes[:5], protocol.Unbond{})
		for range 5 {
			candidate := n.addCandidate(n.parameters[protocol.BondMin], 71)
			n.sendHeartbeat(candidate)
		}
		n.advanceBlocks(3)
		n.expectSignerCount(protocol.SignersMax)
	})
}

func TestAdmissionCountsForExactlyTheNoticePeriod(t *testing.T) {
	n := newUnitNetwork(t, 20)
	addHealthyCandidate := func() { n.sendHeartbeat(n.addCandidate(1, 20)) }
	n.advanceBlocks(10)
	addHealthyCandidate()
	n.advanceBlocks(2)
	addHealthyCandidate()
	addHealthyCandidate()
	for _, expected := range []int{21, 22, 22, 22, 23} {
		n.advanceBlocks(1)
		n.expectSignerCount(expected)
	}
	require.Equal(t, []uint64{14, 17}, n.admissionHeights)
}

func TestReweightIntervalStartsAtTheLastElection(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		n.setParameter(protocol.ReweightIntervalBlocks, 10)
		for range 30 {
			n.applyAsOwners(n.nodes, n.newApproval(n.nodes[0], 2*testBond))
			n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: 1})
			n.advanceBlocks(1)
		}
		require.Equal(t, []uint64{3, 33}, []uint64{n.Active().Version, n.Active().ElectedHeight})
	})
}

func TestSetThatShrinksBelowItsRecentAdmissionsAdmitsNobody(t *testing.T) {
	n := newNetworkWith(t, repeatBond(20, testBond), parameterValues{protocol.SignersMin: 1, protocol.NoticeBlocks: 100})
	n.addCandidate(testBond, 20)
	last := n.addCandidate(testBond, 20)
	n.advanceBlocks(15)
	n.applyAsOwners(n.nodes[:21], protocol.Unbond{})
	n.advanceBlocks(3)
	candidate := n.addCandidate(testBond, 0)
	n.mustApply(last.owner, n.newApproval(candidate, testBond))
	n.advanceBlocks(15)
	n.expectStatus(candidate, StatusEligible)
}

func TestOwnerKeyCannotAnnounceSupport(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 1)
		n.Apply(n.nodes[0].owner, protocol.AnnounceSupport{RulesVersion: 2}, n.balances)
		require.Equal(t, 0, n.getOperator(n.nodes[0]).SupportedRulesVersion)
	})
}

func TestOnlyVersion4StoresCrossRates(t *testing.T) {
	operation := protocol.SetCrossRates{Rates: []protocol.CrossRate{5: {BidPrice: 7, IsConfigured: true}}}
	for version := uint64(1); version <= 3; version++ {
		n := newNetworkWith(t, repeatBond(1, testBond), parameterValues{protocol.RulesVersion: version})
		n.expectReason(n.nodes[0].key.Address(), operation, protocol.ReasonMalformedOperation)
	}
	n := newNetwork(t, 1)
	n.expectReason(n.nodes[0].owner, operation, protocol.ReasonNotOperator)
	n.expectReason(n.nodes[0].key.Address(), protocol.SetCrossRates{}, protocol.ReasonUnknownMarket)
	n.mustApply(n.nodes[0].key.Address(), operation)
	n.advanceBlocks(1)
	n.restoreSnapshot()
	require.Equal(t, operation.Rates, n.getOperator(n.nodes[0]).CrossRates)
}

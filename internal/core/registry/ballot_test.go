package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCoalitionCompletesOnlyOneOfTheOldBallots(t *testing.T) {
	for _, isExpulsion := range []bool{true, false} {
		for _, gapBlocks := range []int{0, 1} {
			n := newNetworkWith(t, repeatBond(30, testBond), parameterValues{protocol.ReweightIntervalBlocks: 1})
			coalition, expectedWeight := n.nodes[12:], uint64(31*testBond)
			n.applyAsOwners(coalition, protocol.Bond{Amount: testBond})
			var ballots []protocol.Operation
			for index := range 5 {
				ballot := n.newApproval(coalition[index], 2*testBond)
				if isExpulsion {
					ballot = protocol.Expel{Owner: n.nodes[7+index].owner}
					expectedWeight = 29 * testBond
				}
				ballots = append(ballots, ballot)
				n.applyAsOwners(n.nodes[:4], ballot)
				n.restoreSnapshot()
			}
			for _, ballot := range ballots {
				n.applyAsOwners(coalition, ballot)
				n.advanceBlocks(gapBlocks)
			}
			n.advanceBlocks(10)
			require.Equal(t, expectedWeight, n.Elected().TotalWeight)
		}
	}
}

func TestBallotsSentTogetherPassAcrossAnyBlockBoundary(t *testing.T) {
	const voterCount, raiseCount = 4, 3
	for boundary := range voterCount * raiseCount {
		n := newNetwork(t, voterCount)
		n.applyAsOwners(n.nodes, protocol.Bond{Amount: 1})
		for index := range voterCount * raiseCount {
			if index == boundary {
				n.restoreSnapshot()
			}
			n.mustApply(n.nodes[index%voterCount].owner, n.newApproval(n.nodes[raiseCount-1-index/voterCount], testBond+1))
		}
		n.advanceBlocks(1)
		for _, raiser := range n.nodes[:raiseCount] {
			require.Equal(t, testBond+1, n.getOperator(raiser).ApprovedBond)
		}
	}
}

func TestVoterConsentsToTheSumOfItsBallotsOfOneBlock(t *testing.T) {
	n := newNetwork(t, 30)
	for _, voter := range n.nodes[:22] {
		n.mustApply(voter.owner, protocol.Expel{Owner: n.nodes[28].owner})
		n.mustApply(voter.owner, protocol.Expel{Owner: n.nodes[29].owner})
		n.restoreSnapshot()
	}
	n.advanceBlocks(3)
	n.expectSignerCount(28)
}

func TestBallotsOfEveryKindExpire(t *testing.T) {
	for ageBlocks, expected := range map[int]bool{ballotLifetimeBlocks - 1: true, ballotLifetimeBlocks: false} {
		n := newNetwork(t, 2)
		n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: 1})
		castBallots := func(voter *testNode) {
			n.mustApply(voter.owner, n.newApproval(n.nodes[0], testBond+1))
			n.mustApply(voter.owner, protocol.Expel{Owner: n.nodes[1].owner})
			n.mustApply(voter.owner, protocol.Vote{Parameter: protocol.BondMin, Value: 1, ActivationHeight: 1 << 30})
			n.mustApply(voter.owner, protocol.MarketVote{Rules: n.GetMarketRules(0), ActivationHeight: 1 << 30})
			n.restoreSnapshot()
		}
		castBallots(n.nodes[0])
		n.advanceBlocks(ageBlocks - 1)
		castBallots(n.nodes[1])
		require.Equal(t, expected, n.getOperator(n.nodes[0]).ApprovedBond > testBond)
		require.Equal(t, expected, n.getOperator(n.nodes[1]).IsLeaving())
		require.Equal(t, expected, len(n.ScheduledChanges()) == 1)
		require.Equal(t, expected, len(n.ScheduledMarketChanges()) == 1)
	}
}

func TestVersion1BallotsNeverExpire(t *testing.T) {
	n := newNetworkV1(t, 2)
	vote := protocol.Vote{Parameter: protocol.BondMin, Value: 1, ActivationHeight: 1 << 30}
	n.mustApply(n.nodes[0].owner, vote)
	n.advanceBlocks(ballotLifetimeBlocks)
	n.mustApply(n.nodes[1].owner, vote)
	n.advanceBlocks(1)
	require.Equal(t, []protocol.Vote{vote}, n.ScheduledChanges())
}

func TestApprovalCoversOnlyWhatIsBondedWhenItPasses(t *testing.T) {
	n := newNetwork(t, 3)
	raiser := n.nodes[0]
	n.applyAsOwners(n.nodes, n.newApproval(raiser, 2*testBond))
	for range 2 {
		n.advanceBlocks(1)
		n.mustApply(raiser.owner, protocol.Bond{Amount: 7})
		n.advanceBlocks(1)
		require.Equal(t, testBond+7, n.getOperator(raiser).GetCountedBond())
	}
}

func TestApprovalLapsesUnlessTheCandidateIsReady(t *testing.T) {
	n := newNetworkWith(t, repeatBond(1, testBond), parameterValues{protocol.NoticeBlocks: 2 * ballotLifetimeBlocks})
	seated, waiting, absent := n.addCandidate(testBond, 1), n.addCandidate(testBond, 1), n.addCandidate(testBond, 1)
	setDown(n.nodes[2:], true)
	n.advanceBlocks(20)
	waiting.isDown = false
	n.restoreSnapshot()
	n.advanceBlocks(ballotLifetimeBlocks - 21)
	n.expectStatus(absent, StatusAwaitingHeartbeat)
	n.advanceBlocks(1)
	n.expectStatus(absent, StatusAwaitingApproval)
	n.expectStatus(waiting, StatusEligible)
	n.expectStatus(seated, StatusSigner)
}

func TestEachParameterHasItsVoteRule(t *testing.T) {
	type values = []uint64
	for parameter, test := range map[protocol.Parameter]struct{ immediate, withNotice, refused values }{
		protocol.MakerFeeBasisPoints:        {values{0, 110}, values{111}, nil},
		protocol.TakerFeeBasisPoints:        {values{25, 120}, values{121}, nil},
		protocol.AccountShareBasisPoints:    {values{1_250, 5_000}, values{1_249, 5_001}, nil},
		protocol.PriceBandBasisPoints:       {values{500, 2_000}, values{499, 2_001}, nil},
		protocol.SilenceBlocks:              {values{30, 120}, values{29, 121}, nil},
		protocol.CooldownBlocks:             {values{100, 400}, values{99, 401}, nil},
		protocol.ReweightIntervalBlocks:     {values{600, 2_400}, values{599, 2_401}, nil},
		protocol.CustodyCap:                 {values{1, 0}, nil, nil},
		protocol.LagBlocksMax:               {values{2, 12}, nil, nil},
		protocol.PayoutQueueMax:             {nil, values{199_999}, values{200_001}},
		protocol.HeartbeatIntervalBlocks:    {nil, values{9}, values{11}},
		protocol.CheckpointIntervalBlocks:   {nil, values{9}, values{11}},
		protocol.SnapshotIntervalBlocks:     {nil, values{999}, values{1_001}},
		protocol.SnapshotIntervalOperations: {nil, values{499_999}, values{500_001}},
		protocol.FeedFreshBlocks:            {nil, values{39}, values{41}},
		protocol.MarginBasisPoints:          {nil, values{501}, values{499}},
		protocol.AccountsMax:                {nil, values{1}, values{2_000_001}},
		protocol.OrdersMax:                  {nil, values{1}, values{3_000_001}},
		protocol.CustodyCapBasisPoints:      {nil, values{0, 20_000}, values{10_000_001}},
		protocol.ClosingNoticeBlocks:        {nil, values{864_001}, values{863_999}},
		protocol.VenueClosed:                {values{0}, nil, values{1, 2}},
		protocol.WeightMax:                  {nil, values{1}, nil},
		protocol.OperationFee:               {nil, values{1}, nil},
		protocol.WithdrawalFee:              {nil, values{1}, nil},
	} {
		t.Run(parameter.String(), func(t *testing.T) {
			n := newNetwork(t, 1)
			// Each value takes effect, which must not widen the range of the next vote.
			for _, value := range test.immediate {
				n.expectVoteReason(parameter, value, 1, protocol.ReasonNone)
				n.advanceBlocks(1)
				require.Equal(t, value, n.parameters[parameter])
			}
			for _, value := range test.withNotice {
				n.expectVoteReason(parameter, value, testNoticeBlocks-1, protocol.ReasonInvalidVote)
				n.expectVoteReason(parameter, value, testNoticeBlocks, protocol.ReasonNone)
			}
			for _, value := range test.refused {
				n.expectVoteReason(parameter, value, testNoticeBlocks, protocol.ReasonInvalidVote)
			}
		})
	}
}

func (n *network) expectVoteReason(parameter protocol.Parameter, value, delayBlocks uint64, expected protocol.Reason) {
	n.t.Helper()
	n.expectReason(n.nodes[0].owner, protocol.Vote{Parameter: parameter, Value: value, ActivationHeight: n.height + delayBlocks}, expected)
}

func TestReturnTowardTheGenesisValueNeedsNoNotice(t *testing.T) {
	for parameter, values := range map[protocol.Parameter][2]uint64{
		protocol.TakerFeeBasisPoints: {900, 800}, protocol.PriceBandBasisPoints: {9_000, 8_000}, protocol.CooldownBlocks: {1, 2},
	} {
		n := newNetwork(t, 1)
		n.expectVoteReason(parameter, values[0], testNoticeBlocks, protocol.ReasonNone)
		n.advanceBlocks(testNoticeBlocks)
		n.expectVoteReason(parameter, values[1], 1, protocol.ReasonNone)
	}
}

func TestActivationRestoresTheGenesisBounds(t *testing.T) {
	n := newNetworkV1(t, 25)
	expected := n.Parameters()
	for parameter, value := range (parameterValues{
		protocol.ThresholdBasisPoints: 5_000, protocol.UnbondingBlocks: 1, protocol.SignersMin: 1, protocol.FeedFreshBlocks: 999,
	}) {
		n.applyAsOwners(n.nodes, protocol.Vote{Parameter: parameter, Value: value, ActivationHeight: 2})
	}
	for parameter, value := range (parameterValues{protocol.RulesVersion: 2, protocol.MarginBasisPoints: 600, protocol.BondMin: 7}) {
		n.applyAsOwners(n.nodes, protocol.Vote{Parameter: parameter, Value: value, ActivationHeight: 10})
		expected[parameter] = value
	}
	n.advanceBlocks(8)
	require.Equal(t, true, n.canMoveCoins(n.nodes[:13]))
	n.advanceBlocks(5)
	require.Equal(t, expected, n.Parameters())
	require.Equal(t, false, n.canMoveCoins(n.nodes[:17]))
}

func TestPriceRisesWithAQuorumAndFallsWithTheMedian(t *testing.T) {
	n := newNetwork(t, 25)
	for _, step := range []struct{ senderCount, price, expected uint64 }{
		{25, 4_100, 4_100}, {16, 4_000_000, 4_100}, {17, 9_000, 9_000}, {12, 400, 4_100}, {13, 400, 400},
	} {
		n.applyAsOwners(n.nodes[:step.senderCount], protocol.PriceFeed{Prices: []uint64{step.price, 1, 0, 0, 0, 0}})
		n.advanceBlocks(1)
		require.Equal(t, step.expected, n.Prices()[0])
	}
}

func TestKeyWithoutAHealthyNodeIsNotSeated(t *testing.T) {
	n := newNetwork(t, 30)
	for index, node := range n.nodes[22:] {
		n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, ledger.NewPrivateKey(ledger.Seed{9, byte(index)})))
	}
	n.mustApply(n.nodes[0].owner, protocol.Unbond{})
	n.advanceBlocks(5)
	n.expectSignerCount(29)
	for _, node := range n.nodes[1:] {
		member, _ := n.Active().FindMember(node.owner)
		require.Equal(t, node.key.PublicKey(), member.SigningKey)
	}
}

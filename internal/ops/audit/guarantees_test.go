package audit

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sendAsOwners produces a block in which the owners of the first ownerCount operators send operation.
func (f *fixture) sendAsOwners(ownerCount int, operation protocol.Operation) {
	var transactions []ledger.IncludedTransaction
	for index := range ownerCount {
		transactions = append(transactions, f.NewOperations(replaytest.OwnerKey(index).Address(), operation))
	}
	f.produceBlock(transactions...)
}

func (f *fixture) settleBlocks(count int) {
	for range count {
		// One batch a block leaves the others unpaid after a rotation.
		batches := f.signBatches()
		f.produceBlock(batches[:min(1, len(batches))]...)
	}
}

func (f *fixture) raiseFirstBond() {
	transfer := protocol.TransferToken{Asset: replaytest.KAL, Amount: 1_000, To: replaytest.OwnerKey(0).Address()}
	f.produceBlock(f.NewOperations(alice, transfer))
	f.sendAsOwners(1, protocol.Bond{Amount: 1_000})
}

// Rules version 1 stands in for a state machine that breaks the guarantees.
func TestBrokenGuaranteeIsReported(t *testing.T) {
	rulesV1.hasGuarantees = true
	t.Cleanup(func() { rulesV1.hasGuarantees = false })
	for expected, play := range map[string]func(*fixture){
		"G1 a threshold approved only 5000.000 KAL": (*fixture).raiseFirstBond,
		"G2 worth 10000.000 KAL, but a theft may forfeit only 7000.001": func(f *fixture) {
			f.fillLimit()
			f.sendAsOwners(2, protocol.Unbond{})
		},
		"G2 unbonding_blocks is 1": func(f *fixture) {
			f.sendAsOwners(3, protocol.Vote{Parameter: protocol.UnbondingBlocks, Value: 1, ActivationHeight: 30})
		},
		"G2 after 4 blocks of notice": func(f *fixture) {
			f.sendAsOwners(3, protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: 5})
		},
		"G3 neither left nor was expelled": func(f *fixture) { f.silentNodeCount = 1 },
	} {
		t.Run(expected, func(t *testing.T) {
			for version, violations := range map[uint64][]string{1: {expected}, 2: nil} {
				genesis := replaytest.NewGenesis(operatorCount, 2)
				genesis.Parameters[protocol.RulesVersion] = version
				genesis.Parameters[protocol.SignersMin] = 2
				genesis.Parameters[protocol.ReweightIntervalBlocks] = 10
				genesis.Parameters[protocol.NoticeBlocks] = 20
				genesis.Parameters.ResetUndefined()
				f := newFixtureAt(t, genesis)
				play(f)
				f.settleBlocks(80)
				f.expectViolations(Conditions{}, violations...)
			}
		})
	}
}

func TestDecisionsOfAThresholdAndSuspensionBreakNoGuarantee(t *testing.T) {
	f := newFixtureAt(t, replaytest.NewGenesis(12, 2))
	f.raiseFirstBond()
	f.sendAsOwners(9, protocol.ApproveBond{Owner: replaytest.OwnerKey(0).Address(), Bond: replaytest.Bond + 1_000})
	f.sendAsOwners(9, protocol.Expel{Owner: replaytest.OwnerKey(11).Address()})
	f.sendAsOwners(9, protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: 20})
	f.settleBlocks(5)
	f.silentNodeCount = 3
	f.settleBlocks(80)
	report := f.expectViolations(Conditions{})
	if report.SignerCount != 11 || report.SuspendedCount != 1 {
		t.Errorf("%d of %d signers are suspended, expected 1 of 11", report.SuspendedCount, report.SignerCount)
	}
	evidence := report.Evidence
	if ratio := evidence.G1.ThresholdToElectedRatioMin; ratio < 0.63 || ratio > 0.64 || evidence.G2.ParameterChangeCount != 1 ||
		evidence.G3.EndedSeatCount != 1 || evidence.G3.SuspensionBlockCount == 0 ||
		f.Custody.getActiveSet().ElectedWeight != 11*replaytest.Bond+1_000 {
		t.Errorf("evidence is %+v", evidence)
	}
	excessive := *f.Custody.getActiveSet()
	excessive.ActiveWeight -= replaytest.Bond
	f.checkControl(f.Custody.getActiveSet(), &excessive)
	f.expectViolations(Conditions{}, "G1 suspends weight")
}

// Owner 0 approves the bonds of operators 0 and 2 together, and never that of operator 1. The first two pass in one block, and the
// third then passes with that ballot. Rules version 3 stands in for a state machine that counts it.
func TestBallotThatASecondDecisionVoidedIsReported(t *testing.T) {
	original := rulesV3
	t.Cleanup(func() { rulesV3 = original })
	play := func(version uint64) *fixture {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.RulesVersion] = version
		f := newFixtureAt(t, genesis)
		newApproval := func(voter, subject int) ledger.IncludedTransaction {
			return f.NewOperations(replaytest.OwnerKey(voter).Address(), protocol.ApproveBond{Owner: replaytest.OwnerKey(subject).Address(), Bond: replaytest.Bond + 1})
		}
		for index := range 3 {
			owner := replaytest.OwnerKey(index).Address()
			f.produceBlock(f.NewOperations(alice, protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: owner}), f.NewOperations(owner, protocol.Bond{Amount: 1}))
		}
		f.produceBlock(newApproval(0, 0), newApproval(0, 2))
		f.produceBlock(newApproval(1, 0), newApproval(2, 0), newApproval(1, 1), newApproval(2, 1), newApproval(3, 1))
		f.produceBlock(newApproval(1, 2), newApproval(2, 2))
		return f
	}
	play(3).expectViolations(Conditions{})
	play(protocol.SupportedRulesVersion).expectViolations(Conditions{})
	rulesV3.findVoidBallots = currentRules.findVoidBallots
	play(3).expectViolations(Conditions{}, "G1 not all have a threshold of valid ballots")
}

func TestParameterChangeWithoutAThresholdIsReported(t *testing.T) {
	f := newFixture(t)
	f.modifyEvents = func(events *event.Block) { events.Rejections = []event.Rejection{{Reason: protocol.ReasonInvalidVote}} }
	f.sendAsOwners(3, protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: 5})
	f.produceEmptyBlocks(5)
	f.expectViolations(Conditions{}, "G2 without the votes of a threshold")
}

// RULES-5.
func TestLateVoteForAReplacedDecisionStillCounts(t *testing.T) {
	f := newFixture(t)
	first := protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 21, ActivationHeight: 20}
	second := protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 22, ActivationHeight: 20}
	newVote := func(owner int, vote protocol.Vote) ledger.IncludedTransaction {
		return f.NewOperations(replaytest.OwnerKey(owner).Address(), vote)
	}
	f.sendAsOwners(3, first)
	f.produceBlock(newVote(0, second), newVote(1, second), newVote(2, second), newVote(3, first))
	f.sendAsOwners(2, first)
	f.settleBlocks(20)
	f.expectViolations(Conditions{})
	if fee := f.getRegistry().GetParameter(protocol.TakerFeeBasisPoints); fee != first.Value {
		t.Errorf("the fee is %d, expected %d", fee, first.Value)
	}
}

func TestApprovalBetweenTheVotesOnAParameterVoidsNone(t *testing.T) {
	f := newFixture(t)
	f.raiseFirstBond()
	vote := protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: 20}
	f.sendAsOwners(2, vote)
	f.sendAsOwners(3, protocol.ApproveBond{Owner: replaytest.OwnerKey(0).Address(), Bond: replaytest.Bond + 1_000})
	f.produceBlock(f.NewOperations(replaytest.OwnerKey(2).Address(), vote))
	f.settleBlocks(20)
	if count := f.expectViolations(Conditions{}).Evidence.G2.ParameterChangeCount; count != 1 {
		t.Errorf("%d parameters changed, expected 1", count)
	}
}

func TestStalePriceIsReported(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.FeedFreshBlocks] = 40
	f := newFixtureAt(t, genesis)
	f.produceEmptyBlocks(44)
	f.produceBlock(f.newPriceFeeds(1_000)...)
	f.produceEmptyBlocks(41)
	var text strings.Builder
	f.expectViolations(Conditions{}).WriteText(&text)
	for _, expected := range []string{"UNCERTAIN", "stale in 7 blocks", "[40-44 85-86]"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("text lacks %q:\n%s", expected, &text)
		}
	}
	f.modifyEvents = func(events *event.Block) {
		events.Orders = []event.Order{{Market: replaytest.KALUSD, Side: protocol.Buy, Price: 1_000, Remaining: 1_000}}
	}
	f.produceBlock()
	f.expectViolations(Conditions{}, "P1 while the price was stale", "P1 order events sum to")
}

func TestDelayIsAttributedToWhatTheSignersShow(t *testing.T) {
	for _, test := range []struct {
		expected                          DelayCause
		silentCount, postCount, lagBlocks int
		hasFalsePost                      bool
	}{
		{expected: CauseOutage, silentCount: 2, postCount: 2},
		{expected: CauseLag, lagBlocks: 6, postCount: 2},
		{expected: CauseLag, lagBlocks: 1, postCount: 2},
		{expected: CausePartition, postCount: 3},
		{expected: CauseMissingSignatures, postCount: 2},
		{expected: CauseMissingSignatures, postCount: 3, hasFalsePost: true},
		{expected: CauseUnexplained},
	} {
		f := newFixture(t)
		f.requestWithdrawal()
		f.silentNodeCount = test.silentCount
		f.lagBlocks = uint64(test.lagBlocks)
		var posts []ledger.IncludedTransaction
		for index := range test.postCount {
			key, id := replaytest.SigningKey(index), f.Custody.Outstanding[0].ID
			posted := protocol.PostedSignature{BatchID: id, Signature: key.Sign(id)}
			if test.hasFalsePost && index == 0 {
				posted.Signature[0] ^= 1
			}
			post := f.NewOperations(key.Address(), protocol.PostSignatures{Signatures: []protocol.PostedSignature{posted}})
			post.Lane = protocol.LaneSignatures
			posts = append(posts, post)
		}
		f.produceBlock(posts...)
		f.settleBlocks(20)
		actual := f.expectViolations(Conditions{}).Evidence.P6.UnusedSlotsByCause
		if !maps.Equal(actual, map[DelayCause]int{test.expected: ledger.TransfersPerBlockMax}) {
			t.Errorf("%+v: the causes are %v", test, actual)
		}
	}
}

func TestFalseCheckpointIsReported(t *testing.T) {
	f := newFixture(t)
	f.produceBlock()
	f.requestWithdrawal()
	f.findBlock(1).Checkpoint.StateHash[0] ^= 1
	f.drainBatches()
	f.expectViolations(Conditions{}, "P4 other data than the state hash")
}

func TestDelegatedOperationNeedsAGrant(t *testing.T) {
	ask := protocol.Delegated{Account: alice, Operation: protocol.PlaceOrder{Side: protocol.Sell, Price: 5_000, Quantity: 1_000}}
	for _, end := range []protocol.Operation{protocol.RevokeTradeKey{Key: bob}, protocol.GrantTradeKey{Key: bob, ExpiryHeight: 1}} {
		f := newFixture(t)
		f.produceBlock(f.NewOperations(alice, protocol.GrantTradeKey{Key: bob, ExpiryHeight: 9}),
			f.NewOperations(bob, ask), f.NewOperations(alice, end))
		f.expectViolations(Conditions{})
		if f.chain.State().CountOrders() != 1 {
			t.Fatal("the delegated order does not rest")
		}
		f.modifyEvents = func(events *event.Block) { events.Rejections = nil }
		f.produceBlock(f.NewOperations(bob, ask))
		f.expectViolations(Conditions{}, "P3 without a valid trade key")
	}
}

func TestTradeWhileCustodyIsFrozenIsReported(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.FreezeBlocks] = 10
	f := newFixtureAt(t, genesis)
	f.requestWithdrawal()
	f.produceEmptyBlocks(8)
	for _, expected := range [][]string{nil, {"P6 orders were matched"}} {
		f.modifyEvents = func(events *event.Block) { events.Trades = make([]event.Trade, 1) }
		f.produceBlock()
		f.expectViolations(Conditions{}, expected...)
	}
}

func TestBidsMayReturnToTheirValueWhenThePriceBecameStale(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.FeedFreshBlocks] = 40
	f := newFixtureAt(t, genesis)
	f.produceBlock(f.NewDeposit(alice, replaytest.USD, 9_000, "buy 9 KAL @ 1"))
	f.produceEmptyBlocks(45)
	f.produceBlock(f.NewOperations(alice, protocol.CancelAll{Market: protocol.AllMarkets}))
	f.Auditor = require.Value(decodeState(genesis, bytes.NewReader(encodeAuditor(f.Auditor))))
	f.produceBlock(f.NewDeposit(bob, replaytest.USD, 9_000, "buy 9 KAL @ 1"))
	f.expectViolations(Conditions{})
	if held := f.Bids.HeldTotals[replaytest.USD]; held != 9_000 || !f.Prices.IsStale {
		t.Errorf("bids hold %d, expected 9000 at a stale price", held)
	}
}

func TestExpelledSignerMayStayWithASmallerBond(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.SignersMin] = operatorCount
	genesis.Parameters[protocol.ReweightIntervalBlocks] = 10
	f, owner := newFixtureAt(t, genesis), replaytest.OwnerKey(0).Address()
	f.sendAsOwners(operatorCount, protocol.Expel{Owner: owner})
	f.raiseFirstBond()
	f.sendAsOwners(operatorCount, protocol.ApproveBond{Owner: owner, Bond: replaytest.Bond / 2})
	f.settleBlocks(20)
	f.expectViolations(Conditions{})
	if bond := f.Custody.getActiveSet().findMember(owner).Bond; bond != replaytest.Bond/2 {
		t.Errorf("the counted bond is %d, expected %d", bond, replaytest.Bond/2)
	}
}

func TestLateRefundNamesALagThatIsNoExcuse(t *testing.T) {
	f := newFixture(t)
	f.evictTraders(1)
	f.lagBlocks = 1
	f.produceEmptyBlocks(refundDeadlineBlocks)
	f.expectViolations(Conditions{}, "P2 blocks [3 (lag) 4 (lag)")
}

func TestStalePriceCapsBidsInTheBlockThatActivatesVersion2(t *testing.T) {
	for _, test := range []struct {
		activationHeight, expectedHeld uint64
		feedCount                      int
	}{
		{activationHeight: 40, expectedHeld: 9_000},
		{activationHeight: 41},
		{activationHeight: 41, feedCount: 2},
		{activationHeight: 41, feedCount: 3, expectedHeld: 9_000},
	} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.RulesVersion] = 1
		genesis.Parameters[protocol.FeedFreshBlocks] = 40
		genesis.Parameters.ResetUndefined()
		f := newFixtureAt(t, genesis)
		f.sendAsOwners(operatorCount, protocol.Vote{Parameter: protocol.RulesVersion, Value: 2, ActivationHeight: test.activationHeight})
		f.produceEmptyBlocks(int(test.activationHeight) - 3)
		f.produceBlock(f.newPriceFeeds(1_000)[:test.feedCount]...)
		f.produceBlock(f.NewDeposit(alice, replaytest.USD, 9_000, "buy 9 KAL @ 1"))
		f.expectViolations(Conditions{})
		if held := f.Bids.HeldTotals[replaytest.USD]; held != test.expectedHeld {
			t.Errorf("%+v: bids hold %d", test, held)
		}
	}
}

// Each case ends with a rotation that gives the owners of a closed vote the threshold. That vote cannot
// pass any more, so the scheduled one takes effect.
func TestClosedVoteDoesNotReplaceAScheduledOneAfterARotation(t *testing.T) {
	for name, closed := range map[string]struct{ voterCount, activationHeight int }{"passed before": {12, 70}, "past its deadline": {3, 25}} {
		t.Run(name, func(t *testing.T) {
			genesis := replaytest.NewGenesis(12, 2)
			genesis.Parameters[protocol.SignersMin], genesis.Parameters[protocol.NoticeBlocks] = 3, 20
			f := newFixtureAt(t, genesis)
			f.sendAsOwners(closed.voterCount, protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: uint64(closed.activationHeight)})
			for _, operation := range []protocol.Operation{protocol.Vote{Parameter: protocol.BondMin, Value: 8, ActivationHeight: 60}, protocol.Unbond{}} {
				var transactions []ledger.IncludedTransaction
				for index := 3; index < 12; index++ {
					transactions = append(transactions, f.NewOperations(replaytest.OwnerKey(index).Address(), operation))
				}
				f.settleBlocks(3)
				f.produceBlock(transactions...)
			}
			f.settleBlocks(70)
			report := f.expectViolations(Conditions{})
			require.Equal(t, []int{3, 1}, []int{report.SignerCount, report.Evidence.G2.ParameterChangeCount})
		})
	}
}

func TestOnlyVersion2MayUnseatASignerBelowBondMin(t *testing.T) {
	original := rulesV2
	t.Cleanup(func() { rulesV2 = original })
	for _, violations := range [][]string{nil, {"G3 neither left nor was expelled"}} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.SignersMin] = 2, operatorCount-1
		f := newFixtureAt(t, genesis)
		f.sendAsOwners(operatorCount, protocol.Vote{Parameter: protocol.BondMin, Value: replaytest.Bond + 1, ActivationHeight: 20})
		f.settleBlocks(60)
		f.expectViolations(Conditions{}, violations...)
		rulesV2 = rulesV4
	}
}

func TestVoteNeedsOnlyTheNoticeOfTheBlockInWhichItPasses(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.NoticeBlocks] = 20
	f := newFixtureAt(t, genesis)
	f.sendAsOwners(3, protocol.Vote{Parameter: protocol.NoticeBlocks, Value: 200, ActivationHeight: 30})
	f.sendAsOwners(3, protocol.Vote{Parameter: protocol.BondMin, Value: 7, ActivationHeight: 40})
	f.settleBlocks(50)
	if count := f.expectViolations(Conditions{}).Evidence.G2.ParameterChangeCount; count != 2 {
		t.Errorf("%d parameters changed, expected 2", count)
	}
}

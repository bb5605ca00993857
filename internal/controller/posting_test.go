package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestMempoolIsCheckedAt40PercentOfTheIntervalOr10PercentAfterSigning(t *testing.T) {
	for appliedAtMs, expectedMs := range map[uint64]uint64{1_000: 2_200, 2_000: 2_300} {
		n := newLiveNode(t, 0)
		n.AdvanceTime(1_000)
		n.ObserveLedgerHeight(1)
		n.AdvanceTime(appliedAtMs)
		n.AdvanceTime(0) // The time never decreases.
		n.sealRefunds(1)
		require.Equal(t, expectedMs, n.runAt(appliedAtMs))
		n.executeOldestBatch()
		require.Equal(t, 0, n.runAt(appliedAtMs))
	}
}

func TestLaggingNodeOpensOneRecoveryRoundForEachLedgerBlockAndPostsOnlyAfterItsCheck(t *testing.T) {
	n := newLiveNode(t, 0)
	n.ObserveLedgerHeight(50)
	n.sealRefunds(1)
	for round := range uint64(5) {
		n.ObserveLedgerHeight(51 + round)
		n.applyEmptyBlocks(3)
		require.Equal(t, 300, n.runAt(50*round))
	}
	require.Equal(t, []uint64{5, 0}, []uint64{n.GetCounters().RecoveryRounds, n.GetCounters().SignaturesPosted})
	n.runAt(300)
	require.Equal(t, 2, n.GetCounters().SignaturesPosted)

	n.custodyQueryCount = 0
	n.HandleLedgerConnect()
	n.runAt(300)
	require.Equal(t, []int{1, 4}, []int{n.custodyQueryCount, int(n.GetCounters().SignaturesPosted)})
}

func TestOnlyABlockWithRoomMissesABatch(t *testing.T) {
	for secondCount, expectedRounds := range map[int]uint64{200: 1, 201: 0} {
		n := newLiveNode(t, 0)
		for _, count := range []int{200, 300, secondCount} {
			n.sealRefunds(count)
		}
		n.executeOldestBatch()
		before := n.GetCounters().RecoveryRounds
		n.executeOldestBatch()
		require.Equal(t, expectedRounds, n.GetCounters().RecoveryRounds-before)
	}
}

func TestFailedPostIsRetriedWithABackoffThatASuccessResets(t *testing.T) {
	n, nowMs := newLiveNode(t, 0), uint64(0)
	for _, isLost := range []*bool{&n.areQueriesLost, &n.areSubmissionsLost} {
		n.sealRefunds(1)
		n.applyBlock()
		*isLost = true
		for _, delayMs := range []uint64{20, 40, 80} {
			require.Equal(t, nowMs+delayMs, n.runAt(nowMs))
			nowMs += delayMs
		}
		*isLost = false
		n.runAt(nowMs)
		require.Equal(t, 1, len(n.mempool))
		require.Equal(t, protocol.LaneSignatures, n.mempool[0].Lane)
	}
}

func TestFirstMissCausesAPostAndThenOneHeartbeat(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.applyBlock()
	n.answerCalls(n.TakeOutput())
	post := n.TakeOutput()
	require.Equal(t, []int{1, 0}, []int{len(post.Submissions), len(post.AccountQueries)})
	n.answerCalls(post)
	n.mempool = nil // The ledger loses the post.
	for range 4 {
		n.runAt(0)
		n.applyBlock()
	}
	// The first signature is posted twice, and that of the forced batch once.
	require.Equal(t, []uint64{3, 2}, []uint64{n.GetCounters().SignaturesPosted, n.GetCounters().HeartbeatsSent})
}

func TestBatchThatExecutesDuringTheAccountQueryIsNotPosted(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.applyBlock()
	queries := n.TakeOutput()
	n.executeOldestBatch()
	n.answerCalls(queries)
	n.runAt(0)
	require.Equal(t, 1, len(n.mempool))
	require.Equal(t, protocol.LaneNode, n.mempool[0].Lane)
}

func TestBatchThatIsSealedDuringTheMempoolCheckIsNotOverdue(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.AdvanceTime(1_200)
	require.Equal(t, []ledger.Address{n.genesis.Custody.Address}, n.TakeOutput().AccountQueries)
	n.executeOldestBatch()
	n.sealRefunds(1)
	var custody ledger.Account
	custody.PendingSequences[protocol.LaneTransfer] = 1
	n.HandleAccount(n.genesis.Custody.Address, &custody)
	n.runAt(1_200)
	require.Equal(t, 0, n.GetCounters().SignaturesPosted)
}

func TestOnlyAChangedPriceOrARefusalCausesAnEarlyHeartbeat(t *testing.T) {
	n := newLiveNode(t, 0)
	for _, isLost := range []bool{true, false, false} {
		n.applyBlock()
		n.SetPrices(map[protocol.MarketID]uint64{0: 1})
		n.areSubmissionsLost = isLost
		n.runAt(0)
	}
	require.Equal(t, []uint64{2, 1}, []uint64{n.GetCounters().HeartbeatsSent, n.GetCounters().HeartbeatsRefused})
}

func TestUnansweredHeartbeatIsNotStartedAgain(t *testing.T) {
	n := newLiveNode(t, 0)
	for price, expectedCount := range []int{1, 0} {
		n.applyBlock()
		n.SetPrices(map[protocol.MarketID]uint64{0: uint64(price)})
		require.Equal(t, expectedCount, len(n.TakeOutput().AccountQueries))
	}
}

func TestHeartbeatCarriesOnlyAConfiguredEndpointThatDiffers(t *testing.T) {
	for endpoint, operationCount := range map[string]int{"": 4, "node.example:1": 4, "node.example:99": 5} {
		n := newSyncingNode(t)
		n.Controller = controller.New(controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}, Endpoint: endpoint}, n.Chain())
		n.applyBlock()
		n.runAt(0)
		require.Equal(t, operationCount, len(n.mempool[0].Operations))
	}
}

func TestDroppedHeartbeatIsRepeatedAlthoughThePreviousOneWasIncluded(t *testing.T) {
	n := newLiveNode(t, 0)
	n.applyBlock()
	n.SetPrices(map[protocol.MarketID]uint64{0: 1})
	n.runAt(0)
	n.mempool = nil
	n.applyEmptyBlocks(1 + ledger.FinalityDepth)
	n.runAt(0)
	require.Equal(t, 1, len(n.mempool))
}

func TestNodeThatAppliesTwoMissesAtOnceStillSendsAHeartbeat(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.applyEmptyBlocks(2)
	n.areSubmissionsLost = true
	require.Equal(t, 1_200, n.runAt(1_190)) // The mempool check precedes the retry of the post.
	require.Equal(t, 1, n.GetCounters().HeartbeatsRefused)
}

func TestMempoolCheckIsTimedFromTheFirstShardOfABlock(t *testing.T) {
	n := newLiveNode(t, 0)
	n.HandleDeliveryReport(delivery.Report{ManifestHeight: n.Chain().Head().Height + 1})
	n.AdvanceTime(800)
	n.sealRefunds(1)
	require.Equal(t, 1_200, n.TakeOutput().WakeAtMs)
}

func TestRestartedNodeChecksTheMempoolAt10PercentBecauseTheAgeOfTheHeadIsUnknown(t *testing.T) {
	n := newSyncingNode(t, 0)
	n.AdvanceTime(1_500)
	n.ObserveLedgerHeight(1)
	n.sealRefunds(1)
	require.Equal(t, 1_800, n.runAt(1_500))
	require.Equal(t, 0, n.GetCounters().SignaturesPosted)
	n.runAt(1_800)
	require.Equal(t, 1, n.GetCounters().SignaturesPosted)
}

func TestPostThatTheNextBlockLacksIsRepeatedUnlessTheMempoolHoldsIt(t *testing.T) {
	for isLost, expectedCount := range map[bool]uint64{true: 2, false: 1} {
		n := newLiveNode(t, 0)
		n.sealRefunds(1)
		n.runAt(1_200)
		require.Equal(t, 1, n.GetCounters().SignaturesPosted)

		pending := n.mempool
		n.mempool = nil
		n.applyBlock()
		if !isLost {
			n.mempool = pending
		}
		for _, nowMs := range []uint64{1_200, 4_000} {
			n.runAt(nowMs)
			require.Equal(t, expectedCount, n.GetCounters().SignaturesPosted)
		}
	}
}

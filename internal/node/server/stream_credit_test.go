package server

import (
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/server/session"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCreditCountsAQuoteLikeAReplacement(t *testing.T) {
	const quoteCount, replacementBytes = 100, 20
	var ladder protocol.ReplaceLadder
	for index := range uint64(quoteCount) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1_000 + index, Quantity: 200})
	}
	measureCredit := func(transaction *ledger.SignedTransaction) (roomBytes int) {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			s := n.openSession(t)
			s.submit(0, transaction)
			n.publishSigned(transaction)
			s.expectStatements("0:included")
			roomBytes = int(s.last.CreditLimitBytes) - len(transaction.Encode())
		})
		return roomBytes
	}
	signedLadder := signSellerOperations(0, ladder)
	creditedQuoteCount := measureCredit(signedLadder) * quoteCount / len(signedLadder.Encode())
	require.Equal(t, 9, 10*creditedQuoteCount/(measureCredit(signSellerAsk(0))/replacementBytes)) // The signature takes the last tenth.
}

func TestLargeCreditIsRevokedByTheFirstOrderBeyondTheClientsShare(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		n.server.policy.Admit(admission.ClassOrder, testClientKey, float64(n.server.policy.GetCredit(testClientKey)), 0)
		s.submit(0, order)
		s.expectStatements("")
		require.Equal(t, uint64(len(order.Encode())), s.last.CreditLimitBytes)
	})
}

func TestBusyNodeAnnouncesALongerHeartbeatAtOnceAndUntilItHasRecovered(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		expectHeartbeats := func(statusMs, nextUpdateMs uint64) {
			t.Helper()
			var status traderstream.Status
			require.NoError(t, json.Unmarshal(s.last.Status, &status))
			require.Equal(t, []uint64{statusMs, nextUpdateMs}, []uint64{status.HeartbeatMs, s.last.NextUpdateMs})
		}
		n.inputDelay.Store(int64(time.Second))
		time.Sleep(viewLifetime)
		s.submit(0, signSellerOperation(0, protocol.CancelOrder{ID: 1}))
		s.expectUpdateAfter(0)
		expectHeartbeats(4000, 4000)
		n.inputDelay.Store(0)
		s.expectUpdateAfter(3750 * time.Millisecond)
		require.Equal(t, 4000, s.last.NextUpdateMs)
		s.expectUpdateAfter(3750 * time.Millisecond)
		expectHeartbeats(0, 2000)
	})
}

func TestStreamThatIsIdleLongestYieldsItsConnection(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		waiting, older, newer := n.openSession(t), n.openSession(t), n.openSession(t)
		waiting.submit(0, signSellerAsk(0))
		n.server.limits.heldConnections.Store(httpserve.DefaultConnectionsMax)
		require.ErrorContains(t, n.server.makeConnectionRoom(), "connections")
		time.Sleep(2 * time.Second)
		require.NoError(t, n.server.makeConnectionRoom())
		synctest.Wait()
		require.Equal(t, []bool{true, true, true}, []bool{waiting.cause == nil, errors.Is(older.cause, session.ErrIdle), newer.cause == nil})
	})
}

func TestFastStreamIsStaleOnlyAfterALagOfThreeSeconds(t *testing.T) {
	runWithProfile(t, ledger.ProfileFast, func(t *testing.T, n *steppedNode) {
		for lagBlocks, expected := range map[uint64]bool{12: false, 13: true} {
			status := n.server.options.Backend.GetStatus()
			status.LedgerHeight = status.Head.Height + lagBlocks
			n.status.Store(&status)
			require.Equal(t, expected, n.server.buildSessionView().AsOf.Stale)
		}
	})
}

func TestFastBlocksWithRoomEndAStreamsCreditOnlyAfterASecond(t *testing.T) {
	runWithProfile(t, ledger.ProfileFast, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		s.submit(0, order)
		time.Sleep(100 * time.Millisecond)
		var hasCredit []bool
		for range 5 {
			n.publishSigned()
			time.Sleep(500 * time.Millisecond) // A heartbeat carries the credit.
			s.readStatements()
			hasCredit = append(hasCredit, s.last.CreditLimitBytes > uint64(len(order.Encode())))
		}
		require.Equal(t, []bool{true, true, true, true, false}, hasCredit)
	})
}

func TestReplayLagSlowsANodesClientsLaterIfOthersFillTheBlocks(t *testing.T) {
	for blockWeight, expected := range map[int]time.Duration{1: 1750 * time.Millisecond, 2: 1500 * time.Millisecond, 100: time.Second} {
		runWithProfile(t, ledger.ProfileFast, func(t *testing.T, n *steppedNode) {
			n.status.Store(&NodeStatus{State: api.StateLive, LedgerHeight: 100})
			n.server.traders.headLoad.Store(&blockLoad{weight: blockWeight})
			n.server.measureReplayDelay()
			time.Sleep(2 * time.Second)
			require.Equal(t, expected, n.server.measureReplayDelay())
		})
	}
}

// The node applies the block that includes a ladder three blocks after it has forwarded it, as one does that is 0.5 s behind the leader.
func TestMakerGetsItsRateThroughANodeThatIsBehindTheLeader(t *testing.T) {
	const laddersPerBlock, quoteCount, blockCount = 60, 100, 12
	var ladder protocol.ReplaceLadder
	for index := range uint64(quoteCount) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1_000 + index, Quantity: 200})
	}
	runWithProfile(t, ledger.ProfileFast, func(t *testing.T, n *steppedNode) {
		s, inTransit := n.openSession(t), make([][]*ledger.SignedTransaction, 2)
		var sequence, sentBytes uint64
		for range blockCount {
			var sent []*ledger.SignedTransaction
			for s.readStatements(); len(sent) < laddersPerBlock && sentBytes < s.last.CreditLimitBytes; s.readStatements() {
				signed := signSellerOperations(sequence, ladder)
				sent, sequence, sentBytes = append(sent, signed), sequence+1, sentBytes+uint64(len(signed.Encode()))
				s.submit(0, signed)
			}
			time.Sleep(250 * time.Millisecond)
			n.publishSigned(inTransit[0]...)
			inTransit = append(inTransit[1:], sent)
		}
		require.Equal(t, []int{laddersPerBlock, laddersPerBlock}, []int{len(inTransit[0]), len(inTransit[1])})
	})
}

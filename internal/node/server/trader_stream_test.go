package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/server/session"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

var statementNames = [...]string{
	traderstream.StatementQueued: "queued", traderstream.StatementMempool: "mempool", traderstream.StatementIncluded: "included",
}

// testSession is both ends of a trader stream, on the virtual clock.
type testSession struct {
	t                 *testing.T
	requests, updates chan []byte
	closed            chan struct{}
	cause             error
	reasons           traderstream.Reasons
	// last is the newest update that the test has read.
	last *traderstream.Update
}

func (n *steppedNode) openSession(t *testing.T) *testSession {
	s := &testSession{t: t, requests: make(chan []byte), updates: make(chan []byte, 1000), closed: make(chan struct{}), reasons: traderstream.Reasons{}}
	n.server.gateway.Activate()
	require.Value(n.server.encodeGreeting())
	n.server.traders.openCount.Add(1)
	go n.server.traders.hub.Serve(newClientContext(t, testClientKey), s, n.server.newSessionClient(client{key: testClientKey})) //nolint:errcheck // Close gets the cause.
	s.expectStatements("")
	return s
}

func (s *testSession) ReadMessage() ([]byte, error) {
	select {
	case message := <-s.requests:
		return message, nil
	case <-s.closed:
		return nil, io.EOF
	}
}

func (s *testSession) WriteMessage(message []byte) error {
	select {
	case s.updates <- slices.Clone(message):
		return nil
	case <-s.closed:
		return io.EOF
	}
}

func (s *testSession) Close(cause error) {
	s.cause = cause
	close(s.closed)
}

// submit uses each transaction's sequence number as its tag.
func (s *testSession) submit(flags traderstream.SubmitFlags, transactions ...*ledger.SignedTransaction) {
	var requests []traderstream.Request
	for _, signed := range transactions {
		requests = append(requests, traderstream.Request{Kind: traderstream.RequestSubmit, Tag: signed.Transaction.Sequence, Flags: flags, Transaction: signed.Encode()})
	}
	s.requests <- traderstream.AppendRequests(nil, requests)
	synctest.Wait()
}

// readStatements returns the statements of the updates that have arrived.
func (s *testSession) readStatements() (statements []traderstream.Statement) {
	for synctest.Wait(); len(s.updates) > 0; {
		s.last = require.Value(traderstream.DecodeUpdate(<-s.updates))
		s.reasons.AddDefinitions(s.last)
		statements = append(statements, s.last.Statements...)
	}
	return statements
}

// expectStatements compares the new statements with a list such as "0:included 1:json-final".
func (s *testSession) expectStatements(expected string) []traderstream.Statement {
	s.t.Helper()
	var actual []string
	statements := s.readStatements()
	for _, statement := range statements {
		switch statement.Kind {
		case traderstream.StatementJSON:
			actual = append(actual, fmt.Sprint(statement.Tag, ":json-", decodeProgress(s.t, statement).Stage))
		case traderstream.StatementDeclined:
			actual = append(actual, fmt.Sprint(statement.Tag, ":", statement.Decline.Code))
		default:
			actual = append(actual, fmt.Sprint(statement.Tag, ":", statementNames[statement.Kind]))
		}
	}
	require.Equal(s.t, expected, strings.Join(actual, " "))
	return statements
}

// expectUpdateAfter waits for the next update, which must take exactly delay.
func (s *testSession) expectUpdateAfter(delay time.Duration) {
	s.t.Helper()
	startTime := time.Now()
	s.last = require.Value(traderstream.DecodeUpdate(<-s.updates))
	require.Equal(s.t, delay, time.Since(startTime))
}

func decodeProgress(t *testing.T, statement traderstream.Statement) api.TransactionProgress {
	var line api.SubmissionUpdate
	require.NoError(t, json.Unmarshal(statement.JSON, &line))
	return line.Transactions[0]
}

func signSellerOperations(sequence uint64, operations ...protocol.Operation) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: seller, Sequence: sequence, Operations: protocol.WrapOperations(operations...)}
	return ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.TraderKey(1))
}

func signSellerAsk(sequence uint64) *ledger.SignedTransaction {
	return signSellerOperation(sequence, newOrder(1+sequence, protocol.Sell, 4_000, 1_000_000))
}

func TestStreamedOrderTakesOneUpdateForItsOutcomeAndOneForFinality(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		s.submit(0, order)
		time.Sleep(time.Second)
		require.Equal(t, 0, len(s.updates))
		n.publishSigned(order)
		height := s.expectStatements("0:included")[0].Outcome.Height
		require.Equal(t, n.server.getSignedHead(), s.last.SignedHead)
		n.publishSigned()
		require.Equal(t, 0, len(s.updates))
		n.publishSigned()
		s.expectStatements("")
		require.Equal(t, []uint64{height, 15_000}, []uint64{s.last.FinalHeight, s.last.NextUpdateMs})
		n.publishSigned()
		require.Equal(t, 0, len(s.updates))
	})
}

func TestCompactOutcomesEqualThoseOfHTTP(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		postOnly := newOrder(5, protocol.Sell, 4_000, 1_000_000)
		postOnly.TimeInForce = protocol.PostOnly
		newLadder := func(firstID uint64, prices ...uint64) protocol.ReplaceLadder {
			ladder := protocol.ReplaceLadder{Market: replaytest.KALCoin, FirstID: firstID}
			for _, price := range prices {
				ladder.Asks = append(ladder.Asks, protocol.Quote{Price: price, Quantity: 1_000_000 + price%2*(1<<50)})
			}
			return ladder
		}
		transactions := []*ledger.SignedTransaction{
			signSellerOperations(0, postOnly),
			signSellerOperations(1, newOrder(1, protocol.Sell, 4_000, 1_000_000)),
			signSellerOperations(2, newOrder(2, protocol.Sell, 4_000, 3_000_000)),
			signSellerOperations(3, newOrder(3, protocol.Sell, 4_100, 1_000_000), protocol.ReplaceOrder{ID: 3, Order: newOrder(4, protocol.Sell, 4_200, 1_000_000)},
				protocol.CancelOrder{ID: 4}, protocol.CancelOrder{ID: 99}, newOrder(2, protocol.Sell, 4_100, 1_000_000)),
			signSellerOperations(4, protocol.NoOp{Nonce: 1}),
			signSellerOperations(5, protocol.Delegated{Account: buyer, Operation: protocol.CancelOrder{ID: 1}}),
			signSellerOperations(6, newLadder(10, 4_000, 4_300, 4_301), newLadder(20, 4_300, 4_400), protocol.ReplaceLadder{Market: 9}),
		}
		s := n.openSession(t)
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000_000, ""), n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 2_000_000)))
		s.submit(0, transactions...)
		n.publishSigned(transactions...)
		time.Sleep(time.Second)
		for index, statement := range s.expectStatements("0:included 1:included 2:included 3:included 4:included 5:included 6:included") {
			id := transactions[index].ComputeID()
			expected := readNext[api.SubmissionUpdate](n.startSubmission(api.StageIncluded, transactions[index])).Transactions[0].Outcome
			actual := require.Value(traderstream.BuildLookup(&statement.Outcome, traderstream.LookupContext{
				Catalog: &n.Genesis.Catalog, Reasons: s.reasons, AsOf: s.last.GetAsOf(), ID: id, Transaction: &transactions[index].Transaction,
			}))
			expected.History = api.Coverage{}
			require.Equal(t, expected, actual)
		}
	})
}

func TestForkRevokesAStreamedOutcomeBeforeItsHeightIsFinal(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, dropped, kept := n.openSession(t), signSellerAsk(1), signSellerAsk(0)
		n.publishSigned()
		s.submit(0, kept, dropped)
		time.Sleep(time.Second)
		n.publishSigned(kept, dropped)
		s.expectStatements("0:included 1:included")
		n.Fork(1)
		n.publishSigned(kept)
		s.expectStatements("0:included 1:queued")
		n.publishSigned()
		time.Sleep(time.Second)
		n.publishSigned(dropped)
		s.expectStatements("1:included")
	})
}

func TestLostBlocksRevokeAStreamedOutcomeAndContinueInJSON(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		s.submit(0, order)
		time.Sleep(time.Second)
		n.publishSigned(order)
		height := s.expectStatements("0:included")[0].Outcome.Height
		n.ledger.statuses.Store(order.ComputeID(), ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: height})
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		n.ApplyBlock()
		n.ApplyBlock()
		n.publishSigned()
		first := require.Value(traderstream.DecodeUpdate(<-s.updates))
		require.Equal(t, traderstream.StatementQueued, first.Statements[0].Kind)
		time.Sleep(time.Minute)
		statements := s.readStatements()
		require.Equal(t, api.StageFinal, decodeProgress(t, statements[len(statements)-1]).Stage)
	})
}

func TestRepeatedOldOrderIsFinalWithoutAStatusFromTheLedger(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		n.publishSigned(order)
		for n.server.gateway.Outcomes.FindHeight(order.ComputeID()) != 0 {
			n.publishSigned()
		}
		n.ledger.statuses.Store(order.ComputeID(), ledgerapi.TransactionStatus{}) // The ledger does not answer.
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		s.submit(0, order)
		time.Sleep(2 * ledgerRoundTrip)
		statements := s.readStatements()
		require.Equal(t, 1, len(statements))
		require.Equal(t, api.StageFinal, decodeProgress(t, statements[0]).Stage)
	})
}

func TestHistoryConfirmsOnlyAFinalInclusion(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		order := signSellerAsk(0)
		n.publishSigned(order)
		height := n.server.getHistoryHeight()
		for range ledger.FinalityDepth {
			require.Equal(t, 0, n.server.findFinalHeight(order.ComputeID()))
			n.publishSigned()
		}
		require.Equal(t, height, n.server.findFinalHeight(order.ComputeID()))
	})
}

func TestStreamResumesTheWaitOfAnotherConnection(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, included, pending := n.openSession(t), signSellerAsk(0), signSellerAsk(1)
		n.publishSigned(included)
		s.submit(traderstream.FlagMempool, included, pending)
		s.expectStatements("0:included")
		time.Sleep(2 * ledgerRoundTrip) // The forwarder may send pending in a later batch than included.
		s.expectStatements("1:mempool")
		s.requests <- traderstream.AppendRequests(nil, []traderstream.Request{{Kind: traderstream.RequestRelease, Tag: 1}})
		second := n.openSession(t)
		second.submit(0, pending)
		time.Sleep(ledgerRoundTrip)
		n.publishSigned(pending)
		s.expectStatements("")
		second.expectStatements("1:included")
	})
}

func TestWithdrawalAndRefusalAreStreamedAsJSON(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, withdrawal := n.openSession(t), signSellerOperation(0, sellerWithdrawal)
		s.submit(0, withdrawal)
		time.Sleep(time.Second)
		s.expectStatements("0:json-mempool")
		n.publishSigned(withdrawal)
		s.expectStatements("0:json-included")
		n.publishBlock(n.GetOutstandingBatches()...)
		s.expectStatements("0:json-paid")
		n.publishSigned()
		s.readStatements()
		n.publishSigned()
		s.expectStatements("0:json-final")

		n.base.code.Store(ledger.SubmitExpired)
		forgery := signSellerAsk(2)
		forgery.Signatures[0].Signature[40]++
		s.submit(0, signSellerAsk(1), forgery)
		time.Sleep(time.Second)
		s.expectStatements("2:json-refused 1:json-refused")
		require.Equal(t, 15_000, s.last.NextUpdateMs)
	})
}

func TestTransactionsThatConcernAStopAreStreamedAsJSON(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, stop := n.openSession(t), newOrder(1, protocol.Sell, 3_700, 1_000_000)
		stop.Type, stop.TriggerPrice = protocol.StopOrder, 3_800
		transactions := []*ledger.SignedTransaction{signSellerOperation(0, stop), signSellerOperation(1, protocol.CancelOrder{ID: 1})}
		s.submit(0, transactions...)
		time.Sleep(time.Second)
		s.readStatements()
		n.publishSigned(transactions...)
		time.Sleep(time.Second)
		statements := s.readStatements()
		require.Equal(t, 2, len(statements))
		for _, statement := range statements {
			require.Equal(t, true, strings.Contains(string(statement.JSON), `"trigger_price":"3.800"`))
		}
	})
}

func TestHeartbeatReportsAGatewayWithoutBlocks(t *testing.T) {
	for profile, expected := range map[ledger.Profile][2]time.Duration{
		ledger.ProfileStandard: {1875 * time.Millisecond, 9025 * time.Millisecond}, ledger.ProfileFast: {375 * time.Millisecond, 3025 * time.Millisecond},
	} {
		runWithProfile(t, profile, func(t *testing.T, n *steppedNode) {
			n.publishSigned()
			s, startTime := n.openSession(t), time.Now()
			s.submit(0, signSellerAsk(0))
			for s.expectUpdateAfter(expected[0]); !s.last.IsStale; {
				s.last = require.Value(traderstream.DecodeUpdate(<-s.updates))
			}
			require.Equal(t, expected[1], time.Since(startTime))
		})
	}
}

func TestOrdersWaitForCreditAndCancelsDoNot(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.server.policy.LimitOrders(0)
		time.Sleep(time.Second)
		n.server.policy.Admit(admission.ClassOrder, testClientKey, 4*admission.OverdraftBytes, math.Inf(1))
		granted, cancel := signSellerAsk(0), signSellerOperation(1, protocol.CancelOrder{ID: 1})
		s.submit(0, granted, cancel)
		time.Sleep(time.Second)
		n.publishSigned(granted, cancel)
		s.expectStatements("0:included 1:included")
		require.Equal(t, uint64(len(granted.Encode())), s.last.CreditLimitBytes)

		n.server.policy.LimitOrders(math.Inf(1))
		time.Sleep(500 * time.Millisecond)
		s.expectStatements("")
		if s.last.CreditLimitBytes <= uint64(len(granted.Encode())) {
			t.Errorf("the credit limit is still %d", s.last.CreditLimitBytes)
		}
	})
}

func TestOrderFarBeyondCreditIsDeclinedUnlessHeld(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, held := n.openSession(t), signSellerAsk(0)
		s.submit(0, held)
		n.exhaustBalance(admission.ClassOrder)
		s.submit(0, held, signSellerAsk(1), signSellerOperation(2, protocol.CancelOrder{}))
		s.expectStatements("1:rate_limited")
	})
}

func TestRepetitionOfAnIncludedOrderNeedsNoCredit(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, included := n.openSession(t), signSellerAsk(0)
		n.publishSigned(included)
		n.exhaustBalance(admission.ClassOrder)
		s.submit(0, included)
		s.expectStatements("0:included")
	})
}

func TestRepetitionWithANumberFromAPrunedBlockEndsForLackOfHistory(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, noOp := n.openSession(t), signSellerOperation(0, protocol.NoOp{})
		n.ledger.statuses.Store(noOp.ComputeID(), ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown, SearchedFrom: 2})
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		s.submit(traderstream.FlagJSON, noOp)
		time.Sleep(8 * ledgerRoundTrip)
		statements := s.readStatements()
		require.Equal(t, true, strings.HasPrefix(statements[len(statements)-1].Decline.Detail, api.HistoryUnavailablePrefix))
	})
}

func TestCancelsBeyondTheRequestRateUseTheShareOfOrders(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.exhaustBalance(admission.ClassOrder)
		n.server.policy.Admit(admission.ClassUrgent, testClientKey, 2*DefaultRequestsPerSecondMax-1, 0)
		s.submit(0, signSellerOperation(0, protocol.CancelOrder{}), signSellerOperation(1, protocol.CancelOrder{}))
		s.expectStatements("1:rate_limited")
	})
}

func TestForgeriesBeyondTheRequestRateDeclineAClientsTransactions(t *testing.T) {
	forged := signSellerAsk(0)
	forged.Signatures[0].Signature[40]++
	for _, usesStream := range []bool{true, false} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			s := n.openSession(t)
			n.server.policy.Admit(admission.ClassForgery, testClientKey, 2*DefaultRequestsPerSecondMax-1, 0)
			if usesStream {
				s.submit(0, forged)
				s.expectStatements("0:json-refused")
			} else {
				n.startSubmission(api.StageQueued, forged).expectUpdate(0, api.StageRefused)
			}
			s.submit(0, signSellerAsk(1))
			s.expectStatements("1:rate_limited")
			n.startSubmission(api.StageQueued, signSellerAsk(1)).expectError(api.CodeRateLimited, "")
		})
	}
}

func TestRepetitionsBeyondTheMemoryBoundEndTheStream(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.server.limits.waitOutcomeRate = newClientRate(1e6, 1)
		large := signSellerOperations(0, slices.Repeat([]protocol.Operation{protocol.NoOp{}}, ledger.OperationsMax)...).Encode()
		for tag := range uint64(2500) { // Each counts for over 256 KiB.
			select {
			case s.requests <- traderstream.AppendRequests(nil, []traderstream.Request{{Kind: traderstream.RequestSubmit, Tag: tag, Transaction: large}}):
			case <-s.closed:
			}
		}
		synctest.Wait()
		require.ErrorContains(t, s.cause, session.ErrSlow.Error())
	})
}

func TestOmittedOrdersEndAStreamsCredit(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, orders, sentBytes := n.openSession(t), []*ledger.SignedTransaction{signSellerAsk(0), signSellerAsk(1)}, uint64(0)
		for _, order := range orders {
			sentBytes += uint64(len(order.Encode()))
		}
		s.submit(0, orders...)
		for _, hasCredit := range []bool{true, false} {
			time.Sleep(time.Second)
			n.publishSigned()
			time.Sleep(2 * time.Second)
			s.readStatements()
			require.Equal(t, hasCredit, s.last.CreditLimitBytes > sentBytes)
		}
		n.publishSigned(orders...)
		s.expectStatements("0:included 1:included")
		require.Equal(t, true, s.last.CreditLimitBytes > sentBytes)
	})
}

func TestPriceGuardDeclinesOnlyANewFarOrder(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000_000, ""), n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000_000)))
		synctest.Wait()
		far := signSellerOperation(0, newOrder(1, protocol.Sell, 100, 1_000_000))
		s.submit(traderstream.FlagPriceGuard, far, signSellerAsk(1))
		require.ErrorContains(t, errors.New(s.expectStatements("0:far_price")[0].Decline.Detail), "would sell at 0.100 COIN while the market is at 4.000 COIN")
		s.submit(0, far)
		time.Sleep(ledgerRoundTrip)
		s.submit(traderstream.FlagPriceGuard, far)
		s.expectStatements("")

		// An old block may include this one, and its client could then neither learn the outcome nor replace it with a no-op.
		n.server.gateway.Accounts.Load(&ledgerapi.AccountTable{
			Block:    ledger.BlockRef{Height: n.GetStatus().Head.Height, Hash: n.GetStatus().Head.BlockHash},
			Accounts: []ledgerapi.AccountState{{Address: seller, Sequences: [ledger.LaneCount]uint64{3}}},
		})
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		s.readStatements()
		s.submit(traderstream.FlagPriceGuard, signSellerOperation(2, newOrder(1, protocol.Sell, 100, 1_000_000)))
		s.expectStatements("")
	})
}

func TestFloodOfRequestsWithoutEffectEndsTheStream(t *testing.T) {
	for _, request := range []traderstream.Request{
		{Kind: traderstream.RequestRelease}, {Kind: traderstream.RequestSubmit}, {Kind: traderstream.RequestSubmit, Transaction: signSellerAsk(0).Encode()},
	} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			n.server.limits.waitOutcomeRate = newClientRate(1, 10)
			n.exhaustBalance(admission.ClassOrder)
			s := n.openSession(t)
			s.requests <- traderstream.AppendRequests(nil, slices.Repeat([]traderstream.Request{request}, 11))
			synctest.Wait()
			require.ErrorContains(t, s.cause, session.ErrFlood.Error())
		})
	}
}

func TestSyncingNodeEndsItsStreams(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.status.Store(&NodeStatus{State: api.StateSyncing})
		<-s.closed
		require.ErrorContains(t, s.cause, session.ErrSyncing.Error())
	})
}

func TestTraderStreamOverAWebSocket(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	n.expectError(traderstream.Path, http.StatusUpgradeRequired, api.CodeUpgradeRequired, "is a WebSocket")
	connection, _, err := websocket.Dial(t.Context(), n.url+traderstream.Path, nil) //nolint:bodyclose // The library closes it.
	require.NoError(t, err)
	defer connection.CloseNow()
	readMessage := func() []byte {
		_, message, err := connection.Read(t.Context())
		require.NoError(t, err)
		return message
	}
	require.Equal(t, n.server.networkID, require.Value(traderstream.DecodeGreeting(readMessage())).NetworkID)
	require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, traderstream.AppendRequests(nil, []traderstream.Request{
		{Kind: traderstream.RequestSubmit, Tag: 1, Transaction: []byte{1}},
		{Kind: traderstream.RequestSubmit, Tag: 2, Flags: traderstream.FlagMempool, Transaction: signSellerAsk(0).Encode()},
	})))
	var statements []traderstream.Statement
	for len(statements) < 2 {
		statements = append(statements, require.Value(traderstream.DecodeUpdate(readMessage())).Statements...)
	}
	require.Equal(t, []any{api.CodeInvalidRequest, traderstream.StatementMempool}, []any{statements[0].Decline.Code, statements[1].Kind})
	require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, []byte{1, 9, 0}))
	for err == nil {
		_, _, err = connection.Read(t.Context())
	}
	require.Equal(t, websocket.StatusProtocolError, websocket.CloseStatus(err))
	require.ErrorContains(t, err, "request kind is 9")
}

// keepTransactionsQueued connects to a ledger whose mempool is full, and waits for the sessions' next heartbeat.
func (n *steppedNode) keepTransactionsQueued() {
	n.base.code.Store(ledger.SubmitMempoolFull)
	n.server.HandleLedgerConnect()
	time.Sleep(n.server.traders.hub.GetHeartbeat())
}

// CORE-802: until the gateway has its first block, an update names the node's own head, which the forwarder has not seen.
func TestStreamReportsNoQueuedAtAHeadThatTheForwarderLacks(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, order := n.openSession(t), signSellerAsk(0)
		s.submit(traderstream.FlagMempool, order)
		time.Sleep(2 * ledgerRoundTrip)
		s.expectStatements("0:mempool")
		block := n.ApplyBlock(ledger.IncludedTransaction{Transaction: order.Transaction})
		time.Sleep(2 * viewLifetime)
		require.Equal(t, block.BlockHash, n.server.getSessionView().AsOf.BlockHash)
		n.keepTransactionsQueued()
		s.expectStatements("")
		n.server.PublishBlock(block)
		s.expectStatements("0:included")
	})
}

func TestStreamRevokesMempoolAfterANewLedgerConnection(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s := n.openSession(t)
		n.publishSigned()
		s.submit(traderstream.FlagMempool, signSellerAsk(0))
		time.Sleep(2 * ledgerRoundTrip)
		s.expectStatements("0:mempool")
		n.keepTransactionsQueued()
		s.expectStatements("0:queued")
	})
}

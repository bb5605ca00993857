package server

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/session"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOutcomeWithAnOpenOrderNamesItsIncludingBlock(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, ask := n.openSession(t), signSellerOperations(0, newOrder(1, protocol.Sell, 4_000, 1_000))
		s.submit(0, ask)
		time.Sleep(time.Second)
		n.publishSigned(ask)
		compact, including := s.expectStatements("0:included")[0].Outcome, s.last.GetAsOf()
		require.Equal(t, 1, len(n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000, ""), n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000))).Trades))
		n.publishSigned()
		s.readStatements()
		expected := api.AsOf{Height: including.Height, BlockHash: including.BlockHash, FinalHeight: including.Height, Final: true}
		progress := readNext[api.SubmissionUpdate](n.startSubmission(api.StageFinal, ask)).Transactions[0]
		require.Equal(t, []any{api.StageFinal, api.OrderOpen, expected}, []any{progress.Stage, progress.Outcome.Operations[0].Order.Status, progress.Outcome.AsOf})
		require.Equal(t, expected, require.Value(traderstream.BuildLookup(&compact, traderstream.LookupContext{
			Catalog: &n.Genesis.Catalog, AsOf: s.last.GetAsOf(), IncludingHash: including.BlockHash, ID: ask.ComputeID(), Transaction: &ask.Transaction,
		})).AsOf)
	})
}

func TestStreamNeverCallsATransactionQueuedThatAForkIncludesAgain(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, bid := n.openSession(t), signSellerOperations(0, newOrder(1, protocol.Buy, 4_000, 1_000_000))
		n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 4_000_000, ""))
		s.submit(0, bid)
		time.Sleep(time.Second)
		n.publishSigned(bid)
		s.expectStatements("0:included")
		n.Fork(1)
		// An eviction in the bid's own block has no compact outcome.
		transactions := []ledger.IncludedTransaction{{Transaction: bid.Transaction}}
		for operator := range historytest.OperatorCount {
			transactions = append(transactions, n.NewOperations(replaytest.OwnerKey(operator).Address(), protocol.PriceFeed{Prices: []uint64{100, 0, 0, 0, 0, 0}}))
		}
		n.publishBlock(transactions...)
		synctest.Wait()
		first := require.Value(traderstream.DecodeUpdate(<-s.updates)).Statements[0]
		require.Equal(t, traderstream.StatementJSON, first.Kind)
		require.Equal(t, "evicted", decodeProgress(t, first).Outcome.Operations[0].Order.Reason.Code)
	})
}

// repeatCancelsAfterFork streams transactionCount transactions, each with outcomes of about 200 kB, and includes them on two branches.
func repeatCancelsAfterFork(t *testing.T, n *steppedNode, transactionCount int) (*testSession, []traderstream.Statement) {
	s, cancels := n.openSession(t), slices.Repeat([]protocol.Operation{protocol.CancelOrder{ID: 1}}, 2000)
	var transactions []*ledger.SignedTransaction
	for sequence := range uint64(transactionCount) {
		transactions = append(transactions, signSellerOperations(sequence, cancels...))
		s.submit(0, transactions[sequence])
		time.Sleep(10 * time.Second)
	}
	s.readStatements()
	n.publishSigned(transactions...)
	require.Equal(t, transactionCount, len(s.readStatements()))
	n.Fork(1)
	n.publishSigned(slices.Concat(transactions, []*ledger.SignedTransaction{signSellerAsk(uint64(transactionCount))})...)
	return s, s.readStatements()
}

func TestStreamRepeatsTheInclusionsOfAForkBeyondTheUsualSizeOfAnUpdate(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const transactionCount = 15
		_, statements := repeatCancelsAfterFork(t, n, transactionCount)
		require.Equal(t, slices.Repeat([]traderstream.StatementKind{traderstream.StatementIncluded}, transactionCount),
			render.MapList(statements, func(statement traderstream.Statement) traderstream.StatementKind { return statement.Kind }))
	})
}

func TestStreamEndsIfNoUpdateHoldsTheInclusionsOfAFork(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, statements := repeatCancelsAfterFork(t, n, 45)
		require.Equal(t, 0, len(statements))
		require.Equal(t, true, errors.Is(s.cause, session.ErrSlow))
	})
}

func TestOutcomeWithAPayoutFollowsItsOpenOrder(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperations(0, newOrder(1, protocol.Sell, 4_000, 2_000), sellerWithdrawal)
		n.server.gateway.Activate()
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 90_000, ""))
		n.publishSigned(signed)
		// The index alone must answer, because a history may lag or omit the closed orders.
		expectOrder := func(status, filled string) {
			t.Helper()
			synctest.Wait()
			line := n.server.findOutcomeLine(signed.ComputeID())
			require.Equal(t, true, line != nil)
			outcome, lookup := line.Transactions[0].Outcome, readNext[api.TransactionLookup](n.startRequest("/v1/transactions/"+signed.ComputeID().String(), nil))
			order := outcome.Operations[0].Order
			require.Equal(t, []any{lookup.BlockHash, status, filled}, []any{outcome.BlockHash, order.Status, order.Filled})
			require.Equal(t, lookup.Operations[0].Order, order)
		}
		bid := newOrder(1, protocol.Buy, 4_000, 1_000)
		n.publishBlock(n.NewOperations(buyer, bid))
		expectOrder("open", "1.000")
		n.publishBlock(n.NewOperations(buyer, bid))
		expectOrder("filled", "2.000")
		n.Fork(1)
		for range 2 * ledger.FinalityDepth {
			n.publishBlock()
			expectOrder("open", "1.000")
		}
		n.publishBlock(n.NewOperations(seller, protocol.CancelOrder{ID: 1}))
		for range 2 * ledger.FinalityDepth {
			expectOrder("cancelled", "1.000")
			n.publishBlock()
		}
	})
}

func TestFinalOutcomeThatReplacesAnInclusionEndsItsTag(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		order := newOrder(1, protocol.Sell, 4_000, 1_000)
		order.Deadline = protocol.NewDeadline(n.publishBlock().Source.TimestampMs, n.IntervalMs*3/2)
		s, ask := n.openSession(t), signSellerOperations(0, order)
		s.submit(0, ask)
		time.Sleep(time.Second)
		n.publishSigned(ask)
		s.expectStatements("0:included")
		// The write of a heartbeat blocks, so one update has both the fork and the finality of the missed deadline.
		for range cap(s.updates) {
			s.updates <- s.last.AppendTo(nil)
		}
		time.Sleep(10 * time.Second)
		n.Fork(1)
		n.publishSigned()
		n.publishSigned(ask)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		for range cap(s.updates) {
			<-s.updates
		}
		s.expectStatements("0:json-final")
	})
}

func TestSyncingNodeSendsNoOperationThatASuccessorCouldMistakeForItsOwn(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil))
	n.status.Store(&NodeStatus{State: api.StateSyncing})
	for _, signed := range []*ledger.SignedTransaction{signSellerAsk(0), signSellerOperation(0, sellerWithdrawal)} {
		response := n.postJSON("/v1/transactions", api.SubmitRequest{Transactions: [][]byte{signed.Encode()}})
		requireSubstring(t, decodeResponse[api.SubmitResponse](n, response, http.StatusOK).Results[0].Message, "the node is syncing")
	}
}

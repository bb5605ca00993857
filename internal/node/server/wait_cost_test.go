package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestWaitingReceiptDoesNothingUntilABatchExecutes(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal := signSellerOperation(0, sellerWithdrawal)
		n.publishSigned(withdrawal)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		response := n.startRequest(fmt.Sprintf("/v1/transactions/%s/receipt?until=payment&timeout_ms=30000", withdrawal.ComputeID()), nil)
		workers := n.server.lookupWorkers
		workerCount := workers.idleCount
		for range workerCount {
			workers.acquireWorker(t.Context(), "other")
		}
		n.publishSigned()
		require.Equal(t, 0, len(workers.queues))
		n.publishBatches(1)
		synctest.Wait()
		require.Equal(t, 1, len(workers.queues))
		for range workerCount {
			workers.releaseWorker()
		}
		synctest.Wait()
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		<-response.flushed
	})
}

func TestReceiptOfAFinalTransactionAsksTheHistoryAndNotTheLedger(t *testing.T) {
	n := startReceiptNode(t)
	deposit := n.NewDeposit(buyer, replaytest.Coin, 9_000, "")
	n.publishBlock(deposit)
	n.publishBatches(40)
	n.waitForIndexedHead()
	require.Equal(t, true, getJSON[api.Receipt](n.testNode, "/v1/transactions/%s/receipt", computeID(deposit)).Transaction != nil)
	require.Equal(t, 0, n.archive.lookupCount.Load())
}

func TestOutcomesOfRepeatedFinalOrdersLeaveTheRequestRate(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		var orders []*ledger.SignedTransaction
		for sequence := range uint64(burstSeconds * DefaultRequestsPerSecondMax) {
			orders = append(orders, signSellerAsk(sequence))
		}
		s := n.openSession(t)
		n.publishSigned(orders...)
		for n.server.gateway.Outcomes.FindHeight(orders[0].ComputeID()) != 0 {
			n.publishSigned()
		}
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		s.submit(0, orders...)
		finalCount := 0
		for range 10 {
			time.Sleep(ledgerRoundTrip)
			for _, statement := range s.readStatements() {
				if statement.JSON != nil && decodeProgress(t, statement).Stage == api.StageFinal {
					finalCount++
				}
			}
		}
		require.Equal(t, len(orders), finalCount)
	})
}

func TestHistoryThatStaysOneBlockBehindAnswersAList(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		head := n.ApplyBlock()
		response := n.startRequest("/v1/blocks?limit=1", nil)
		n.ApplyBlock()
		n.server.PublishBlock(head)
		page := readNext[api.Page[api.Block]](response)
		require.Equal(t, []any{head.Height, false}, []any{page.Height, page.Stale})
	})
}

func TestUpdateBetweenBlocksVisitsOnlyChangedTags(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const openCount, addedCount = 300, 20
		s := n.openSession(t)
		var orders []*ledger.SignedTransaction
		for sequence := range uint64(openCount + addedCount) {
			orders = append(orders, signSellerAsk(sequence))
		}
		s.submit(0, orders[:openCount]...)
		time.Sleep(2 * ledgerRoundTrip)
		n.publishSigned()
		s.readStatements()
		startCount := n.server.traders.hub.CountVisits()
		for _, order := range orders[openCount:] {
			s.submit(traderstream.FlagMempool, order)
			time.Sleep(time.Millisecond)
			s.requests <- traderstream.AppendRequests(nil, []traderstream.Request{{Kind: traderstream.RequestSubmit, Tag: 1 << 20}})
		}
		time.Sleep(3 * ledgerRoundTrip)
		kindCounts := map[traderstream.StatementKind]int{}
		for _, statement := range s.readStatements() {
			if statement.Tag >= openCount {
				kindCounts[statement.Kind]++
			}
		}
		require.Equal(t, map[traderstream.StatementKind]int{traderstream.StatementMempool: addedCount, traderstream.StatementDeclined: addedCount}, kindCounts)
		if visitCount := n.server.traders.hub.CountVisits() - startCount; visitCount > 4*addedCount {
			t.Errorf("%d new transactions caused %d visits", 2*addedCount, visitCount)
		}
	})
}

func TestReceiptFromTheNodesBlocksCostsOneUnitAndItsWaitIsCounted(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal := signSellerOperation(0, sellerWithdrawal)
		n.publishSigned(withdrawal)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		n.server.limits.requestRate = newClientRate(1, 1)
		path := fmt.Sprintf("/v1/transactions/%s/receipt?until=payment&timeout_ms=1000", withdrawal.ComputeID())
		responses := []*openResponse{n.startRequest(path, nil), n.startRequest(path, nil)}
		require.Equal(t, 2, n.server.limits.heldConnections.Load())
		for _, response := range responses {
			require.Equal(t, true, readNext[api.Receipt](response).Transaction != nil)
		}
		require.Equal(t, 0, n.server.limits.heldConnections.Load())
	})
}

func TestWaitingReceiptSearchesNothingUntilABlockHasItsTransaction(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		order := signSellerAsk(0)
		n.ledger.statuses.Store(order.ComputeID(), ledgerapi.TransactionStatus{State: ledgerapi.StatePending})
		response := n.startRequest(fmt.Sprintf("/v1/transactions/%s/receipt?timeout_ms=30000", order.ComputeID()), nil)
		for range 5 {
			n.publishSigned()
		}
		require.Equal(t, 1, n.server.pendingTransactions.Len()) // Each answer of the ledger adds one.
		startTime := time.Now()
		for n.publishSigned(order); len(response.flushed) == 0 && n.Height() < 20; {
			n.publishSigned()
		}
		require.Equal(t, true, readNext[api.Receipt](response).Transaction != nil)
		require.Equal(t, 0, time.Since(startTime))
	})
}

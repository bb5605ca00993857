package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOnlyUnansweredRequestsHoldBackTheQueue(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		answered := s.takeRequest(0)
		answered.reportProgress(1, inMempool)
		answered.reportProgress(1, inMempool)
		var unanswered []*scriptedRequest
		for range unansweredCountMax {
			s.startClaim()
			unanswered = append(unanswered, s.takeRequest(0))
		}
		s.startOperation(protocol.CancelOrder{ID: 1})
		s.expectNoRequest(time.Second)
		startTime := time.Now()
		unanswered[0].failWith(errNodeBusy)
		require.Equal(t, 2, len(s.takeRequest(0).Transactions))
		require.Equal(t, 0, time.Since(startTime))
	})
}

func TestRequestWaitsForTheLatestStageOfItsCallers(t *testing.T) {
	transport := &nodeTransport{Sender: &Sender{options: SenderOptions{ConfirmOnSecondNode: true}}}
	entries := []*entry{{nodeDelivery: nodeDelivery{confirmation: ConfirmIncluded}}, {nodeDelivery: nodeDelivery{confirmation: ConfirmSubmitted}}}
	require.Equal(t, ConfirmIncluded.getStage(), transport.selectStage(entries))
}

func TestCancelCarriesAnOperationOnlyWhileANodePausesIt(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		expectCancel := func(expectedCount int) {
			s.startOperation(protocol.CancelOrder{ID: 1})
			request := s.takeRequest(0)
			require.Equal(t, expectedCount, len(request.Transactions))
			request.reportProgress(1, inMempool)
		}
		s.startClaim()
		s.takeRequest(0).failWith(errNodePausing)
		expectCancel(2)
		s.takeRequest(0).reportProgress(1, inMempool)
		expectCancel(1)
	})
}

func TestNumberOfAShedOrderIsFilledOnlyOnceANodeHoldsTheNext(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startOrder()
		s.startOrder()
		shed, next := s.takeRequest(0), s.takeRequest(0)
		shed.failWith(errNodeBusy)
		s.expectNoRequest(time.Second)
		next.reportProgress(1, inMempool)
		filler := require.Value(ledger.DecodeSignedTransaction(s.takeRequest(0).Transactions[0])).Transaction
		require.Equal(t, []any{uint64(0), protocol.WrapOperations(protocol.NoOp{})}, []any{filler.Sequence, filler.Operations})
	})
}

func TestRefusedCancelWaitsForItsRetryAfter(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(_ *testing.T, s *scriptedNodes) {
		s.startOperation(protocol.CancelOrder{ID: 1})
		s.takeRequest(0).failWith(errNodeBusy)
		s.expectNoRequest(testRetryAfterMs*time.Millisecond - 1)
		s.takeRequest(0)
		s.expectNoRequest(nodeRequestTimeout) // A silent node gets no second request.
	})
}

func TestTransactionThatWasSignedElsewhereNeedsNoKey(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		signed := ledger.SignTransaction(testChainID, ledger.Transaction{Sender: s.key.Address(), Sequence: 5, Operations: protocol.WrapOperations(protocol.NoOp{})}, s.key)
		sent := require.Value(s.sender.sendSigned(t.Context(), nodeDelivery{changed: wait.NewSignal()}, signed))
		stalled := s.takeRequest(0)
		stalled.reportProgress(1, api.TransactionProgress{Stage: api.StageQueued})
		stalled.reportProgress(1+inclusionStallBlocks, api.TransactionProgress{})
		s.takeRequest(1).reportProgress(4, newRefused(ledger.SubmitInsufficientFunds))
		require.NoError(t, sent.submission.Err()) // Node 0 may still confirm or contradict the refusal.
		s.takeRetry(0).failWith(errDial)
		require.Equal(t, signed.ComputeID(), requireUnconfirmed(t, sent.submission.Err()))
		require.ErrorContains(t, sent.submission.Err(), string(ledger.SubmitInsufficientFunds))
		require.Equal(t, 0, s.base.submittedCount)
	})
}

func TestRefusalBeforeAnAdmissionConfirmsNoLaterRefusal(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError, refused := s.startClaim(), newRefused(ledger.SubmitUnauthorized)
		s.takeRequest(0).reportProgress(1, refused)
		request := s.takeRequest(1)
		request.reportProgress(1, inMempool)
		request.reportProgress(1, refused)
		for request = <-s.requests; request.nodeIndex == 0; request = <-s.requests {
			request.failWith(errNodeBusy)
		}
		request.reportProgress(1+refusalBlocksMax, refused)
		requirePending(t, getError)
	})
}

func TestSecondNodeMustConfirmEvenIfTheFirstIsDownAndOnlyStageFinalIsFinal(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{SenderOptions: SenderOptions{ConfirmOnSecondNode: true}}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		request := s.takeRetry(1)
		unpaid := newExecuted(api.StageIncluded, false, api.OperationOutcome{Payout: &api.Payout{Status: api.PayoutSealed}})
		unpaid.Outcome.Inclusion.Final = true
		request.reportProgress(3, unpaid)
		request.reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
		require.Equal(t, 0, s.sender.GetStats().FinalCount)
		s.takeRetry(0).reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
		require.Equal(t, 1, s.sender.GetStats().FinalCount)
	})
}

func TestPendingOutcomeSaysWhetherTheLedgerHasTheTransaction(t *testing.T) {
	for stage, expected := range map[api.Stage]string{api.StageQueued: "not known to have reached", api.StageMempool: "waits in the ledger's mempool"} {
		require.Equal(t, true, strings.Contains(newPendingOutcome(api.TransactionProgress{Stage: stage}, api.AsOf{}).Summary, expected))
	}
}

func TestOrderThatWaitedTooLongInTheQueueIsNeverSent(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		for range unansweredCountMax {
			s.startClaim()
		}
		getError := s.startOrder()
		time.Sleep(queueDelayMax + time.Millisecond)
		request := s.takeRequest(0)
		for request.isClosed() {
			request = s.takeRequest(0)
		}
		request.reportProgress(1, inMempool)
		time.Sleep(time.Millisecond)
		require.Equal(t, true, errors.Is(getError(), ErrOverloaded))
	})
}

func TestTimeoutsOfABatchStopGrowing(t *testing.T) {
	b := &batch{nodeTransport: &nodeTransport{Sender: new(Sender)}, entries: []*entry{{}}, silenceCount: 1000, stallCount: stallDoublingsMax + 1}
	require.Equal(t, true, time.Until(b.computeDeadline(0)) <= nodeRequestTimeout)
	require.Equal(t, true, b.isStalled(&attempt{height: inclusionStallBlocks << stallDoublingsMax}, time.Time{}))
}

func TestLateFailureOfAnAbandonedRequestDoesNotEndItsSuccessor(t *testing.T) {
	successor := new(attempt)
	b := &batch{nodes: []batchNode{{attempt: successor}}}
	b.handleEvent(attemptEvent{attempt: new(attempt), err: errConnection})
	require.Equal(t, true, b.nodes[0].attempt == successor)
}

package client

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *scriptedNodes) startClaim() func() error { return s.startOperation(protocol.ClaimFees{}) }

func (s *scriptedNodes) startSend(requests ...Request) func() error {
	return s.startCall(func() (*api.TransactionLookup, error) {
		_, err := s.sender.Send(s.t.Context(), requests...)
		return nil, err
	})
}

func requirePending(t *testing.T, getError func() error) {
	t.Helper()
	require.ErrorContains(t, getError(), errPending.Error())
}

func TestOneNodesRefusalIsBelievedOnlyOnceEveryOtherNodeIsDown(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		runWithScriptedNodes(t, nodeCount, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			getError := s.startClaim()
			for index := range nodeCount {
				requirePending(t, getError)
				if request := s.takeRequest(index); index == nodeCount/2 {
					request.reportProgress(1, newRefused(ledger.SubmitUnauthorized))
				} else {
					request.failWith(errConnection)
				}
			}
			require.ErrorContains(t, getError(), string(ledger.SubmitUnauthorized))
		})
	}
}

func TestRevocableRefusalFailsOnlyOnceTheSequenceNumberIsFinallyConsumed(t *testing.T) {
	const unfunded, consumed = ledger.SubmitInsufficientFunds, ledger.SubmitSequenceConsumed
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError, holder := s.startClaim(), s.takeRetry(0)
		holder.reportProgress(0, api.TransactionProgress{Stage: api.StageQueued})
		holder.failWith(errDial)
		for _, step := range []struct {
			height uint64
			code   ledger.SubmitCode
		}{{0, unfunded}, {0, unfunded}, {1, unfunded}, {2, consumed}, {5, ledger.SubmitSequenceConflict}, {6, consumed}, {8, consumed}, {9, consumed}} {
			s.takeRetry(1).reportProgress(step.height, newRefused(step.code))
			requirePending(t, getError)
		}
		s.takeRetry(1).reportProgress(10, newFinalRefusal(consumed))
		require.ErrorContains(t, getError(), string(unfunded))
		require.Equal(t, 2, s.base.submittedCount) // One no-op for each height.
	})
}

func TestDoneBeforeTheAwaitedStageIsNotBelieved(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, s *scriptedNodes) {
		var untilFinal *scriptedRequest
		for range lingerBatchCount {
			s.startClaim()
			untilFinal = s.takeRequest(0)
			untilFinal.reportProgress(1, inMempool)
		}
		getError := s.startClaim()
		untilIncluded := s.takeRequest(0)
		untilFinal.reportProgress(1, newExecuted(api.StageIncluded, true, appliedOutcome))
		require.Equal(t, api.StageFinal, s.takeRequest(1).Until)
		untilIncluded.reportProgress(1, api.TransactionProgress{Stage: api.StageMempool, Done: true})
		require.Equal(t, ConfirmIncluded.getStage(), s.takeRequest(1).Until)
		requirePending(t, getError)
	})
}

func TestSuccessNeedsTwoNodesWithTheSameOutcome(t *testing.T) {
	options := TraderOptions{SenderOptions: SenderOptions{ConfirmOnSecondNode: true}}
	success := newExecuted(api.StageFinal, true, appliedOutcome)
	runWithScriptedNodes(t, 2, options, func(t *testing.T, s *scriptedNodes) {
		getError, first := s.startClaim(), s.takeRequest(0)
		first.reportProgress(1, inMempool)
		s.expectNoRequest(0)
		first.reportProgress(3, success)
		s.takeRetry(1).failWith(errDial)
		s.takeRetry(0).reportProgress(3, success)
		s.takeRetry(1).reportProgress(3, newExecuted(api.StageFinal, true, api.OperationOutcome{Status: api.OperationRejected}))
		s.takeRetry(0).reportProgress(3, success)
		requirePending(t, getError)
		s.takeRetry(1).reportProgress(3, success)
		require.NoError(t, getError())
	})
	runWithScriptedNodes(t, 2, options, func(t *testing.T, s *scriptedNodes) {
		getError := s.startClaim()
		for index, report := range []api.TransactionProgress{success, newRefused(ledger.SubmitUnauthorized), success} {
			s.takeRetry(index%2).reportProgress(3, report)
			requirePending(t, getError)
		}
	})
}

func TestInvalidTransactionDoesNotFailTheOthersOfItsRequest(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError := s.startSend(newPayment(0, recipientIndex, 1), newPayment(1, recipientIndex, 1))
		requirePending(t, getError)
		s.takeRequest(0).failWith(&api.Error{Status: http.StatusBadRequest, Code: api.CodeInvalidRequest})
		for range 2 {
			request := s.takeRequest(0)
			require.Equal(t, 1, len(request.Transactions))
			request.reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
		}
		require.NoError(t, s.startSend()())
		s.expectNoRequest(time.Minute)
		require.Equal(t, 0, s.sender.transport.(*nodeTransport).unansweredCount)
	})
}

func TestRequestsFitTheNodesLimitsWithTheirDeferredPredecessors(t *testing.T) {
	const dataBytes = 1000
	for operationCount, capacity := range map[int]int{1: api.SubmitTransactionsMax, batchBytesMax * 2 / 7 / dataBytes: 3} {
		runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			request := Request{Key: s.key, Operations: slices.Repeat([]ledger.Operation{{Data: make([]byte, dataBytes)}}, operationCount)}
			s.startSend(slices.Repeat([]Request{request}, 3*capacity)...)
			for range len(s.requests) {
				refused := s.takeRequest(0)
				require.Equal(t, true, len(refused.Transactions) <= capacity)
				refused.failWith(errNodeBusy)
			}
			s.startSend(Request{Key: newTestKey(1), Operations: request.Operations}, request)
			require.Equal(t, capacity, len(s.takeRequest(0).Transactions))
		})
	}
}

func TestOrderIsShedOnlyAfterFailuresThatLeftItWithNoNode(t *testing.T) {
	for failure, expected := range map[error]error{
		errDial: ErrOverloaded, &net.OpError{Op: "read", Err: errConnection}: errPending,
		&api.Error{Status: http.StatusBadGateway, Code: api.CodeLedgerUnavailable}: errPending,
	} {
		runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			getError := s.startOrder()
			s.takeRequest(0).failWith(failure)
			s.takeRequest(1).failWith(errNodeBusy)
			require.ErrorContains(t, getError(), expected.Error())
		})
	}
}

func TestCancelCarriesOnlyAnOrderThatCanNoLongerBeShed(t *testing.T) {
	for failure, expectedCount := range map[error]int{errDial: 1, errConnection: 2} {
		runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			s.startOrder()
			s.takeRequest(0).failWith(failure)
			s.startOperation(protocol.CancelOrder{ID: 1})
			require.Equal(t, expectedCount, len(s.takeRequest(0).Transactions))
		})
	}
}

func TestOperationWaitsOnceForAPausingNodeAndThenTriesTheNext(t *testing.T) {
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		startTime := time.Now()
		s.startClaim()
		s.takeRequest(0).failWith(errNodePausing)
		s.takeRequest(0).failWith(errNodePausing)
		s.takeRequest(1)
		require.Equal(t, testRetryAfterMs*time.Millisecond, time.Since(startTime))
	})
}

func TestSilentNodeIsLeftDespiteItsPromiseButOnlyForACurrentOne(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		startTime, first := time.Now(), s.takeRequest(0)
		first.sendLine(api.SubmissionUpdate{NextUpdateMs: 100 * nextUpdateMsMax}, inMempool)
		s.takeRequest(1).sendLine(api.SubmissionUpdate{AsOf: api.AsOf{Stale: true}}, inMempool)
		require.Equal(t, true, time.Since(startTime) <= nextUpdateMsMax*time.Millisecond+2*networkDelayFloor)
		require.Equal(t, false, first.isClosed())
		s.takeRequest(2).reportProgress(1, inMempool)
		require.Equal(t, true, first.isClosed())
	})
}

func TestNodeThatAnswersOtherRequestsGetsOneMoreTimeout(t *testing.T) {
	const timeoutMin = api.FirstUpdateMsMax*time.Millisecond + networkDelayFloor
	runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		s.startClaim()
		startTime, answered, _ := time.Now(), s.takeRequest(0), s.takeRequest(0)
		for ; len(s.requests) == 0 && time.Since(startTime) < time.Minute; time.Sleep(10 * time.Millisecond) {
			answered.reportProgress(uint64(time.Since(startTime)/time.Second), newExecuted(api.StageIncluded, false, appliedOutcome))
		}
		require.Equal(t, true, timeoutMin+networkDelayFloor < time.Since(startTime) && time.Since(startTime) < timeoutMin+4*networkDelayFloor)
		require.Equal(t, false, answered.isClosed())
	})
}

func TestProgressExplainsAStalledPayoutAndUnreachableNodes(t *testing.T) {
	var reports []Progress
	options := TraderOptions{OnProgress: func(progress Progress) { reports = append(reports, progress) }}
	runWithScriptedNodes(t, 2, options, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		s.takeRequest(0).failWith(errDial)
		require.NoError(t, s.sender.GetStats().SubmitError)
		s.takeRequest(1).failWith(errDial)
		require.Equal(t, true, errors.Is(s.sender.GetStats().SubmitError, ErrUnavailable) && errors.Is(reports[0].Err, ErrUnavailable))

		request, stalled := <-s.requests, api.SubmissionUpdate{Settlement: api.Settlement{State: api.SettlementFrozen}}
		request.sendLine(stalled, inMempool)
		require.NoError(t, s.sender.GetStats().SubmitError)
		require.Equal(t, api.Settlement{}, reports[1].Settlement)
		unpaid := newExecuted(api.StageIncluded, false, api.OperationOutcome{Status: api.OperationApplied, Payout: &api.Payout{Status: api.PayoutSealed}})
		unpaid.Outcome.Inclusion.Final, unpaid.Outcome.Summary = true, strings.Repeat("x", bufio.MaxScanTokenSize)
		request.sendLine(stalled, unpaid)
		require.Equal(t, []any{stalled.Settlement, reports[2].Outcome.ID}, []any{reports[2].Settlement, reports[2].TransactionID})
		require.Equal(t, 1, s.sender.GetStats().FinalCount)
	})
}

func TestFinalityOfALaterTransactionResolvesNoneWhoseOutcomeIsUnknown(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		s.startClaim()
		s.takeRequest(0)
		s.takeRequest(0).reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
		require.Equal(t, 1, s.sender.GetStats().FinalCount)
	})
}

func TestFinalityOfEachReleasedTransactionIsRequestedOnceItIsDueOrAwaited(t *testing.T) {
	options := TraderOptions{Confirmation: ConfirmIncluded, SenderOptions: SenderOptions{ConfirmOnSecondNode: true}}
	runWithScriptedNodes(t, 1, options, func(t *testing.T, s *scriptedNodes) {
		includeClaim := func() {
			s.startClaim()
			s.takeRequest(0).reportProgress(1, newExecuted(api.StageIncluded, true, appliedOutcome))
		}
		expectFinalityRequest := func(expectedDelay time.Duration) {
			startTime := time.Now()
			request := s.takeRequest(0)
			require.Equal(t, []any{api.StageFinal, expectedDelay}, []any{request.Until, time.Since(startTime)})
			request.reportProgress(1, api.TransactionProgress{})
		}
		for range 2 {
			includeClaim()
			expectFinalityRequest(testBlockIntervalMs * time.Millisecond)
		}
		includeClaim()
		s.startCall(func() (*api.TransactionLookup, error) { return nil, s.WaitAllFinal(t.Context()) })
		expectFinalityRequest(0)
		includeClaim()
		expectFinalityRequest(0)
	})
}

func TestOnlyAnUrgentTransactionExceedsTheBoundOnOpenRequests(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		for range batchCountMax {
			s.startClaim()
			s.takeRequest(0).reportProgress(1, inMempool)
		}
		s.startClaim()
		s.expectNoRequest(time.Second)
		s.startOperation(protocol.CancelOrder{ID: 1})
		require.Equal(t, 2, len(s.takeRequest(0).Transactions))
	})
}

func TestUpdateWithoutTheFieldsOfItsStageIsRefused(t *testing.T) {
	otherID := ledger.Hash{1}.String()
	for _, fields := range []string{``, `,"outcome":{}`, `,"outcome":{"inclusion":{},"id":"` + otherID + `"}`, `,`} {
		runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			s.startClaim()
			request := s.takeRequest(0)
			request.reportProgress(1, inMempool)
			fmt.Fprintf(request.body, `{"next_update_ms":9000,"transactions":[{"stage":"final"%s}]}`+"\n", fields)
			synctest.Wait()
			require.Equal(t, true, request.isClosed())
		})
	}
}

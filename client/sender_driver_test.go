package client

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *scriptedNodes) startClaim() func() error { return s.startOperation(protocol.ClaimFees{}) }

func requirePending(t *testing.T, getError func() error) {
	t.Helper()
	require.ErrorContains(t, getError(), errPending.Error())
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

func TestRefusedCancelWaitsForItsRetryAfter(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(_ *testing.T, s *scriptedNodes) {
		s.startOperation(protocol.CancelOrder{ID: 1})
		s.takeRequest(0).failWith(errNodeBusy)
		s.expectNoRequest(testRetryAfterMs*time.Millisecond - 1)
		s.takeRequest(0)
		s.expectNoRequest(nodepool.RequestTimeout) // A silent node gets no second request.
	})
}

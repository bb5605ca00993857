package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	rejectedOutcome = api.OperationOutcome{Status: api.OperationRejected}
	testWithdrawal  = protocol.Withdraw{Amount: 1, To: ledger.Address{1}}
)

func requireUnconfirmed(t *testing.T, err error) (transactionID ledger.Hash) {
	t.Helper()
	unconfirmed, isUnconfirmed := errors.AsType[*UnconfirmedError](err)
	_, isRefused := errors.AsType[*RefusedError](err)
	_, isRejected := errors.AsType[*RejectedError](err)
	if !isUnconfirmed || isRefused || isRejected || errors.Is(err, ErrOverloaded) {
		t.Fatalf("error is %v, expected only an *UnconfirmedError", err)
	}
	return unconfirmed.TransactionID
}

// interruptClaim returns the error of a call whose context ends with cause after it has sent its transaction.
func (f *traderFixture) interruptClaim(cause error) error {
	ctx, cancel := context.WithCancelCause(f.t.Context())
	getError := f.startCall(func() (*api.TransactionLookup, error) { return f.Execute(ctx, protocol.ClaimFees{}) })
	cancel(cause)
	synctest.Wait()
	return getError()
}

func (f *traderFixture) startWaitAllFinal() func() error {
	return f.startCall(func() (*api.TransactionLookup, error) { return nil, f.WaitAllFinal(f.t.Context()) })
}

func TestCauseOfAContextIsNotTheOutcomeOfACall(t *testing.T) {
	for _, cause := range []error{&RefusedError{}, &RejectedError{}, ErrOverloaded} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			err := f.interruptClaim(cause)
			requireUnconfirmed(t, err)
			require.Equal(t, true, errors.Is(err, context.Canceled))
		})
	}
}

func TestSenderWithoutALedgerAccountSendsNothing(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		sender, request := newSender(), NewDataRequest(newTestKey(recipientIndex), protocol.ClaimFees{})
		requireRefused(t, sendRequests(t, sender, request)[0], ledger.SubmitUnknownAccount)
		require.Equal(t, 0, base.submittedCount)
		sendRequests(t, sender, newPayment(0, recipientIndex, 1))
		base.produceBlocks(1)
		submissions := sendRequests(t, sender, request)
		base.produceBlocks(finalBlocks)
		requireFinal(t, base, submissions...)
	})
}

func TestStatus400DoesNotFailAValidTransaction(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError := s.startClaim()
		s.takeRequest(0).failWith(errConnection)
		s.takeRequest(0).failWith(&api.Error{Status: http.StatusBadRequest, Code: api.CodeInvalidRequest})
		requirePending(t, getError)
		s.takeRequest(0).reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
		require.NoError(t, getError())
	})
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestUnconfirmedTransactionThatNoNodeKnowsIsPending(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		id := requireUnconfirmed(t, f.interruptClaim(nil))
		restarted := f.Client().WithHTTPClient(&http.Client{Transport: roundTripFunc(func(*http.Request) (*http.Response, error) {
			return newJSONResponse(http.StatusNotFound, api.Error{Code: api.CodeNotFound})
		})})
		lookup, err := restarted.LookupTransaction(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, api.TransactionPending, lookup.Status)
		_, err = restarted.LookupTransaction(t.Context(), ledger.Hash{1})
		require.Equal(t, true, IsNotFound(err))
	})
}

func TestWaitAllFinalReportsEachFailureThatFollowsASuccessOnce(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		const orderCount = 3 * lingerRequestCount
		for range orderCount {
			f.startOrder()
		}
		time.Sleep(time.Second)
		f.base.produceBlocks(1)
		f.setBehaviors(reportsRejections, reportsRejections, reportsRejections)
		f.base.setFaults(true, false) // With the fork, this ends the open requests.
		f.base.dropBlocks(1)
		f.base.setFaults(false, false)
		getError := f.startWaitAllFinal()
		f.base.produceBlocks(20)
		require.Equal(t, orderCount, strings.Count(fmt.Sprint(getError()), "was rejected"))
		require.NoError(t, f.startWaitAllFinal()())
	})
}

func TestRevocationFollowsAGrantInTheTransferLane(t *testing.T) {
	tradeKey := ledger.Address{9}
	grant := append(protocol.WrapOperations(protocol.GrantTradeKey{Key: tradeKey}), newPayment(0, recipientIndex, 1).Operations...)
	getLane := func(request *scriptedRequest) uint8 {
		return require.Value(ledger.DecodeSignedTransaction(request.Transactions[0])).Transaction.Lane
	}
	for _, isGrantTracked := range []bool{true, false} {
		runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			if isGrantTracked {
				s.startCall(func() (*api.TransactionLookup, error) {
					return s.ExecuteRequest(t.Context(), protocol.LaneTransfer, grant...)
				})
				s.takeRequest(0).reportProgress(0, inMempool)
			}
			getError := s.startCall(func() (*api.TransactionLookup, error) { return s.RevokeTradeKey(t.Context(), tradeKey) })
			if !isGrantTracked {
				early := s.takeRequest(0)
				require.Equal(t, protocol.LaneData, getLane(early))
				rejection := api.OperationOutcome{Status: api.OperationRejected, Reason: &api.Reason{Code: protocol.ReasonUnknownTradeKey.String()}}
				early.reportProgress(3, newExecuted(api.StageFinal, true, rejection))
				requirePending(t, getError)
			}
			revocation := s.takeRequest(0)
			require.Equal(t, protocol.LaneTransfer, getLane(revocation))
			revocation.reportProgress(3, newExecuted(api.StageFinal, true, appliedOutcome))
			require.NoError(t, getError())
		})
	}
}

func TestGrantFollowsAPendingGrantOrRevocationOfItsKey(t *testing.T) {
	tradeKey := newTestKey(recipientIndex).Address()
	for pending, expectedLane := range map[protocol.Operation]uint8{
		protocol.GrantTradeKey{Key: tradeKey}:          protocol.LaneTransfer,
		protocol.RevokeTradeKey{Key: tradeKey}:         protocol.LaneTransfer,
		protocol.GrantTradeKey{Key: ledger.Address{9}}: protocol.LaneData,
	} {
		runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			s.base.produceBlocks(1)
			s.reportedResources = func(request *http.Request) any {
				if request.URL.Path == formatLedgerAccountPath(tradeKey) {
					return api.LedgerAccount{Exists: true}
				}
				return nil
			}
			s.startCall(func() (*api.TransactionLookup, error) {
				return s.ExecuteRequest(t.Context(), protocol.LaneTransfer, protocol.WrapOperations(pending)...)
			})
			s.takeRequest(0).reportProgress(0, inMempool)
			getError := s.startCall(func() (*api.TransactionLookup, error) { return s.GrantTradeKey(t.Context(), tradeKey, 100) })
			requirePending(t, getError)
			require.Equal(t, expectedLane, require.Value(ledger.DecodeSignedTransaction(s.takeRequest(0).Transactions[0])).Transaction.Lane)
		})
	}
}

func TestDroppedTransactionIsNotSubmitted(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, s *scriptedNodes) {
		getError, request := s.startClaim(), s.takeRequest(0)
		request.reportProgress(1, api.TransactionProgress{Stage: api.StageUnknown})
		requirePending(t, getError)
		request.failWith(errConnection)
		s.takeRequest(0).reportProgress(1, inMempool)
		require.NoError(t, getError())
	})
}

func TestWaitAllFinalReportsARejectionAfterConfirmSubmitted(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(reportsRejections, reportsRejections, reportsRejections)
		require.NoError(t, f.startOrder()())
		getError := f.startWaitAllFinal()
		f.base.produceBlocks(2 * finalBlocks)
		require.ErrorContains(t, getError(), "was rejected")
	})
}

func TestDepositWhoseCoinsAreNotBackIsNotSafeToRepeat(t *testing.T) {
	refunded, credited := &api.Deposit{Status: api.DepositRefunded}, &api.Deposit{Status: api.DepositCredited}
	for name, step := range map[string]struct {
		operation     api.OperationOutcome
		expectedError error
	}{
		"refunded":       {api.OperationOutcome{Deposit: refunded, Payout: &api.Payout{Status: api.PayoutPaid}}, nil},
		"refused refund": {api.OperationOutcome{Deposit: refunded, Payout: &api.Payout{Status: api.PayoutRefused}}, ErrPaymentRefused},
		"credited":       {api.OperationOutcome{Deposit: credited}, ErrPartiallyExecuted},
		"lost":           {api.OperationOutcome{Reason: &api.Reason{Code: protocol.ReasonDepositLost.String()}}, ErrPartiallyExecuted},
	} {
		step.operation.Status = api.OperationRejected
		original := &api.TransactionLookup{Inclusion: &api.Inclusion{Final: true}, Operations: []api.OperationOutcome{step.operation}}
		outcome, err := interpretOutcome(UnconfirmedError{}, original, sendOptions{})
		isRejected := errors.As(err, new(*RejectedError))
		if outcome == nil || isRejected != (step.expectedError == nil) || (!isRejected && !errors.Is(err, step.expectedError)) {
			t.Errorf("%s: the error is %v, expected %v", name, err, step.expectedError)
		}
	}
}

func TestUnusedAccountBesideAPlacedOrderIsNotSafeToRepeat(t *testing.T) {
	_, err := interpretOutcome(UnconfirmedError{}, &api.TransactionLookup{Inclusion: &api.Inclusion{Final: true}, Operations: []api.OperationOutcome{
		{Status: api.OperationApplied, TradedAccount: ledger.Address{1}}, {Status: api.OperationApplied, Order: new(api.Order)},
	}}, sendOptions{})
	require.Equal(t, true, errors.Is(err, ErrUnusedAccount) && errors.Is(err, ErrPartiallyExecuted))
}

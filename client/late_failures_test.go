package client

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWaitAllFinalReportsEverySettledResultThatHasChanged(t *testing.T) {
	type outcome = api.OperationOutcome
	order := func(status, filled string) outcome { return outcome{Order: &api.Order{Status: status, Filled: filled}} }
	quote := func(status string) outcome { return outcome{Quotes: []api.QuoteOutcome{{Status: status}}} }
	cancelAll := func(count int) outcome { return outcome{Kind: api.KindCancelAll, OrderCount: &count} }
	noCancel := cancelAll(0)
	noCancel.Status, noCancel.Reason = api.OperationRejected, &api.Reason{Code: protocol.ReasonUnknownOrder.String()}
	closedByOther := order(api.OrderCancelled, "0.0")
	closedByOther.Order.Closed = &api.Inclusion{TransactionID: ledger.Hash{1}}
	for name, step := range map[string]struct {
		returned, final outcome
		isChanged       bool
	}{
		"same fill":           {order(api.OrderFilled, "10.0"), order(api.OrderFilled, "10.0"), false},
		"later fill":          {order(api.OrderOpen, "9.0"), order(api.OrderFilled, "10.0"), false},
		"later cancel moved":  {closedByOther, order(api.OrderOpen, "0.0"), false},
		"smaller fill":        {order(api.OrderFilled, "10.0"), order(api.OrderCancelled, "4.0"), true},
		"open order's fill":   {order(api.OrderOpen, "10.0"), order(api.OrderOpen, "9.0"), true},
		"fill before cancel":  {order(api.OrderCancelled, "0.0"), order(api.OrderCancelled, "6.0"), true},
		"same quote":          {quote("placed"), quote("placed"), false},
		"rejected quote":      {quote("placed"), quote("rejected"), true},
		"swap":                {outcome{Swap: &api.SwapOutcome{Received: "2"}}, outcome{Swap: &api.SwapOutcome{Received: "1"}}, true},
		"fewer cancels":       {cancelAll(2), cancelAll(1), true},
		"nothing to cancel":   {cancelAll(1), noCancel, true},
		"never had any order": {noCancel, noCancel, false},
	} {
		runWithScriptedNodes(t, 1, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, s *scriptedNodes) {
			getError := s.startCall(func() (*api.TransactionLookup, error) { return s.CancelAll(t.Context(), "") })
			request := s.takeRequest(0)
			request.reportProgress(1, newExecuted(api.StageIncluded, false, step.returned))
			require.NoError(t, getError())
			final := newExecuted(api.StageFinal, true, step.final)
			final.Outcome.Inclusion.Height = 2
			request.reportProgress(4, final)
			if err := s.WaitAllFinal(t.Context()); errors.Is(err, ErrResultChanged) != step.isChanged || (err != nil) != step.isChanged {
				t.Errorf("%s: WaitAllFinal returned %v, expected a change: %t", name, err, step.isChanged)
			}
		})
	}
}

func TestCallWhoseConflictNeverBecomesFinalEndsAsUnconfirmed(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError := s.startCancel()
		for height := uint64(1); height < 100 && errors.Is(getError(), errPending); height++ {
			select {
			case request := <-s.requests:
				request.reportProgress(height, newRefused(ledger.SubmitSequenceConsumed))
			default:
			}
			s.base.produceBlocks(1)
		}
		require.Equal(t, true, errors.As(getError(), new(*UnconfirmedError)))
	})
}

func TestReadsAfterWaitAllFinalReflectTheCalls(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		require.NoError(t, f.startCancel()())
		f.base.produceBlocks(finalBlocks)
		require.NoError(t, f.WaitAllFinal(t.Context()))
		require.Equal(t, 1+ledger.FinalityDepth, f.Client().heightMin)
	})
}

func TestOutcomeNeverHasTheHashOfAnotherHeight(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		outcome := new(api.TransactionLookup)
		outcome.Height, outcome.BlockHash = 99, ledger.Hash{1}
		f.observeOutcome(outcome)
		require.Equal(t, api.AsOf{}, outcome.AsOf)
	})
}

func TestFarOrderWhoseNumberIsTakenEnds(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.startOrder()
		f.base.produceBlocks(1)
		other := ledger.Transaction{Sender: f.keyAddress, Lane: protocol.LaneData, Sequence: 1, Operations: protocol.WrapOperations(protocol.CancelOrder{ID: 1})}
		require.Value(f.base.SubmitTransactions(t.Context(), ledger.SignTransaction(testChainID, other, f.key)))
		f.base.produceBlocks(finalBlocks)
		f.setBehaviors(hasMovedPrices, hasMovedPrices, hasMovedPrices)
		getError := f.startOrder()
		f.base.produceBlocks(30)
		require.Equal(t, true, errors.As(getError(), new(*UnconfirmedError)))
	})
}

package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOverloadCostsOneRoundOfRequestsForEachRetryAfter(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overloaded, overloaded, overloaded)
		for range 8 {
			f.startOrder()
			time.Sleep(testRetryAfterMs*time.Millisecond/2 - 1)
		}
		require.Equal(t, 4*3, f.nodes[0].submissionCount.Load()+f.nodes[1].submissionCount.Load()+f.nodes[2].submissionCount.Load())
	})
}

func TestOrdersLeaveANodeThatOnlyPausesThem(t *testing.T) {
	for _, behavior := range []nodeBehavior{pausesOrders, announcesPause} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(behavior)
			calls := []func() error{f.startOrder(), f.startOrder()}
			requirePending(t, calls[1])
			require.Equal(t, 0, f.nodes[1].requestCount.Load())
			time.Sleep(submit.CreditTimeout + 1)
			require.NoError(t, errors.Join(calls[0](), calls[1]()))
		})
	}
}

func TestDeclinedOrderFailsOnlyOnceANoOpHasItsSequenceNumber(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overloaded, overloaded, overloaded)
		getError := f.startCall(func() (*api.TransactionLookup, error) {
			return f.Execute(t.Context(), protocol.PlaceOrder{ID: 2}, protocol.CancelOrder{ID: 1})
		})
		time.Sleep(orderTimeout + testRetryAfterMs*time.Millisecond)
		requirePending(t, getError)
		f.base.produceBlocks(finalBlocks)
		require.ErrorContains(t, getError(), ErrOverloaded.Error())
		f.requireExecuted("NoOp")
	})
}

func TestOverloadDelaysNoCancelAndTheCancelEndsTheOrdersThatItCovers(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overloaded, overloaded, overloaded)
		getClaimError := f.startOperation(protocol.ClaimFees{})
		var orders []func() error
		for id := range uint64(3) {
			orders = append(orders, f.startOperation(protocol.PlaceOrder{ID: id + 1, Market: protocol.MarketID(id)}))
		}
		getCancelError := f.startCall(func() (*api.TransactionLookup, error) {
			return f.Execute(t.Context(), protocol.CancelOrder{ID: 1}, protocol.CancelAll{Market: 1})
		})
		require.ErrorContains(t, orders[0](), errOvertaken.Error())
		require.ErrorContains(t, orders[1](), errOvertaken.Error())
		f.base.produceBlocks(1)
		require.NoError(t, errors.Join(getClaimError(), getCancelError()))
		f.setBehaviors(honest, honest, honest)
		f.base.produceBlocks(3)
		require.NoError(t, orders[2]())
		f.requireExecuted("ClaimFees", "CancelOrder", "PlaceOrder")
	})
}

func TestSlowReadCausesNoProbeSoonAfterAPause(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(pausesOrders)
		f.startOrder()
		f.setBehaviors(honest)
		f.base.produceBlocks(2 * finalBlocks)
		f.responseDelay = 2 * nodepool.RequestProbeDelay
		for _, expectsProbes := range []bool{false, true} {
			f.countRequests()
			require.Value(f.Client().SelectLiveNode(t.Context()))
			require.Equal(t, expectsProbes, f.countRequests() > 1)
			time.Sleep(nodepool.OverloadMemory)
		}
	})
}

func TestCancelWaitsOnlyOnceForANodeThatPausesEveryRequest(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(pausesEveryRequest)
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		time.Sleep(20*time.Second + time.Millisecond) // The preflight and the submission each wait once.
		require.NoError(t, getError())
	})
}

func TestOrdersNameAnUnpaidRelayFeeAndResumeOnceItIsPaid(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(refusesUnpaid, refusesUnpaid, refusesUnpaid)
		ctx, cancel := context.WithTimeout(t.Context(), orderTimeout)
		defer cancel()
		_, err := f.Execute(ctx, protocol.PlaceOrder{ID: 1})
		require.ErrorContains(t, err, "grant the key again")
		if _, isRefused := errors.AsType[*RefusedError](err); isRefused {
			t.Fatalf("err is a refusal, but the order can still execute: %v", err)
		}
		getError := f.startOrder()
		time.Sleep(orderTimeout + 1)
		require.ErrorContains(t, getError(), "operation_fee")

		f.setBehaviors(honest, honest, honest)
		getError = f.startOrder()
		f.base.produceBlocks(2 * finalBlocks)
		require.NoError(t, getError())
	})
}

package client

import (
	"errors"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOverloadCostsOneRoundOfRequestsForEachRetryAfter(t *testing.T) {
	for behavior, triedNodeCount := range map[nodeBehavior]int64{pausesOrders: 1, overloaded: 3} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(behavior, behavior, behavior)
			for range 10 {
				require.Equal(t, true, errors.Is(f.startOrder()(), ErrOverloaded))
				time.Sleep(testRetryAfterMs * time.Millisecond / 2)
			}
			require.Equal(t, 5*triedNodeCount, f.nodes[0].submissionCount.Load()+f.nodes[1].submissionCount.Load()+f.nodes[2].submissionCount.Load())
		})
	}
}

func TestOrdersLeaveANodeThatOnlyPausesThem(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		expectPauses := func(count int) {
			f.setBehaviors(pausesOrders)
			for range count {
				require.Equal(t, true, errors.Is(f.startOrder()(), ErrOverloaded))
				time.Sleep(testRetryAfterMs * time.Millisecond)
			}
		}
		expectPauses(pausesPerNodeMax - 1)
		f.setBehaviors(honest)
		for range pausesPerNodeMax - 1 {
			require.NoError(t, f.startOrder()())
			f.base.produceBlocks(finalBlocks)
		}
		expectPauses(pausesPerNodeMax)
		require.Equal(t, 0, f.nodes[1].requestCount.Load())
		require.NoError(t, f.startOrder()())
	})
}

func TestPauseInAnUpdateFailsOnlyLaterOrders(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(announcesPause)
		for range 2 {
			require.NoError(t, f.startOrder()())
			require.Equal(t, true, errors.Is(f.startOrder()(), ErrOverloaded))
			f.base.produceBlocks(2)
		}
		f.requireExecuted("PlaceOrder", "PlaceOrder")
	})
}

func TestSlowReadCausesNoProbeSoonAfterAPause(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(pausesOrders)
		require.Equal(t, true, errors.Is(f.startOrder()(), ErrOverloaded))
		f.responseDelay = 2 * nodepool.RequestProbeDelay
		for _, expectsProbes := range []bool{false, true} {
			f.countRequests()
			require.Value(f.Client().SelectLiveNode(t.Context()))
			require.Equal(t, expectsProbes, f.countRequests() > 1)
			time.Sleep(nodepool.OverloadMemory)
		}
	})
}

func TestRateLimitDelaysAnOrderAndThenFailsIt(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(limitsRate, limitsRate, limitsRate)
		getError := f.startOrder()
		time.Sleep(orderDelayMax - time.Millisecond)
		require.Equal(t, true, errors.Is(getError(), errPending))
		time.Sleep(2 * testRetryAfterMs * time.Millisecond)
		require.Equal(t, true, errors.Is(getError(), ErrOverloaded))
	})
}

func TestCancelWaitsOnlyOnceForANodeThatPausesEveryRequest(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(pausesEveryRequest)
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		time.Sleep(2*submit.PauseMax + time.Millisecond) // The preflight and the submission each wait once.
		require.NoError(t, getError())
	})
}

func TestOrdersLeaveANodeThatAdmitsOneAfterEachSeriesOfPauses(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		for index := range 2 * pausesPerNodeMax {
			if f.setBehaviors(pausesOrders); (index+1)%pausesPerNodeMax == 0 {
				f.setBehaviors(honest)
			}
			f.startOrder()
			f.base.produceBlocks(finalBlocks)
		}
		require.Equal(t, 1, f.client.caller.GetSelected())
	})
}

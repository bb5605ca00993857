package traderload

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestChainObserverTimesRefundsAndFindsASecondPaymentAndAnExceededLimit(t *testing.T) {
	refund := payout.Payout{ID: protocol.PayoutID{1}, Kind: protocol.LimitRefund, Amount: 5, CauseHeight: 1}
	payment := []*payout.Batch{{Payouts: []payout.Payout{refund}}}
	observer := chainObserver{unpaidByID: map[protocol.PayoutID]unpaidPayout{}}
	for index, step := range []struct {
		block                  event.Block
		expectedViolationCount int
	}{
		{event.Block{Queued: []event.QueuedPayout{{Payout: refund}}}, 0},
		{event.Block{}, 0},
		{event.Block{Executed: payment}, 0},
		{event.Block{Executed: payment}, 1},
		{event.Block{Exposure: event.Exposure{Collateral: 1, HeldValue: 2}}, 2},
	} {
		step.block.Height, step.block.Source = uint64(index+1), new(ledger.Block)
		step.block.Source.TimestampMs = 250 * step.block.Height
		observer.observeBlock(&step.block)
		require.Equal(t, step.expectedViolationCount, len(observer.violations))
	}
	require.Equal(t, 500, observer.RefundMs.FindPercentile(100))
	require.Equal(t, ledger.TransfersPerBlockMax, observer.BacklogSlotCount)
}

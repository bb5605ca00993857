package exchange

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestEvictionSparesTheSmallestHoldingsOnlyUntilItsRefundsFit(t *testing.T) {
	genesis := replaytest.NewGenesis(2, 0)
	state, producer := New(genesis), replaytest.NewProducer(genesis)
	// The prices are equal, so the newest bid, in slot 6, is evicted first.
	for index, bid := range []struct{ trader, amount int }{{3, 1}, {3, 4}, {2, 4}, {1, 2}, {1, 2}, {0, 1}} {
		memo := fmt.Sprintf("buy %d KAL @ 1", bid.amount)
		state.applyTransactionsAt(uint64(1+index), producer.NewDeposit(replaytest.TraderAddress(bid.trader), replaytest.USD, 4_000, memo))
	}
	for _, test := range []struct {
		excess       uint64
		transfersMax int
		expected     []book.Slot
	}{{4_000, 2, []book.Slot{6, 5, 4}}, {4_000, 1, []book.Slot{5, 4}}, {5_000, 1, []book.Slot{2, 1}}, {9_000, 1, []book.Slot{5, 4, 2, 1}}} {
		x := &executor{State: state, limit: state.computeLimit(), marketRules: state.registry.ListMarketRules()}
		x.rules, x.matcher = state.getRules(), x
		x.limit.collateral = state.GetExposure().HeldValue - test.excess
		var slots []book.Slot
		for _, bid := range x.newEvictionPlan().chooseBids(test.transfersMax, 0) {
			slots = append(slots, bid.slot)
		}
		require.Equal(t, test.expected, slots)
	}
}

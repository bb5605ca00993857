package exchange_test

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestQueriesIgnoreASwitchThatIsDueButNotYetTriggered(t *testing.T) {
	network := newTestNetworkV2(t, newFundedGenesis(3, replaytest.TraderAddress))
	state := network.chain.State()
	state.SetWorkLimits(1)
	network.applyBlock(network.repeatOperations(replaytest.TraderAddress(2), 3, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Price: unit - id/2, Quantity: 5}
	})...)
	schedule := protocol.ScheduleCancelAll{Height: 3}
	network.applyBlock(network.NewOperations(alice, schedule), network.NewOperations(bob, schedule))
	network.applyBlock()
	require.Equal(t, 0, state.GetControls(bob).CancelAllHeight)
	state.SetWorkLimits(3) // The depth ends with the budget of fills.
	require.Equal(t, []exchange.Level{{Price: unit, Quantity: 10, OrderCount: 2}}, state.GetTradableDepth(replaytest.KALCoin, protocol.Buy, 1, protocol.AmountMax))
	require.Equal(t, 0, len(state.GetTradableDepth(replaytest.ASHUSD+1, protocol.Buy, 1, protocol.AmountMax)))
}

// newBacklogNetwork has one expired ask ahead of askCount asks of bob, and budgets of workLimit.
func newBacklogNetwork(t *testing.T, askCount, workLimit int) *testNetwork {
	network := newTestNetworkV2(t, newFundedGenesis(2, replaytest.TraderAddress))
	network.chain.State().SetWorkLimits(1) // The next block removes 12 orders.
	network.applyBlock(append(network.repeatOperations(alice, 13, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: unit, Quantity: unit, ExpiryHeight: 2}
	}), network.repeatOperations(bob, askCount, newMinimumAsk)...)...)
	network.applyBlock()
	network.chain.State().SetWorkLimits(workLimit)
	return network
}

func TestTradableDepthSkipsVoidOrdersAndEndsAtTheFillBudgetOrASufficientQuantity(t *testing.T) {
	state := newBacklogNetwork(t, 4, 3).chain.State()
	for sufficientQuantity, count := range map[uint64]int{500: 2, math.MaxUint64: 3} {
		require.Equal(t, []exchange.Level{{Price: 4 * unit, Quantity: 250 * uint64(count), OrderCount: count}},
			state.GetTradableDepth(replaytest.KALCoin, protocol.Sell, 9, sufficientQuantity))
	}
}

func TestBlockMarksNewOrdersAndOnlyTheMarketsWithDeferredCancels(t *testing.T) {
	for orderCount, expected := range map[int]bool{2: false, 3: true} {
		network := newTestNetworkV2(t, newFundedGenesis(1, replaytest.TraderAddress))
		network.chain.State().SetWorkLimits(1)
		require.Equal(t, true, network.applyBlock(network.repeatOperations(alice, orderCount, newMinimumAsk)...).Orders[0].IsNew)
		require.Equal(t, expected, network.applyBlock(network.NewOperations(alice, protocol.CancelAll{})).HasDeferredCancels[replaytest.KALCoin])
	}
}

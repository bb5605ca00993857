package exchange_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCancelsTakeEffectAtOnceWhenBudgetsAreExhausted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		network := newCancellationNetwork(t, 2)
		state := network.chain.State()
		for range 6 {
			network.applyRandomBlock()
		}
		model := network.models[network.Height()]
		state.SetWorkLimits(network.workLimit)
		for range state.CountOrders() + 2*allocatedTraderCount {
			model.beginBlock(network.applyUnchecked().Height + 1)
		}
		if state.CountOrders() != len(model.tradable) {
			t.Fatalf("%d orders remain after the backlog, expected %d", state.CountOrders(), len(model.tradable))
		}
	})
}

func TestActivationClosesVoidOrdersBeforeAnyCanTrade(t *testing.T) {
	t.Parallel()
	const activationHeight = 3 + ledger.FinalityDepth
	rapid.Check(t, func(t *rapid.T) {
		network := newCancellationNetwork(t, 2)
		network.applyBlock(network.newUpgradeVotes(activationHeight)...)
		for range ledger.FinalityDepth {
			network.applyBlock()
		}
		network.models = slices.Repeat(network.models, int(network.Height())+1)
		for range 6 {
			openCount := network.applyRandomBlock()
			if actual := network.chain.State().CountOrders(); network.Height() >= activationHeight && actual != openCount {
				t.Fatalf("%d orders rest after block %d, expected %d", actual, network.Height(), openCount)
			}
		}
	})
}

func TestActivationClosesEveryKindOfVoidOrderOnEachBranch(t *testing.T) {
	genesis := newFundedGenesis(4, replaytest.TraderAddress)
	genesis.Parameters[protocol.NoticeBlocks] = 1
	network := newTestNetworkV2(t, genesis)
	state, carol, dave := network.chain.State(), replaytest.TraderAddress(2), replaytest.TraderAddress(3)
	state.SetWorkLimits(1)
	schedule := protocol.ScheduleCancelAll{Height: 2}
	network.applyBlock(slices.Concat(
		network.newUpgradeVotes(3),
		network.repeatOperations(bob, 30, func(id uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: 4 * unit, Quantity: 250, ExpiryHeight: 2}
		}),
		network.repeatOperations(carol, 30, newMinimumAsk), network.repeatOperations(dave, 30, newMinimumAsk),
		[]ledger.IncludedTransaction{network.NewOperations(alice, schedule), network.NewOperations(dave, schedule)},
	)...)
	network.applyBlock(network.NewOperations(carol, protocol.CancelAll{}))
	for range 2 {
		block := network.applyBlock(network.NewOperations(alice, protocol.PlaceOrder{Price: 4 * unit, Quantity: unit}))
		require.Equal(t, []int{18, 28, 30, 0, 1}, []int{
			countClosed(block, protocol.ReasonExpired), countClosed(block, protocol.ReasonCancelled),
			countClosed(block, protocol.ReasonScheduledCancel), len(block.Trades), state.CountOrders(),
		})
		network.Fork(1)
	}
}

func TestVoidOrdersObstructOnlyTheirOwnSideAndHideTheQuotesBehindThem(t *testing.T) {
	network := newTestNetworkV2(t, newFundedGenesis(2, replaytest.TraderAddress))
	state := network.chain.State()
	state.SetWorkLimits(48) // Two for each side.
	newAsks := func(market protocol.MarketID, expiringCount int) []ledger.IncludedTransaction {
		return network.repeatOperations(alice, expiringCount+1, func(index uint64) protocol.Operation {
			return protocol.PlaceOrder{
				ID: index<<8 | uint64(market), Market: market, Side: protocol.Sell, Price: unit, Quantity: unit,
				ExpiryHeight: 2 + 9*(index/uint64(expiringCount)),
			}
		})
	}
	network.applyBlock(slices.Concat(newAsks(replaytest.ASHUSD, 100), newAsks(replaytest.KALUSD, 2))...)
	network.applyBlock()
	block := network.applyBlock(network.NewOperations(bob,
		protocol.PlaceOrder{Market: replaytest.ASHUSD, Price: unit, Quantity: unit},
		protocol.PlaceOrder{Market: replaytest.KALUSD, Price: unit, Quantity: unit}))
	if len(block.Trades) != 1 || block.Trades[0].Market != replaytest.KALUSD {
		t.Errorf("trades are %+v, expected one in KAL/USD", block.Trades)
	}
}

func TestQueriesIgnoreASwitchThatIsDueButNotYetTriggered(t *testing.T) {
	network := newTestNetworkV2(t, newFundedGenesis(2, replaytest.TraderAddress))
	state := network.chain.State()
	state.SetWorkLimits(1)
	schedule := protocol.ScheduleCancelAll{Height: 2}
	network.applyBlock(network.NewOperations(alice, schedule), network.NewOperations(bob, schedule))
	require.Equal(t, 2, state.GetControls(bob).CancelAllHeight)
	network.applyBlock()
	require.Equal(t, 0, state.GetControls(bob).CancelAllHeight)
}

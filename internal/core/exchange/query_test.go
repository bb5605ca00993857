package exchange_test

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestQueriesOfUnknownAccountsOrdersAndMarketsAreEmpty(t *testing.T) {
	const unknownMarket = replaytest.ASHUSD + 1
	state, stranger := newPopulatedNetwork(t).chain.State(), ledger.Address{1}
	require.Equal(t, exchange.Account{Owner: stranger}, state.GetAccount(stranger))
	_, found := state.GetOrder(alice, 99)
	require.Equal(t, false, found)
	require.Equal(t, []int{1, 0, 1, 0, 0}, []int{
		state.CountAccountOrders(alice, replaytest.KALCoin), state.CountAccountOrders(stranger, replaytest.KALCoin),
		len(state.ListOrders(alice, replaytest.KALCoin, 0, 9)), len(state.ListOrders(alice, unknownMarket, 0, 9)),
		len(state.GetDepth(unknownMarket, protocol.Buy, 9)),
	})
}

func TestIteratorsStopWhenAskedTo(t *testing.T) {
	state, visitCount := newPopulatedNetwork(t).chain.State(), 0
	state.Accounts()(func(exchange.Account) bool { visitCount++; return false })
	state.Orders()(func(exchange.Order) bool { visitCount++; return false })
	require.Equal(t, 2, visitCount)
}

func TestQueriesIgnoreASwitchThatIsDueButNotYetTriggered(t *testing.T) {
	network := newTestNetwork(t, newFundedGenesis(3, replaytest.TraderAddress))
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

func TestReadsDuringABlockDescribeItsParent(t *testing.T) {
	network := newPopulatedNetwork(t)
	describeAccount := func(reader exchange.AccountReader) []any {
		order, _ := reader.GetOrder(alice, 2)
		_, hasNewOrder := reader.GetOrder(alice, 3)
		return []any{
			reader.Checkpoint(), reader.FinalHeight(), reader.GetBalances(alice), order, hasNewOrder,
			reader.ListOrders(alice, protocol.AllMarkets, 0, 9), reader.CountAccountOrders(alice, protocol.AllMarkets),
		}
	}
	var actual []any
	expected := describeAccount(network.chain.State())
	network.chain.State().InterleaveReads(func(parent exchange.AccountReader) { actual = describeAccount(parent) })
	network.applyBlock(network.NewDeposit(bob, replaytest.Coin, 1, ""), network.NewOperations(alice, protocol.CancelOrder{ID: 2}, newMinimumAsk(3)))
	require.Equal(t, expected, actual)
}

func TestEventsReportBondsAndCounts(t *testing.T) {
	network := newPopulatedNetwork(t)
	block := network.applyBlock(network.NewOperations(alice,
		protocol.Bond{Amount: replaytest.Bond}, protocol.Bond{Amount: protocol.AmountMax}, protocol.Unbond{}))
	require.Equal(t, []event.OperatorChange{
		{Owner: alice, Asset: replaytest.KAL, Amount: replaytest.Bond, IsDebit: true},
		{Cause: event.NoCause, Owner: alice, Asset: replaytest.KAL, Amount: replaytest.Bond},
	}, block.OperatorChanges)
	require.Equal(t, 4, block.OrderCount)
}

func TestCheckpointHeightsAreTheMultiplesOfEitherInterval(t *testing.T) {
	for rulesVersion, expected := range map[uint64][]uint64{1: nil, 2: {3, 5, 6, 9, 10}} {
		genesis := replaytest.NewGenesis(1, 1)
		genesis.Parameters[protocol.RulesVersion] = rulesVersion
		genesis.Parameters[protocol.CheckpointIntervalBlocks] = 3
		genesis.Parameters[protocol.SnapshotIntervalBlocks] = 5
		network := newTestNetwork(t, genesis)
		var heights []uint64
		for range 10 {
			network.applyBlock()
			if network.chain.State().IsCheckpointHeight() {
				heights = append(heights, network.Height())
			}
		}
		require.Equal(t, expected, heights)
	}
}

// newBacklogNetwork has one expired ask ahead of askCount asks of bob, and budgets of workLimit.
func newBacklogNetwork(t *testing.T, askCount, workLimit int) *testNetwork {
	network := newTestNetwork(t, newFundedGenesis(2, replaytest.TraderAddress))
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
		network := newTestNetwork(t, newFundedGenesis(1, replaytest.TraderAddress))
		network.chain.State().SetWorkLimits(1)
		require.Equal(t, true, network.applyBlock(network.repeatOperations(alice, orderCount, newMinimumAsk)...).Orders[0].IsNew)
		require.Equal(t, expected, network.applyBlock(network.NewOperations(alice, protocol.CancelAll{})).HasDeferredCancels[replaytest.KALCoin])
	}
}

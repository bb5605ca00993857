package exchange_test

import (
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
	state, unknownOwner := newPopulatedNetwork(t).chain.State(), ledger.Address{1}
	require.Equal(t, exchange.Account{Owner: unknownOwner}, state.GetAccount(unknownOwner))
	_, found := state.GetOrder(alice, 99)
	require.Equal(t, false, found)
	require.Equal(t, []int{1, 0, 1, 0, 0}, []int{
		state.CountAccountOrders(alice, replaytest.KALCoin), state.CountAccountOrders(unknownOwner, replaytest.KALCoin),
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

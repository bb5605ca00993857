package exchange_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func newAsks(market protocol.MarketID, price, quantity uint64) func(id uint64) protocol.Operation {
	return func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id<<8 | uint64(market), Market: market, Side: protocol.Sell, Price: price, Quantity: quantity}
	}
}

func TestBookFullOfWorthlessAsksAdmitsMinimumOrders(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, 1_200)
	block := network.applyBlock(network.repeatOperations(alice, 2_000, newAsks(replaytest.ASHUSD, 1_000*unit, 10))...)
	require.Equal(t, 800, countClosed(block, protocol.ReasonBookFull))
	network.applyAccepted(network.repeatOperations(bob, 1_000, newMinimumAsk)...)
	require.Equal(t, 1_000, network.chain.State().GetAccount(bob).OpenOrderCount)
	require.Equal(t, 1_200, network.chain.State().CountOrders())
}

func TestLargerOrdersLeaveEachSideItsShare(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, 240)
	state := network.chain.State()
	network.applyBlock(slices.Concat(
		network.repeatOperations(bob, 30, newAsks(replaytest.KALCoin, 4*unit, 250)),
		network.repeatOperations(bob, 7, newAsks(replaytest.ORECoin, 2*unit, 500)),
		network.repeatOperations(bob, 11, func(id uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: 1<<32 + id, Price: unit, Quantity: unit}
		}),
	)...)
	network.applyBlock(network.repeatOperations(alice, 500, newAsks(replaytest.ASHUSD, unit, 100*unit))...)
	require.Equal(t, []int{10 + 10, 7, 240 - 27}, []int{
		state.CountAccountOrders(bob, replaytest.KALCoin), state.CountAccountOrders(bob, replaytest.ORECoin),
		state.CountAccountOrders(alice, protocol.AllMarkets),
	})
}

func TestForkedFillsLeaveEachSideItsShare(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, 240)
	network.applyAccepted(network.repeatOperations(bob, 10, newAsks(replaytest.KALCoin, 4*unit, 1_000))...)
	network.applyAccepted(network.NewOperations(alice, protocol.PlaceOrder{Market: replaytest.KALCoin, Price: 4 * unit, Quantity: 500}))
	network.Fork(1)
	network.applyUnchecked(network.repeatOperations(alice, 500, newAsks(replaytest.ASHUSD, unit, 100*unit))...)
	require.Equal(t, 10, network.chain.State().CountAccountOrders(bob, replaytest.KALCoin))
}

// GEM/USD has a tenth of the limit, so 6 orders of each side are protected.
func TestIssuersAsksAreTrimmedBeforeOtherMarketsOrders(t *testing.T) {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.OrdersMax] = 240
	network := startListedNetwork(t, genesis)
	requireOrderCounts := func(expected ...int) {
		state := network.chain.State()
		require.Equal(t, expected, []int{state.CountAccountOrders(buyer, protocol.AllMarkets), state.CountAccountOrders(issuer, gemUSD)})
	}
	network.applyBlock(network.repeatOperations(buyer, 200, newAsks(replaytest.KALCoin, 4*unit, 250))...)
	network.applyBlock(network.repeatOperations(issuer, 250, newAsks(gemUSD, unit, 2*unit))...)
	requireOrderCounts(200, 40)
	network.applyBlock(network.repeatOperations(buyer, 100, newAsks(replaytest.ORECoin, 2*unit, 500))...)
	requireOrderCounts(228, 12)
}

func TestLowerOrdersMaxTrimsABoundedNumberInEachBlock(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.NoticeBlocks, 1)
	vote := protocol.Vote{Parameter: protocol.OrdersMax, Value: 1_000, ActivationHeight: 2}
	network.applyAccepted(append(network.newVotes(vote), network.repeatOperations(alice, 70_000, newMinimumAsk)...)...)
	// New orders do not slow down the trimming.
	network.applyAccepted(network.repeatOperations(bob, 500, newAsks(replaytest.KALCoin, 4*unit, 500))...)
	for _, expected := range []int{70_000 - 32_768, 70_000 - 2*32_768, 1_000, 1_000} {
		require.Equal(t, expected, network.chain.State().CountOrders())
		network.applyAccepted()
	}
	require.Equal(t, 500, network.chain.State().GetAccount(bob).OpenOrderCount)
}

// Few sizes and few excess orders give ties, and selections that overflow their buffers many times.
func TestTrimmingAgreesWithTheReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := newFundedGenesis(1, replaytest.TraderAddress)
		genesis.Parameters[protocol.OrdersMax] = 72
		if basisPoints := drawFrom[uint64](t, "basis points of ASH", 0, 1_000, 2_500); basisPoints > 0 {
			convertASHToListed(genesis, protocol.AmountMax, basisPoints)
		}
		network, model := newTestNetwork(t, genesis), newReference(genesis)
		for _, orderCount := range []int{73, 2, 20} {
			model.beginBlock(network.NextTimestampMs())
			events := network.applyAccepted(network.repeatOperations(alice, orderCount, func(uint64) protocol.Operation {
				side := drawFrom(t, "side", protocol.Buy, protocol.Sell)
				order := protocol.PlaceOrder{
					ID: model.lastSequence, Market: protocol.MarketID(rapid.IntRange(0, 5).Draw(t, "market")), Side: side,
					Price: drawFrom[uint64](t, "price", 100, 333, 400) << (3 * side), Quantity: drawFrom[uint64](t, "quantity", 10, 11, 40, 160),
				}
				model.applyOperation(alice, order)
				return order
			})...)
			model.endBlock(events.Exposure.Prices)
			compareWithReference(t, network.chain.State(), events, &model)
		}
	})
}

package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCongestionLimitsTheGrowthOfTheNextHundredBlocks(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.BondMin, 1)
	addWorthlessAsks := func(first ...ledger.IncludedTransaction) *event.Block {
		return network.applyUnchecked(append(first, network.repeatOperations(alice, 25_601, func(id uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: network.Height()<<32 + id, Side: protocol.Sell, Price: 100 * unit, Quantity: 10}
		})...)...)
	}
	network.applyAccepted(append(network.repeatOperations(alice, 2, newMinimumAsk), network.repeatOperations(bob, 2, newMinimumAsk)...)...)
	network.chain.State().SetWorkLimits(1)
	network.applyAccepted(network.NewOperations(alice, protocol.CancelAll{}))
	network.chain.State().SetWorkLimits(100)
	for range 99 {
		network.applyAccepted()
	}
	requireRejections(t, addWorthlessAsks(network.NewOperations(bob, protocol.CancelAll{})), protocol.ReasonStateFull, 1)
	requireRejections(t, addWorthlessAsks(), protocol.ReasonStateFull, 0)
}

func TestFullBookValuesAnOrderAtItsOwnPriceAlsoDuringCongestion(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, 128)
	network.chain.State().SetWorkLimits(0)
	network.applyAccepted(network.repeatOperations(alice, 97, newMinimumAsk)...) // The minimum is now 2 coins.
	ask := protocol.PlaceOrder{Side: protocol.Sell, Price: unit, Quantity: unit}
	requireRejections(t, network.applyUnchecked(network.NewOperations(bob, ask)), protocol.ReasonStateFull, 1)
	network.applyAccepted(network.NewOperations(bob, protocol.PlaceOrder{Market: replaytest.ASHUSD, Price: 2 * unit, Quantity: unit}))
}

func TestRepeatedCancelAllAndTakersSpendExactlyTheirBudgets(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.BondMin, 1)
	state, bid := network.chain.State(), protocol.PlaceOrder{ID: 9, Price: 4 * unit, Quantity: unit}
	state.SetWorkLimits(1)
	network.applyBlock(append(network.repeatOperations(bob, 5, newMinimumAsk), network.repeatOperations(alice, 30, func(id uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: unit, Quantity: unit}
	})...)...)
	cancels := network.repeatOperations(alice, 8, func(uint64) protocol.Operation { return protocol.CancelAll{} })
	requireRejections(t, network.applyBlock(append(cancels, network.NewOperations(bob, bid, bid))...), protocol.ReasonWorkLimit, 1)
	require.Equal(t, 35-(1+8)-12, state.CountOrders())
	state.SetWorkLimits(2)
	network.applyBlock(network.NewOperations(bob, protocol.CancelAll{}))
	require.Equal(t, 0, state.CountOrders())
}

func newFillOrKillBid(askCount uint64) protocol.Operation {
	return protocol.PlaceOrder{TimeInForce: protocol.FillOrKill, Price: 4 * unit, Quantity: 250 * askCount}
}

func TestFillOrKillLosesReachOnlyByFailuresAndKeepsSixteenOrders(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.BondMin, 1)
	network.applyAccepted(network.repeatOperations(alice, 1_220, newMinimumAsk)...)
	network.applyAccepted(network.NewOperations(bob, newFillOrKillBid(600), newFillOrKillBid(600)))
	network.chain.State().SetWorkLimits(20)
	bids := append(slices.Repeat([]protocol.Operation{newFillOrKillBid(21)}, 5), newFillOrKillBid(17), newFillOrKillBid(16))
	requireRejections(t, network.applyUnchecked(network.NewOperations(bob, bids...)), protocol.ReasonNotFilled, 6)
	require.Equal(t, 4, network.chain.State().CountOrders())
}

func TestLowerCollateralLimitsAdmissionWhileThePriceIsStale(t *testing.T) {
	genesis := setCollateral(replaytest.NewGenesis(4, 1), unit)
	genesis.Parameters[protocol.BondMin] = 1
	genesis.Parameters[protocol.AccountShareBasisPoints] = protocol.BasisPointsPerUnit
	network := newTestNetwork(t, genesis)
	newBid := func(trader ledger.Address) ledger.IncludedTransaction {
		return network.NewDeposit(trader, replaytest.USD, unit, "buy 1 KAL @ 1")
	}
	network.applyAccepted(newBid(alice), newBid(bob))
	for range 41 {
		network.applyAccepted()
	}
	network.applyAccepted(network.NewOperations(genesis.Operators[0].Owner, protocol.Unbond{}))
	for range 2 {
		network.applyAccepted(network.NewHeartbeats(network.chain.Final())...)
	}
	requireRejections(t, network.applyUnchecked(newBid(bob)), protocol.ReasonCustodyLimit, 1)
}

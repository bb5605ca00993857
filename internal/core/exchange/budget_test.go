package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newFillOrKillBid(askCount uint64) protocol.Operation {
	return protocol.PlaceOrder{TimeInForce: protocol.FillOrKill, Price: 4 * unit, Quantity: 250 * askCount}
}

func TestFillOrKillLosesReachOnlyByFailuresAndKeepsSixteenOrders(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.RulesVersion, 3)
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

package exchange_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// compareWithVersion5 requires that run returns expectedV5 under rules version 5 and expected under the newest.
// The network has 8 traders and a limit of 40,000 COIN.
func compareWithVersion5[T any](t *testing.T, expectedV5, expected T, run func(n *testNetwork) T) {
	for version, result := range map[uint64]T{5: expectedV5, protocol.SupportedRulesVersion: expected} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			genesis := setCollateral(newFundedGenesis(8, newNumberedAddress), 10_000*unit)
			genesis.Parameters[protocol.RulesVersion] = version
			require.Equal(t, result, run(newTestNetwork(t, genesis)))
		})
	}
}

// RULES-2.
func TestChangedSizesKeepOpenOrdersReducible(t *testing.T) {
	compareWithVersion5(t, map[uint64]uint64{1: 10_001, 2: 10_001}, map[uint64]uint64{1: 8_001, 2: 8_001, 3: 8_001}, func(n *testNetwork) map[uint64]uint64 {
		maker, quoter := newNumberedAddress(0), newNumberedAddress(1)
		stop := newAsk(2, 3_005, 10_001)
		stop.Type, stop.TriggerPrice = protocol.StopOrder, 3_105
		n.applyAccepted(n.NewOperations(maker, newAsk(1, 4_105, 10_001), stop), n.NewOperations(quoter, newAsk(3, 4_105, 10_001)))
		n.applyAccepted(n.newVotes(protocol.MarketVote{Rules: protocol.MarketRules{TickSize: 10, LotSize: 10, OrderValueMin: 50_000}, ActivationHeight: 5})...)
		for n.Height() < 5 {
			n.applyUnchecked()
		}
		newReduction := func(id uint64) protocol.Operation {
			return protocol.ReplaceOrder{ID: id, Order: newAsk(id, protocol.CurrentPrice, 8_001), Keeps: protocol.KeepReductionTerms}
		}
		n.applyUnchecked(n.NewOperations(maker, newReduction(1), newReduction(2), newAsk(4, 4_105, 20_000)),
			n.NewOperations(quoter, protocol.ReplaceLadder{FirstID: 10, Asks: []protocol.Quote{{Price: 4_105, Quantity: 8_001}}}))
		remainders := map[uint64]uint64{}
		for order := range n.chain.State().Orders() {
			remainders[order.ID] = order.Remaining
		}
		return remainders
	})
}

// RULES-6: 10 KAL cost 41.8 COIN.
func TestMarketBuyTradesUntilItsBalanceEnds(t *testing.T) {
	type result struct {
		Filled, Balance uint64
		Reason          protocol.Reason
	}
	for balance, expected := range map[uint64]result{41_900: {10_000, 100, protocol.ReasonNone}, 41_000: {9_809, 2, protocol.ReasonInsufficientBalance}} {
		compareWithVersion5(t, result{1_000, balance - 4_000, protocol.ReasonNotFilled}, expected, func(n *testNetwork) result {
			buyer := ledger.Address{0xbb}
			n.applyAccepted(n.NewOperations(newNumberedAddress(0), newAsk(1, 4_000, unit), newAsk(2, 4_200, 100*unit)), n.NewDeposit(buyer, replaytest.Coin, balance, ""))
			orders := n.applyUnchecked(n.NewOperations(buyer, protocol.PlaceOrder{Type: protocol.MarketOrder, Quantity: 10 * unit})).Orders
			order := orders[len(orders)-1]
			return result{order.Quantity - order.Remaining, n.chain.State().GetBalances(buyer)[replaytest.Coin].Available, order.Reason}
		})
	}
}

// RULES-4 and RULES-8: one block fills the limit, bids a band above the takeable bids, and cancels that bid.
func TestDisplacingNearBidsTakesNineTenthsOfTheLimitInTakeableBids(t *testing.T) {
	for _, test := range []struct {
		takeableCount, stopAmount uint64
		displacesV5, displaces    bool
	}{{22, 8_500, true, false}, {31, 0, true, false}, {35, 0, true, false}, {36, 0, true, true}, {39, 0, true, true}} {
		compareWithVersion5(t, test.displacesV5, test.displaces, func(n *testNetwork) bool {
			transactions := []ledger.IncludedTransaction{n.NewOperations(newNumberedAddress(0), newAsk(100, 4_600, 10*unit))}
			for index := range test.takeableCount {
				transactions = append(transactions, n.NewOperations(newNumberedAddress(int(index%5)), protocol.PlaceOrder{ID: index, Price: 4_000, Quantity: 250 * unit}))
			}
			if test.stopAmount > 0 {
				transactions = append(transactions, n.NewOperations(newNumberedAddress(5), protocol.PlaceOrder{
					Type: protocol.StopOrder, Price: 4_000, Quantity: test.stopAmount * unit / 4, Stop: protocol.Stop{TriggerPrice: 1_000_000},
				}))
			}
			n.applyAccepted(transactions...)
			n.applyUnchecked()
			block := n.applyUnchecked(n.newBid(6, replaytest.KALCoin, 4_100, (39_990-1_000*test.takeableCount-test.stopAmount)*unit), n.newBid(7, replaytest.KALCoin, 4_500, 9_999*unit),
				n.NewOperations(newNumberedAddress(7), protocol.CancelAll{Market: protocol.AllMarkets}))
			return countClosed(block, protocol.ReasonDisplaced) > min(1, int(test.stopAmount))
		})
	}
}

// PAGE-8: the amendment of a stop's trigger price arrives after the trigger.
func TestAmendmentDoesNotTurnATriggeredOrderIntoAStop(t *testing.T) {
	compareWithVersion5(t, protocol.StopOrder, protocol.LimitOrder, func(n *testNetwork) protocol.OrderType {
		owner, stop := newNumberedAddress(0), newAsk(1, 3_700, unit)
		stop.Type, stop.TriggerPrice = protocol.StopOrder, 3_800
		n.applyAccepted(n.NewOperations(owner, stop), n.NewOperations(newNumberedAddress(1), newAsk(1, 3_800, unit)))
		require.Equal(t, 1, countClosed(n.applyUnchecked(), protocol.ReasonTriggered))
		stop.TriggerPrice = 3_500
		n.applyUnchecked(n.NewOperations(owner, protocol.ReplaceOrder{ID: 1, Order: stop, Keeps: protocol.KeepAllTerms}))
		order, _ := n.chain.State().GetOrder(owner, 1)
		return order.Type
	})
}

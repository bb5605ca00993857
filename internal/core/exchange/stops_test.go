package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The stops of these tests are in KAL/COIN, whose reference price is 4,000.
var holder, maker, adversary = newNumberedAddress(0), newNumberedAddress(1), newNumberedAddress(2)

func newLimitOrder(id uint64, side protocol.Side, price, quantity uint64) protocol.PlaceOrder {
	return protocol.PlaceOrder{ID: id, Side: side, Price: price, Quantity: quantity}
}

func newStop(id uint64, side protocol.Side, triggerPrice, price, quantity uint64) protocol.PlaceOrder {
	order := newLimitOrder(id, side, price, quantity)
	order.Type, order.TriggerPrice = protocol.StopOrder, triggerPrice
	return order
}

func newLinkedStop(id uint64, side protocol.Side, price, triggerPrice, stopLimitPrice, quantity uint64) protocol.PlaceOrder {
	order := newStop(id, side, triggerPrice, price, quantity)
	order.Type, order.StopLimitPrice = protocol.OCOOrder, stopLimitPrice
	return order
}

func newProfileNetwork(t *testing.T, profile ledger.Profile) *testNetwork {
	genesis := setCollateral(newFundedGenesis(6, newNumberedAddress), 60_000*unit)
	genesis.SetProfile(profile)
	network := newTestNetwork(t, genesis)
	network.IntervalMs = profile.IntervalMs()
	return network
}

// applyValid is applyBlock for a block of which no operation may be rejected.
func (n *testNetwork) applyValid(transactions ...ledger.IncludedTransaction) {
	n.t.Helper()
	if block := n.applyBlock(transactions...); len(block.Rejections) > 0 {
		n.t.Fatalf("block %d rejected %+v", block.Height, block.Rejections)
	}
}

// countBlocksUntilTrigger applies up to 100 blocks with the transactions of getTransactions, and includes the triggering one.
func (n *testNetwork) countBlocksUntilTrigger(getTransactions func() []ledger.IncludedTransaction) (count int) {
	for count = 1; count < 100 && countClosed(n.applyBlock(getTransactions()...), protocol.ReasonTriggered) == 0; {
		count++
	}
	return count
}

func getNoTransactions() []ledger.IncludedTransaction { return nil }

func (n *testNetwork) getBalance(owner ledger.Address, asset protocol.AssetID) [2]uint64 {
	balance := n.chain.State().GetBalances(owner)[asset]
	return [2]uint64{balance.Available, balance.Held}
}

func TestStopTriggersAfterThreeSecondsOfAQuoteOfItsOwnSide(t *testing.T) {
	for profile, windowBlocks := range map[ledger.Profile]int{ledger.ProfileStandard: 1, ledger.ProfileFast: 12} {
		for side, prices := range map[protocol.Side][3]uint64{protocol.Sell: {3_800, 3_700, 3_801}, protocol.Buy: {4_200, 4_300, 4_199}} {
			trigger, limit, shortPrice := prices[0], prices[1], prices[2]
			network := newProfileNetwork(t, profile)
			network.applyValid(network.NewOperations(holder, newStop(1, side, trigger, limit, 5*unit)),
				network.NewOperations(maker, newLimitOrder(1, side.Opposite(), limit, 2*unit), newLimitOrder(2, side, shortPrice, unit)))
			for range windowBlocks + 1 {
				require.Equal(t, 0, len(network.applyBlock().Orders))
			}
			network.applyValid(network.NewOperations(maker, newLimitOrder(3, side, trigger, unit)))
			require.Equal(t, windowBlocks, network.countBlocksUntilTrigger(getNoTransactions))
			order, _ := network.chain.State().GetOrder(holder, 1)
			require.Equal(t, []uint64{uint64(protocol.LimitOrder), trigger, limit, 3 * unit}, []uint64{uint64(order.Type), order.TriggerPrice, order.Price, order.Remaining})
		}
	}
}

// After a halt has emptied the bids, one bid at 0.02 would buy 400 COIN of tokens for 2.
func TestLoneBidAfterAHaltTriggersNoStop(t *testing.T) {
	network := newProfileNetwork(t, ledger.ProfileStandard)
	quotes := []protocol.Operation{newLimitOrder(1, protocol.Buy, 3_990, 100*unit), protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(network.NextTimestampMs(), 30_000)}}
	network.applyValid(network.NewOperations(holder, newStop(1, protocol.Sell, 3_800, 10, 100*unit)), network.NewOperations(maker, quotes...))
	network.ClockOffsetMs = ledger.MinuteMs
	require.Equal(t, 1, countClosed(network.applyBlock(network.NewOperations(adversary, newLimitOrder(1, protocol.Buy, 20, 100*unit))), protocol.ReasonScheduledCancel))
	// Neither does a trade at that price, nor an ask that only outlasts each block.
	id := uint64(1)
	require.Equal(t, 100, network.countBlocksUntilTrigger(func() []ledger.IncludedTransaction {
		id++
		return []ledger.IncludedTransaction{
			network.NewOperations(adversary, protocol.CancelOrder{ID: id - 1 + 1_000}),
			network.NewOperations(newNumberedAddress(3), newLimitOrder(id, protocol.Sell, 20, 50)),
			network.NewOperations(newNumberedAddress(3), protocol.CancelAll{}),
			network.NewOperations(adversary, newLimitOrder(id+1_000, protocol.Sell, 21, unit)),
		}
	}))
	require.Equal(t, [2]uint64{replaytest.TokenBalance - 100*unit, 100 * unit}, network.getBalance(holder, replaytest.KAL))
}

func TestBlocksWithoutMatchingDoNotCountTowardATrigger(t *testing.T) {
	for profile, expectedBlocks := range map[ledger.Profile]int{ledger.ProfileStandard: 1 + 6 + 1, ledger.ProfileFast: 1 + 36 + 12} {
		network := newProfileNetwork(t, profile)
		network.applyValid(network.NewOperations(holder, newStop(1, protocol.Sell, 3_800, 3_700, unit)),
			network.NewOperations(adversary, newLimitOrder(1, protocol.Sell, 20, unit)))
		network.ClockOffsetMs = ledger.MinuteMs
		require.Equal(t, expectedBlocks, network.countBlocksUntilTrigger(getNoTransactions))
	}
}

func TestWindowTakesItsWorstQuoteAndSurvivesAForkAndARestart(t *testing.T) {
	network := newProfileNetwork(t, ledger.ProfileFast)
	moveAsk := func(price uint64) *event.Block {
		return network.applyBlock(network.NewOperations(maker, protocol.ReplaceOrder{ID: 1, Order: newLimitOrder(1, protocol.Sell, price, unit)}))
	}
	network.applyValid(network.NewOperations(maker, newLimitOrder(1, protocol.Sell, 3_500, unit)),
		network.NewOperations(holder, newStop(1, protocol.Sell, 3_800, 3_900, unit), newStop(2, protocol.Sell, 3_600, 3_900, unit)))
	moveAsk(3_700)
	moveAsk(3_500)
	network.applyValid(network.NewOperations(holder, newStop(3, protocol.Sell, 3_800, 3_900, unit)))
	moveAsk(3_900)
	network.Fork(1)
	network.applyBlock()
	network.chain = require.Value(replay.Restore(network.genesis, network.chain.State().EncodeSnapshot()))
	network.snapshots = nil
	// Stop 1 has counted 4 blocks. Stop 2 counts from the block after the ask left 3,700, and stop 3 from the block after its own.
	for _, expectedBlocks := range []int{8, 2, 1} {
		require.Equal(t, expectedBlocks, network.countBlocksUntilTrigger(getNoTransactions))
	}
}

func TestOnlyOlderStopsDelayAStopAndByAtMostSevenBlocks(t *testing.T) {
	const ordersMax = 250_000
	network := newDefaultSizeNetwork(t, protocol.OrdersMax, ordersMax)
	newDust := func(firstID uint64, count int) []ledger.IncludedTransaction {
		return network.repeatOperations(alice, count, func(index uint64) protocol.Operation {
			dust := newStop(firstID+index, protocol.Sell, 3_900, 5_000, 250)
			dust.TimeInForce = protocol.ImmediateOrCancel
			return dust
		})
	}
	network.applyAccepted(newDust(1, ordersMax-2)...)
	network.applyAccepted(network.NewOperations(bob, newStop(1, protocol.Sell, 3_800, 3_700, unit)), network.NewOperations(alice, newLimitOrder(0, protocol.Sell, 3_750, unit)))
	// The ask stands for one block. Afterwards a higher one keeps triggering newer stops, and the delayed stop stays due.
	network.applyAccepted()
	network.applyAccepted(network.NewOperations(alice, protocol.ReplaceOrder{Order: newLimitOrder(0, protocol.Sell, 3_850, unit)}))
	for delay := uint64(1); delay < 7; delay++ {
		order, _ := network.chain.State().GetOrder(bob, 1)
		require.Equal(t, protocol.StopOrder, order.Type)
		require.Equal(t, exchange.TriggersPerBlockMax, countClosed(network.applyAccepted(newDust(delay*ordersMax, 20_000)...), protocol.ReasonTriggered))
	}
	order, _ := network.chain.State().GetOrder(bob, 1)
	require.Equal(t, protocol.LimitOrder, order.Type)
}

func TestLinkedPairHoldsItsFundsOnceAndItsStopCoversTheRemainder(t *testing.T) {
	network := newProfileNetwork(t, ledger.ProfileStandard)
	network.applyValid(network.NewOperations(holder, newLinkedStop(1, protocol.Buy, 3_500, 4_200, 4_300, 10*unit)))
	require.Equal(t, [2]uint64{replaytest.TokenBalance - 43*unit, 43 * unit}, network.getBalance(holder, replaytest.Coin))
	network.applyValid(network.NewOperations(maker, newLimitOrder(1, protocol.Sell, 3_500, 4*unit), newLimitOrder(2, protocol.Buy, 4_200, unit)))
	require.Equal(t, [2]uint64{replaytest.TokenBalance - 14*unit - 25_800, 25_800}, network.getBalance(holder, replaytest.Coin))
	block := network.applyBlock(network.NewOperations(adversary, newLimitOrder(1, protocol.Sell, 4_250, 100*unit)))
	require.Equal(t, []uint64{4_250, 6 * unit}, []uint64{block.Trades[0].Price, block.Trades[0].Quantity})
	require.Equal(t, [2]uint64{replaytest.TokenBalance - 14*unit - 25_500, 0}, network.getBalance(holder, replaytest.Coin))
}

func TestEveryWayOfClosingOrdersCoversStops(t *testing.T) {
	for reason, operation := range map[protocol.Reason]protocol.Operation{
		protocol.ReasonCancelled:       protocol.CancelAll{Market: protocol.AllMarkets},
		protocol.ReasonScheduledCancel: protocol.ScheduleCancelAll{Height: 3},
		protocol.ReasonReplaced:        protocol.ReplaceLadder{Asks: []protocol.Quote{{Price: 3_700, Quantity: unit}, {Price: 5_000, Quantity: unit}}, FirstID: 7},
		protocol.ReasonExpired:         protocol.CancelOrder{ID: 9},
	} {
		network := newProfileNetwork(t, ledger.ProfileStandard)
		stop, linked := newStop(1, protocol.Sell, 3_600, 3_700, unit), newLinkedStop(2, protocol.Sell, 5_000, 3_600, 3_500, unit)
		stop.ExpiryHeight, linked.Deadline = 3, protocol.NewDeadline(network.NextTimestampMs(), 7_000)
		delegate := func(operation protocol.Operation) protocol.Operation {
			return protocol.Delegated{Account: holder, Operation: operation}
		}
		network.applyValid(network.NewOperations(holder, protocol.GrantTradeKey{Key: maker, ExpiryHeight: 9}), network.NewOperations(maker, delegate(stop), delegate(linked)))
		require.Equal(t, 2, countClosed(network.applyBlock(network.NewOperations(maker, delegate(operation))), reason)+countClosed(network.applyBlock(), reason))
	}
}

func TestReplacementKeepsTheStopThatItDoesNotName(t *testing.T) {
	network := newProfileNetwork(t, ledger.ProfileStandard)
	network.applyValid(network.NewOperations(maker, newLimitOrder(1, protocol.Buy, 3_990, unit)), network.NewOperations(holder,
		newStop(1, protocol.Sell, 3_800, 3_700, unit), protocol.ReplaceOrder{ID: 1, Order: newLimitOrder(1, protocol.Sell, 3_600, 0)},
		newLinkedStop(2, protocol.Sell, 5_000, 3_800, 3_700, unit), protocol.ReplaceOrder{ID: 2, Order: newStop(2, protocol.Sell, 3_750, 0, 0), Keeps: protocol.KeepAllTerms}))
	var actual [][3]uint64
	for _, order := range listOrdersBySequence(network.chain.State()) {
		actual = append(actual, [3]uint64{order.Price, order.TriggerPrice, order.StopLimitPrice})
	}
	require.Equal(t, [][3]uint64{{3_990}, {3_600, 3_800}, {5_000, 3_750, 3_700}}, actual)
}

func TestBuyStopsCountTowardTheLimitAndYieldToBids(t *testing.T) {
	// The limit is 240,000 COIN. Each stop holds a quarter of it, and the linked ones rest near the market.
	network := newProfileNetwork(t, ledger.ProfileStandard)
	for trader := range 4 {
		stop := newStop(1, protocol.Buy, 1_000*unit, 1_000*unit, 60*unit)
		if trader%2 == 1 {
			stop = newLinkedStop(1, protocol.Buy, 4_000, 1_000*unit, 1_000*unit, 60*unit)
		}
		network.applyValid(network.NewOperations(newNumberedAddress(trader), stop))
	}
	block := network.applyBlock(network.NewOperations(newNumberedAddress(4), newStop(1, protocol.Buy, 4_200, 4_300, unit)))
	require.Equal(t, protocol.ReasonCustodyLimit, block.Rejections[0].Reason)

	block = network.applyBlock(network.newBid(4, replaytest.KALCoin, 3_700, 37_000))
	require.Equal(t, []any{newNumberedAddress(3), protocol.ReasonDisplaced, event.OrderOpen}, []any{block.Orders[0].Owner, block.Orders[0].Reason, block.Orders[1].Status})

	network.applyValid(network.newBid(5, replaytest.KALCoin, 4, 40))
	block = network.applyBlock(network.newPriceFeeds(replaytest.KALCoin, 1_000)...)
	require.Equal(t, []int{3, 3, 2}, []int{countClosed(block, protocol.ReasonEvicted), len(block.Queued), network.chain.State().CountOrders()})
	require.Equal(t, uint64(180_000*unit), block.Exposure.Unpaid[replaytest.Coin])
}

func TestStopsAndSwapsAreMalformedBeforeVersion5(t *testing.T) {
	network := newTestNetwork(t, newAmendmentGenesis(4))
	stop := newStop(1, protocol.Sell, 3_800, 3_700, unit)
	block := network.applyBlock(network.NewOperations(holder, stop, protocol.ReplaceOrder{Order: stop},
		protocol.Delegated{Account: maker, Operation: stop}, protocol.Swap{Amount: unit, Minimum: 1, Markets: []protocol.MarketID{0}}))
	require.Equal(t, 4, len(block.Rejections))
	for _, rejection := range block.Rejections {
		require.Equal(t, protocol.ReasonMalformedOperation, rejection.Reason)
	}
}

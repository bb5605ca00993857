package exchange_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// RULES-8: the limit is 40,000 COIN, 32 takeable bids hold 1,000 each, and a bid a band above them needs 9,000.
func TestLargeBetterBidDisplacesNearBidsAtTheEndOfItsBlock(t *testing.T) {
	bidder, maker, other := newNumberedAddress(7), newNumberedAddress(4), newNumberedAddress(6)
	largeBid := protocol.PlaceOrder{ID: 1, Price: 4_500, Quantity: 2_000 * unit}
	type result struct {
		IsResting                      bool
		DisplacedCount, RejectionCount int
	}
	newBlock := func(sender ledger.Address, operations ...protocol.Operation) func(*testNetwork) *event.Block {
		return func(n *testNetwork) *event.Block {
			return n.applyUnchecked(n.NewOperations(bidder, largeBid), n.NewOperations(sender, operations...))
		}
	}
	for name, test := range map[string]struct {
		applyBlock func(*testNetwork) *event.Block
		expected   result
	}{
		"it stays":                 {newBlock(other, protocol.NoOp{}), result{true, 1, 0}},
		"it is cancelled":          {newBlock(bidder, protocol.CancelOrder{ID: 1}), result{false, 0, 0}},
		"half of it is filled":     {newBlock(other, newAsk(1, 4_500, 1_000*unit)), result{true, 0, 0}},
		"a maker requotes":         {newBlock(maker, protocol.CancelOrder{ID: 4}, protocol.PlaceOrder{ID: 4, Price: 4_000, Quantity: 250 * unit}), result{true, 1, 0}},
		"another takes the room":   {newBlock(other, protocol.PlaceOrder{Price: 4_100, Quantity: 1_950 * unit}), result{true, 9, 0}},
		"its switch is due next":   {newBlock(bidder, protocol.ScheduleCancelAll{Height: 4}), result{false, 1, 0}},
		"its switch is due later":  {newBlock(bidder, protocol.ScheduleCancelAll{Height: 5}), result{true, 1, 0}},
		"another is within a band": {newBlock(other, protocol.PlaceOrder{Price: 4_100, Quantity: 2_000 * unit}), result{true, 1, 1}},
		"its replacement is rejected": {newBlock(bidder, protocol.ReplaceOrder{ID: 1, Order: protocol.PlaceOrder{ID: 1, Price: 4_200, Quantity: 2_000 * unit}}), // BIDS-700
			result{true, 1, 1}},
		"it is reduced after another took the room": {func(n *testNetwork) *event.Block { // BIDS-701
			return n.applyUnchecked(n.NewOperations(other, protocol.PlaceOrder{Price: 4_100, Quantity: 1_951 * unit}, protocol.ScheduleCancelAll{Height: 4}),
				n.NewOperations(bidder, largeBid, protocol.ReplaceOrder{ID: 1, Keeps: protocol.KeepReductionTerms, Order: protocol.PlaceOrder{ID: 1, Quantity: unit}}))
		}, result{false, 1, 0}},
		"it expires in this block": {func(n *testNetwork) *event.Block {
			bid := largeBid
			bid.ExpiryHeight = 3
			return n.applyUnchecked(n.NewOperations(bidder, bid))
		}, result{false, 0, 0}},
		"its deadline is next": {func(n *testNetwork) *event.Block {
			bid := largeBid
			bid.Deadline = protocol.NewDeadline(n.NextTimestampMs()-10_000, 11_000)
			return n.applyUnchecked(n.NewOperations(bidder, bid))
		}, result{false, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, setCollateral(newFundedGenesis(8, newNumberedAddress), 10_000*unit))
			transactions := []ledger.IncludedTransaction{n.NewOperations(newNumberedAddress(0), newAsk(100, 4_600, 10*unit))}
			for index := range 32 {
				transactions = append(transactions, n.NewOperations(newNumberedAddress(index%5), protocol.PlaceOrder{ID: uint64(index), Price: 4_000, Quantity: 250 * unit}))
			}
			n.applyAccepted(transactions...)
			n.applyUnchecked()
			block := test.applyBlock(n)
			_, isResting := n.chain.State().GetOrder(bidder, 1)
			require.Equal(t, test.expected, result{isResting, countClosed(block, protocol.ReasonDisplaced), len(block.Rejections)})
			require.Equal(t, 0, countClosed(block, protocol.ReasonEvicted))
		})
	}
}

// drawLargeBidOperations returns one or two operations in market, most of which bid 9% to 24% of a limit of 8 COIN.
func drawLargeBidOperations(t *rapid.T, network *testNetwork, market protocol.MarketID, firstQuoteID uint64) []protocol.Operation {
	computePrice := func(percent uint64) uint64 { return network.genesis.Markets[market].InitialPrice * percent / 100 }
	id, price := rapid.Uint64Max(1).Draw(t, "id"), computePrice(drawFrom[uint64](t, "price percent", 113, 130, 102, 75))
	bid := protocol.PlaceOrder{ID: id, Market: market, Price: price, Quantity: rapid.Uint64Range(700, 1_950).Draw(t, "amount") * unit / price}
	stop, repriced, reduced, ask := bid, bid, protocol.PlaceOrder{ID: id, Market: market, Quantity: bid.Quantity / 4}, bid
	stop.Type, stop.TriggerPrice, repriced.Price = protocol.StopOrder, computePrice(110), computePrice(105)
	ask.Side, ask.Price, ask.Quantity = protocol.Sell, computePrice(113), bid.Quantity/2
	bid.ExpiryHeight = drawFrom(t, "expiry height", 0, 0, network.Height()+1, network.Height()+2)
	bid.Deadline = drawFrom(t, "deadline", protocol.Deadline{}, protocol.Deadline{}, protocol.NewDeadline(network.NextTimestampMs(), 5_000))
	ladder := protocol.ReplaceLadder{Market: market, FirstID: firstQuoteID, Bids: []protocol.Quote{
		{Price: price, Quantity: bid.Quantity}, {Price: computePrice(70), Quantity: 20}, {Price: computePrice(60), Quantity: 20},
	}}
	return append([]protocol.Operation{drawFrom[protocol.Operation](t, "operation", bid, bid, bid, protocol.CancelOrder{ID: id}, ask, stop, ladder)},
		drawFrom(t, "amendments", nil, nil, []protocol.Operation{protocol.ReplaceOrder{ID: id, Order: repriced}},
			[]protocol.Operation{protocol.ReplaceOrder{ID: id, Order: reduced, Keeps: protocol.KeepReductionTerms}})...)
}

// The operations of TestStateMachineAgreesWithTheReference rarely leave near bids at 75% to 90% of the limit, which is 8 COIN here.
func TestProvisionalBidsAgreeWithTheReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const traderCount = 10
		genesis := setCollateral(newFundedGenesis(traderCount, newNumberedAddress), 2*unit)
		if rapid.Bool().Draw(t, "has a listed market") { // Its reserved share exceeds a tenth of the limit.
			convertASHToListed(genesis, protocol.AmountMax, 100)
			genesis.Markets[replaytest.ASHCoin].LimitBasisPoints = 4_900
		}
		network, model := newTestNetwork(t, genesis), newReference(genesis)
		var transactions []ledger.IncludedTransaction
		rejectionCount := 0
		addOperations := func(trader int, operations ...protocol.Operation) {
			for _, operation := range operations {
				if !model.applyOperation(newNumberedAddress(trader), operation) {
					rejectionCount++
				}
				transactions = append(transactions, network.NewOperations(newNumberedAddress(trader), operation))
			}
		}
		for blockIndex := range 4 {
			transactions, rejectionCount = nil, 0
			model.beginBlock(network.NextTimestampMs())
			for index := range rapid.IntRange(15, 18).Draw(t, "operation count") {
				market := drawFrom(t, "market", replaytest.KALCoin, replaytest.KALCoin, replaytest.KALCoin, replaytest.ASHCoin, replaytest.ORECoin)
				if price := genesis.Markets[market].InitialPrice; blockIndex == 0 {
					addOperations(index%4, protocol.PlaceOrder{ID: uint64(index), Market: market, Price: price, Quantity: 400 * unit / price})
				} else if index < 10 {
					addOperations(rapid.IntRange(4, traderCount-1).Draw(t, "trader"), drawLargeBidOperations(t, network, market, uint64(100*blockIndex+3*index))...)
				}
			}
			events := network.applyBlock(transactions...)
			model.endBlock(events.Exposure.Prices)
			compareWithReference(t, network.chain.State(), events, &model)
			if evictedCount := countClosed(events, protocol.ReasonEvicted); len(events.Rejections) != rejectionCount || evictedCount > 0 {
				t.Fatalf("rejections are %v and %d bids were evicted, expected %d and 0", events.Rejections, evictedCount, rejectionCount)
			}
		}
	})
}

package exchange_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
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

// The operations of TestStateMachineAgreesWithTheReference rarely leave near bids at 75% to 90% of the limit, which is 8 COIN here.
func TestProvisionalBidsAgreeWithTheReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const traderCount = 8
		genesis := setCollateral(newFundedGenesis(traderCount, newNumberedAddress), 2*unit)
		network, model := newTestNetwork(t, genesis), newReference(genesis)
		var transactions []ledger.IncludedTransaction
		rejectionCount := 0
		addOperation := func(trader int, operation protocol.Operation) {
			if !model.applyOperation(newNumberedAddress(trader), operation) {
				rejectionCount++
			}
			transactions = append(transactions, network.NewOperations(newNumberedAddress(trader), operation))
		}
		for blockIndex := range 3 {
			transactions, rejectionCount = nil, 0
			model.beginBlock(network.NextTimestampMs())
			for index := range rapid.IntRange(15, 18).Draw(t, "operation count") {
				trader, id := rapid.IntRange(4, traderCount-1).Draw(t, "trader"), rapid.Uint64Max(1).Draw(t, "id")
				bid := protocol.PlaceOrder{
					ID: id, Price: drawFrom[uint64](t, "price", 4_500, 5_200, 4_100, 3_000), Quantity: rapid.Uint64Range(150, 380).Draw(t, "quantity"),
					ExpiryHeight: drawFrom(t, "expiry height", 0, 0, network.Height()+1),
					Deadline:     drawFrom(t, "deadline", protocol.Deadline{}, protocol.Deadline{}, protocol.NewDeadline(network.NextTimestampMs(), 5_000)),
				}
				if blockIndex == 0 {
					addOperation(index%4, protocol.PlaceOrder{ID: uint64(index), Price: 4_000, Quantity: 100})
				} else if index < 8 {
					replacement := protocol.ReplaceOrder{ID: id, Order: bid}
					replacement.Order.Price = drawFrom[uint64](t, "replacing price", 4_200, 5_200)
					reduction := protocol.ReplaceOrder{ID: id, Keeps: protocol.KeepReductionTerms, Order: protocol.PlaceOrder{ID: id, Quantity: 20}}
					ladder := protocol.ReplaceLadder{FirstID: 100 * uint64(18*blockIndex+index), Bids: []protocol.Quote{{Price: bid.Price, Quantity: bid.Quantity}, {Price: 2_900, Quantity: 10}}}
					stop := protocol.PlaceOrder{ID: id, Type: protocol.StopOrder, Price: bid.Price, Quantity: bid.Quantity, Stop: protocol.Stop{TriggerPrice: 4_400}}
					addOperation(trader, drawFrom[protocol.Operation](t, "operation", bid, bid, bid, protocol.CancelOrder{ID: id}, newAsk(id, 4_500, 120), ladder, stop))
					if operation := drawFrom[protocol.Operation](t, "amendment", nil, nil, replacement, reduction); operation != nil {
						addOperation(trader, operation)
					}
				}
			}
			events := network.applyBlock(transactions...)
			model.endBlock(events.Exposure.Prices)
			compareWithReference(t, network.chain.State(), events, &model)
			if len(events.Rejections) != rejectionCount {
				t.Fatalf("rejections are %v, expected %d", events.Rejections, rejectionCount)
			}
		}
	})
}

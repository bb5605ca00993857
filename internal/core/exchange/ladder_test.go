package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newAskLadder returns a ladder in KAL/COIN with asks at 4, 5 and so on. A quantity of 0 skips a price.
func newAskLadder(firstID uint64, quantities ...uint64) protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{FirstID: firstID}
	for index, quantity := range quantities {
		if quantity > 0 {
			ladder.Asks = append(ladder.Asks, protocol.Quote{Price: uint64(4+index) * unit, Quantity: quantity * unit})
		}
	}
	return ladder
}

func TestLadderReportsEachQuote(t *testing.T) {
	network, maker := newTestNetwork(t, newAmendmentGenesis(protocol.LadderRulesVersion)), newNumberedAddress(0)
	network.applyAccepted(network.NewOperations(maker, newAskLadder(10, 0, 5, 5, 5, 5)), network.newBid(1, replaytest.KALCoin, 4*unit, 8*unit))
	ladder := newAskLadder(20, 3, 5, 4, 6, 0, replaytest.TokenBalance)
	block := network.applyUnchecked(network.NewOperations(maker, ladder))
	require.Equal(t, event.LadderResult{FirstID: 20, ClosedCount: 2, Outcomes: []protocol.QuoteOutcome{
		{OrderID: 20, Status: protocol.QuoteMatched, FilledQuantity: 2 * unit},
		{OrderID: 10, Status: protocol.QuoteKept},
		{OrderID: 11, Status: protocol.QuoteReduced},
		{OrderID: 23, Status: protocol.QuotePlaced},
		{OrderID: 24, Status: protocol.QuoteRejected, Reason: protocol.ReasonInsufficientBalance},
	}}, block.Ladders[0].LadderResult)
}

func TestLadderIsTheWholeBookAfterAnUnknownFillAndAFork(t *testing.T) {
	network, maker := newTestNetwork(t, newAmendmentGenesis(protocol.LadderRulesVersion)), newNumberedAddress(0)
	network.applyAccepted(network.NewOperations(maker, newAskLadder(10, 5, 5, 5)))
	network.applyAccepted(network.NewOperations(maker, newAskLadder(20, 0, 0, 0, 5)))
	network.Fork(1)
	// The fork has restored the first ladder, and this bid fills one of its asks and a part of the next.
	network.applyUnchecked(network.newBid(1, replaytest.KALCoin, 5*unit, 35*unit), network.NewOperations(maker, newAskLadder(30, 5, 5)))
	var actual []protocol.Quote
	for _, order := range listOrdersBySequence(network.chain.State()) {
		actual = append(actual, protocol.Quote{Price: order.Price, Quantity: order.Remaining})
	}
	require.Equal(t, newAskLadder(30, 5, 5).Asks, actual)
}

func TestReductionKeepsTimePriority(t *testing.T) {
	newAmendment := func(quantity uint64) protocol.ReplaceOrder {
		return protocol.ReplaceOrder{ID: 10, Order: protocol.PlaceOrder{ID: 10, Side: protocol.Sell, Quantity: quantity * unit}, Keeps: protocol.KeepAllTerms}
	}
	for name, test := range map[string]struct {
		operation  protocol.Operation
		makerIndex int
	}{
		"equal quote":       {newAskLadder(20, 5), 0},
		"smaller quote":     {newAskLadder(20, 4, 1), 0},
		"larger quote":      {newAskLadder(20, 6), 1},
		"equal amendment":   {newAmendment(5), 0},
		"smaller amendment": {newAmendment(4), 0},
		"larger amendment":  {newAmendment(6), 1},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t, newAmendmentGenesis(protocol.LadderRulesVersion))
			network.applyAccepted(
				network.NewOperations(newNumberedAddress(0), newAskLadder(10, 5)), network.NewOperations(newNumberedAddress(1), newAskLadder(10, 5)))
			block := network.applyUnchecked(network.NewOperations(newNumberedAddress(0), test.operation), network.newBid(2, replaytest.KALCoin, 4*unit, 4*unit))
			require.Equal(t, newNumberedAddress(test.makerIndex), block.Trades[0].Maker.Owner)
		})
	}
}

func TestReductionCannotRaiseQuantity(t *testing.T) {
	newReduction := func(quantity uint64) protocol.ReplaceOrder {
		return protocol.ReplaceOrder{ID: 10, Order: protocol.PlaceOrder{ID: 10, Side: protocol.Sell, Quantity: quantity * unit}, Keeps: protocol.KeepReductionTerms}
	}
	network, maker := newTestNetwork(t, newAmendmentGenesis(protocol.LadderRulesVersion)), newNumberedAddress(0)
	network.applyAccepted(network.NewOperations(maker, newAskLadder(10, 5)))
	block := network.applyUnchecked(network.NewOperations(maker, newReduction(2), newReduction(4)))
	require.Equal(t, 1, len(block.Rejections))
	require.Equal(t, protocol.ReasonInvalidQuantity, block.Rejections[0].Reason)
	require.Equal[uint64](t, 2*unit, listOrdersBySequence(network.chain.State())[0].Remaining)
}

func TestLadderIsMalformedUnderVersion4(t *testing.T) {
	network := newTestNetwork(t, newAmendmentGenesis(4))
	block := network.applyUnchecked(network.NewOperations(newNumberedAddress(0), newAskLadder(10, 5)))
	require.Equal(t, protocol.ReasonMalformedOperation, block.Rejections[0].Reason)
}

// BenchmarkRequote applies blocks in which 1,000 makers replace 100 asks each.
func BenchmarkRequote(b *testing.B) {
	const makerCount, quoteCount = 1_000, 100
	for _, test := range []struct {
		name      string
		isLadder  bool
		priceStep uint64
	}{{"replacements", false, 1}, {"ladders", true, 1}, {"ladders that shift by one level", true, 2}} {
		b.Run(test.name, func(b *testing.B) {
			network, sizeBytes := newTestNetwork(b, newFundedGenesis(makerCount, newNumberedAddress)), 0
			produceBlock := func(round uint64, isLadder bool) []byte {
				transactions := make([]ledger.IncludedTransaction, makerCount)
				for maker := range transactions {
					ladder, operations := protocol.ReplaceLadder{FirstID: round * quoteCount}, []protocol.Operation{}
					for index := range uint64(quoteCount) {
						ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 4*unit + 2*index + round%2*test.priceStep, Quantity: unit})
						operations = append(operations, protocol.ReplaceOrder{ID: ladder.FirstID + index - quoteCount, Order: ladder.GetOrder(int(index))})
					}
					if isLadder {
						operations = []protocol.Operation{ladder}
					}
					transactions[maker] = network.NewOperations(newNumberedAddress(maker), operations...)
				}
				return network.Produce(transactions...)
			}
			require.Value(network.chain.Apply(produceBlock(0, true)))
			for round := uint64(1); b.Loop(); round++ {
				b.StopTimer()
				encoded := produceBlock(round, test.isLadder)
				b.StartTimer()
				require.Equal(b, 0, len(require.Value(network.chain.Apply(encoded)).Rejections))
				sizeBytes = len(encoded)
			}
			b.ReportMetric(float64(sizeBytes)/makerCount/quoteCount, "bytes/quote")
		})
	}
}

package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	taker     = 1
	adversary = 2
)

func (n *testNetwork) newAsks(count int, market protocol.MarketID, price, priceStep uint64) []protocol.Operation {
	asks := make([]protocol.Operation, count)
	for index := range asks {
		asks[index] = n.newOrder(market, protocol.Sell, price+uint64(index)*priceStep, 1)
	}
	return asks
}

// newNextSwitch returns a switch for the block after the one that includes it.
func (n *testNetwork) newNextSwitch() protocol.Operation {
	return protocol.ScheduleCancelAll{Height: n.Height() + 2}
}

func TestNoAsksHideAFallOrMakeThePriceStale(t *testing.T) {
	t.Parallel()
	newDistantAsk := func(n *testNetwork) protocol.Operation {
		return n.newOrder(kalCoin, protocol.Sell, 1_000*unit, 100*askDepth)
	}
	// Each pattern sends the adversary's transactions of one block.
	patterns := map[string]func(n *testNetwork, isFirst bool){
		"ask with a switch for the next block": func(n *testNetwork, _ bool) {
			n.sendTransaction(adversary, newDistantAsk(n), n.newNextSwitch())
		},
		"ask behind many price levels": func(n *testNetwork, isFirst bool) {
			if isFirst {
				n.sendTransaction(taker, n.newAsks(200, kalCoin, 5_000, 1)...)
			}
			n.sendTransaction(adversary, protocol.CancelAll{Market: kalCoin})
			n.sendTransaction(adversary, newDistantAsk(n))
		},
		"ask behind a large quantity while a switch is due": func(n *testNetwork, isFirst bool) {
			if isFirst {
				n.sendTransaction(0, n.newOrder(kalCoin, protocol.Sell, 5_000, 10*askDepth))
			}
			n.sendTransaction(taker, n.newNextSwitch())
			n.sendTransaction(adversary, protocol.CancelAll{Market: kalCoin})
			n.sendTransaction(adversary, newDistantAsk(n))
		},
		"dust asks in a thin market while a switch is due": func(n *testNetwork, isFirst bool) {
			if isFirst {
				n.sendTransaction(adversary, n.newAsks(4_267, kalUSD, 1_000*unit, 0)...)
			}
			n.sendTransaction(taker, n.newNextSwitch())
		},
	}
	for name, sendPattern := range patterns {
		t.Run(name, func(t *testing.T) {
			n := startFundedNetwork(t)
			n.produceBlocks(50)
			n.replaceQuotes(kalCoin, 1_990, 2_000)
			for index := range WindowSamples + stepBlocks {
				sendPattern(n, index == 0)
				n.produceBlocks(1)
				require.Equal(t, false, n.chain.State().Signers().IsPriceStale())
			}
			n.expectPrices(2_000, 500)
		})
	}
}

// obstructions each leave, ahead of an ask at 2,000, more asks that cannot trade in the next block than rules
// version 2 removes for a taker.
var obstructions = map[string]func(n *testNetwork){
	"cancel-all": func(n *testNetwork) {
		n.sendTransaction(adversary, n.newAsks(170_000, kalCoin, 1_999, 0)...)
		n.produceBlocks(1)
		n.sendTransaction(adversary, protocol.CancelAll{Market: kalCoin})
	},
	"expiry": func(n *testNetwork) {
		asks := make([]protocol.Operation, 160_000)
		for id := range asks {
			asks[id] = protocol.PlaceOrder{ID: uint64(id), Side: protocol.Sell, Price: 1_999, Quantity: 1, ExpiryHeight: n.Height() + 2}
		}
		n.sendTransaction(adversary, asks...)
		n.produceBlocks(2)
	},
	"switch behind those of empty accounts": func(n *testNetwork) {
		const newestTrader = traderCount
		funder := replaytest.TraderAddress(adversary)
		for index := range 32_768 {
			owner := ledger.Address{1, byte(index), byte(index >> 8)}
			n.pending = append(n.pending,
				n.NewOperations(funder, protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: owner}),
				n.NewOperations(owner, n.newNextSwitch()))
		}
		n.sendTransaction(adversary, protocol.TransferToken{Asset: replaytest.KAL, Amount: 60_000, To: replaytest.TraderAddress(newestTrader)})
		n.sendTransaction(newestTrader, append(n.newAsks(60_000, kalCoin, 1_999, 0), n.newNextSwitch())...)
		n.produceBlocks(1)
	},
}

// takeObstructedAsk returns the number of fills of a bid that follows obstruct, and the standing ask of its block.
func (n *testNetwork) takeObstructedAsk(obstruct func(*testNetwork)) (fillCount int, askPrice uint64) {
	n.sendTransaction(0, n.newOrder(kalCoin, protocol.Sell, 2_000, askDepth+unit))
	obstruct(n)
	n.sendTransaction(taker, n.newOrder(kalCoin, protocol.Buy, 2_000, unit))
	n.produceBlocks(1)
	stored := n.feed.blocks.locateSample(n.Height())
	return len(n.head.Trades), stored.spreads[kalCoin].high
}

func TestCancelledAndExpiredAsksKeepNeitherTakersNorTheFeedFromAQuote(t *testing.T) {
	t.Parallel()
	for name, obstruct := range obstructions {
		t.Run(name, func(t *testing.T) {
			fillCount, askPrice := startFundedNetwork(t).takeObstructedAsk(obstruct)
			require.Equal(t, 1, fillCount)
			require.Equal(t, 2_000, askPrice)
		})
	}
}

// The limit is 100,000 COIN. In each case two groups of bids hold 40,000 each, and then the price of KAL halves.
func TestEvictionClosesDistantBidsBeforeNearOnes(t *testing.T) {
	t.Parallel()
	type bids struct {
		market protocol.MarketID
		price  uint64
	}
	for name, test := range map[string]struct {
		near, distant bids
		// untakeable ends each block, and a switch cancels it before the operations of the next.
		untakeable protocol.Operation
	}{
		"best bids of an idle market":         {bids{replaytest.ORECoin, 1_999}, bids{replaytest.ASHCoin, 10}, protocol.NoOp{}},
		"near bids below a lagging reference": {bids{kalCoin, 1_995}, bids{replaytest.ORECoin, 1_700}, protocol.NoOp{}},
		"untakeable ask in an idle KAL market": {
			bids{replaytest.ORECoin, 1_800}, bids{kalUSD, 10}, protocol.PlaceOrder{Market: kalUSD, Side: protocol.Sell, Price: 11, Quantity: 100 * unit},
		},
		"untakeable bid in a market without asks": {
			bids{replaytest.ORECoin, 1_999}, bids{replaytest.ASHCoin, 10}, protocol.PlaceOrder{Market: replaytest.ORECoin, Price: 1_000 * unit, Quantity: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startFundedNetwork(t)
			for trader, group := range []bids{test.near, test.near, test.distant, test.distant} {
				heldAmount := uint64(2_000 * unit)
				if group.market == kalUSD {
					heldAmount /= 4
				}
				for index := range uint64(10) {
					price := group.price - group.price*index/1_000
					n.sendTransaction(trader, n.newOrder(group.market, protocol.Buy, price, heldAmount*unit/price))
				}
			}
			n.sendTransaction(adversary, n.newOrder(kalCoin, protocol.Sell, 2_000, askDepth))
			const quoter = traderCount
			n.pending = append(n.pending, n.NewDeposit(replaytest.TraderAddress(quoter), replaytest.Coin, unit, ""))
			n.sendTransaction(adversary, protocol.TransferToken{Asset: replaytest.KAL, Amount: 100 * unit, To: replaytest.TraderAddress(quoter)})
			for range 2 * WindowSamples {
				n.sendTransaction(quoter, test.untakeable, n.newNextSwitch())
				n.produceBlocks(1)
				require.Equal(t, 0, len(n.head.Rejections))
			}
			n.expectPrices(2_000, 500)
			countBids := func(firstTrader int, market protocol.MarketID) int {
				return n.chain.State().CountAccountOrders(replaytest.TraderAddress(firstTrader), market) +
					n.chain.State().CountAccountOrders(replaytest.TraderAddress(firstTrader+1), market)
			}
			require.Equal(t, 20, countBids(0, test.near.market))
			// Five distant bids fill the limit, so the quoter's bid costs one of them.
			require.Equal(t, 5-countBids(quoter, replaytest.ORECoin), countBids(2, test.distant.market))
		})
	}
}

package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// generatedNetwork plays a generated workload.
type generatedNetwork struct {
	*testNetwork
	generator *workload.Generator
}

func startGeneratedNetwork(t testing.TB, shape workload.Shape) generatedNetwork {
	shape.Traders = 2_000
	genesis := replaytest.NewGenesis(shape.Nodes, shape.Traders)
	for index, bond := range workload.GenerateTrading(shape, 1).Genesis.Bonds {
		genesis.Operators[index].Bond = uint64(bond)
	}
	return generatedNetwork{startNetwork(t, genesis), workload.NewGenerator(shape, 1, 1<<32)}
}

// playBlock divides the price of every KAL order by priceDivisor.
func (n generatedNetwork) playBlock(priceDivisor uint64) {
	for _, line := range n.generator.GenerateBlock(n.Height() + 1).Lines {
		if line.Market <= kalUSD {
			line.Price /= priceDivisor
		}
		switch line.Op {
		case workload.OpDeposit:
			n.pending = append(n.pending, n.NewDeposit(replaytest.TraderAddress(line.Trader), line.Asset, line.Amount, ""))
		case workload.OpCancel:
			n.sendTransaction(line.Trader, protocol.CancelOrder{ID: line.ID})
		case workload.OpOrder:
			n.sendTransaction(line.Trader, protocol.PlaceOrder{
				ID: line.ID, Market: line.Market, Side: line.Side, TimeInForce: line.TimeInForce,
				Price: line.Price, Quantity: line.Quantity,
			})
		default:
		}
	}
	n.produceBlocks(1)
}

func (n generatedNetwork) hasPricesNear(coinPrice, usdPrice uint64) bool {
	isNear := func(actual, expected uint64) bool { return actual >= expected*97/100 && actual <= expected*103/100 }
	return isNear(n.getBondPrices()[0], coinPrice) && isNear(n.getBondPrices()[1], usdPrice)
}

func TestRealFallLowersTheLimitInBothCoins(t *testing.T) {
	t.Parallel()
	n := startGeneratedNetwork(t, workload.NewSteadyShape())
	for range 100 {
		n.playBlock(1)
	}
	if !n.hasPricesNear(4_000, 1_000) {
		t.Fatalf("the prices before the fall are %v", n.getBondPrices())
	}
	for trader, bid := range map[int]protocol.PlaceOrder{
		1_998: n.newOrder(replaytest.ORECoin, protocol.Buy, 1_000, 80_000*unit),
		1_999: n.newOrder(replaytest.ASHUSD, protocol.Buy, 100, 200_000*unit),
	} {
		coin := n.feed.catalog.Markets[bid.Market].Coin
		n.pending = append(n.pending, n.NewDeposit(replaytest.TraderAddress(trader), coin, 80_000*unit, ""))
		n.sendTransaction(trader, bid)
	}
	var lateBlockCount int
	var refunded [protocol.AssetsMax]uint64
	for range 300 {
		n.playBlock(10)
		for _, refund := range n.head.Queued {
			refunded[refund.Asset] += refund.Amount
		}
		if !n.hasPricesNear(400, 100) {
			lateBlockCount++
		}
	}
	if refunded[replaytest.Coin] < 80_000*unit || refunded[replaytest.USD] < 20_000*unit {
		t.Errorf("the refunds by asset are %v, expected both large bids", refunded)
	}
	// The sellers need about 70 blocks to fill the old bids. Until then the price has not fallen.
	exposure := n.head.Exposure
	trueHeldValue := exposure.Held[replaytest.Coin]*unit/400 + exposure.Held[replaytest.USD]*unit/100
	if lateBlockCount > 160 || trueHeldValue > exposure.Collateral*103/100 {
		t.Errorf("bids worth %d rest on a collateral of %d, and the prices lagged for %d blocks",
			trueHeldValue, exposure.Collateral, lateBlockCount)
	}
}

func TestSelfTradesAmongMarketMakersDoNotMoveThePrice(t *testing.T) {
	t.Parallel()
	control := startGeneratedNetwork(t, workload.NewSteadyShape())
	n := startGeneratedNetwork(t, workload.NewSteadyShape())
	const seller, buyer, quantity = 1_998, 1_999, 1_000 * unit
	n.pending = append(n.pending, n.NewDeposit(replaytest.TraderAddress(buyer), replaytest.USD, 1_000_000*unit, ""))
	var selfTradeCount int
	for range 150 {
		control.playBlock(1)
		n.playBlock(1)
		n.expectPrices(control.getBondPrices()[0], control.getBondPrices()[1])
		if len(n.head.Trades) > 0 && n.head.Trades[0].Quantity == quantity {
			selfTradeCount++
		}
		// Outside the spread, a market maker would be the counterparty.
		price := n.chain.State().GetDepth(kalUSD, protocol.Buy, 1)[0].Price + 1
		if price < n.chain.State().GetDepth(kalUSD, protocol.Sell, 1)[0].Price {
			n.sendTransaction(seller, n.newOrder(kalUSD, protocol.Sell, price, quantity))
			n.sendTransaction(buyer, n.newOrder(kalUSD, protocol.Buy, price, quantity))
		}
	}
	if selfTradeCount < WindowSamples {
		t.Errorf("only %d self-trades were executed", selfTradeCount)
	}
}

func BenchmarkLargeBlock(b *testing.B) {
	shape := workload.NewLargeShape()
	shape.RestingOrders, shape.BurstShare = 200_000, 0
	n := startGeneratedNetwork(b, shape)
	for range shape.CountSetupBlocks() + 2 {
		n.playBlock(1)
	}
	b.Run("AddBlock", func(b *testing.B) {
		for b.Loop() {
			n.feed.AddBlock(n.head, n.chain.State())
		}
	})
	b.Run("ComputePrices", func(b *testing.B) {
		for b.Loop() {
			n.feed.ComputePrices(new(CrossRates), n.head.Exposure.Prices, 0)
		}
	})
}

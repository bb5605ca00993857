package replay_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/core/testnet"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	sustainedMarketCount, primaryMarketCount = 200, 6
	// marketPrice is the reference price of every market. The idle asks are above twice that.
	marketPrice = 1 << 22
	// The first activeTraderCount accounts hold every primary asset and one listed token, and the first allTokenTraderCount every token.
	activeTraderCount, allTokenTraderCount = 1 << 18, 1 << 12
	// idleQuantity is above the quantity of a dust order, and below that of any other.
	idleQuantity = 20
	// warmUpBlockCount blocks of a mix precede the timed ones. They include one window of the stops.
	warmUpBlockCount = 16
)

var (
	sustainedBlockCount = flag.Int("sustained-blocks", 24, "number of timed blocks of each mix of BenchmarkSustainedBlocks")
	searchSeed          = flag.Uint64("search-seed", 1, "seed of the mixes of BenchmarkSustainedBlocks/search")
	searchCount         = flag.Int("search-count", 0, "number of mixes of BenchmarkSustainedBlocks/search")
)

// sustainedChain has the maximum of accounts and orders of the fast profile, in sustainedMarketCount markets.
type sustainedChain struct {
	loadedChain
	feed        *pricefeed.Feed
	lastOrderID uint64
}

func newSustainedChain(b *testing.B) *sustainedChain {
	genesis := replaytest.NewGenesis(protocol.SignersMax, 0)
	genesis.SetProfile(ledger.ProfileFast)
	genesis.Parameters = testnet.NewParameters(ledger.ProfileFast)
	genesis.Parameters[protocol.FeedFreshBlocks] = 100_000
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = 1 << 28
	}
	for index := range genesis.Markets {
		genesis.Markets[index].InitialPrice = marketPrice
	}
	primaryAssetCount := len(genesis.Assets)
	for index := range sustainedMarketCount - primaryMarketCount {
		if index%2 == 0 {
			token := protocol.Asset{Symbol: fmt.Sprint("T", index), Decimals: 3, Issuer: computeTraderAddress(0), SupplyMax: protocol.AmountMax}
			genesis.Assets = append(genesis.Assets, token)
		}
		terms := protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: marketPrice, LimitBasisPoints: 25}
		genesis.Markets = append(genesis.Markets, terms.NewMarket(protocol.AssetID(len(genesis.Assets)-1), protocol.AssetID(index%2)))
	}
	const balance = 1 << 38
	allTokens, idle := slices.Repeat([]uint64{balance}, len(genesis.Assets)), []uint64{replaytest.ASH: 1}
	genesis.Allocations = make([]protocol.Allocation, genesis.Parameters[protocol.AccountsMax])
	for trader := range genesis.Allocations {
		allocation := protocol.Allocation{Owner: computeTraderAddress(trader), Balances: idle}
		if trader < allTokenTraderCount {
			allocation.Balances = allTokens
		} else if trader < activeTraderCount {
			token := genesis.Markets[selectListedMarket(trader)].Token
			allocation.Balances = slices.Concat(allTokens[:primaryAssetCount], make([]uint64, int(token)-primaryAssetCount), allTokens[:1])
			for asset := range allocation.Balances {
				allocation.Balances[asset] /= 64
			}
		}
		genesis.Allocations[trader] = allocation
	}
	c := &sustainedChain{loadedChain: loadedChain{require.Value(replay.New(genesis)), replaytest.NewProducer(genesis), rand.New(rand.NewPCG(1, 2))}}
	c.feed, c.producer.IntervalMs, genesis.Allocations = pricefeed.New(genesis), ledger.ProfileFast.IntervalMs(), nil
	for c.State().CountOrders() < int(genesis.Parameters[protocol.OrdersMax]) {
		require.Equal(b, 0, len(c.applyBlock(b, c.produceMix([]loadShare{{c.drawIdleAsk, 100}})).Rejections))
	}
	return c
}

func selectListedMarket(trader int) protocol.MarketID {
	return protocol.MarketID(primaryMarketCount + trader%(sustainedMarketCount-primaryMarketCount))
}

// drawFunc returns a sender and the operations of its transaction.
type drawFunc func() (trader int, operations []protocol.Operation)

// loadShare fills percent of each of the producer's two caps, or less if it reaches the other first.
type loadShare struct {
	draw    drawFunc
	percent float64
}

// produceMix returns a block with the transactions of shares evenly interleaved.
func (c *sustainedChain) produceMix(shares []loadShare) []byte {
	type positionedTransaction struct {
		ledger.IncludedTransaction
		position float64
	}
	var transactions []positionedTransaction
	for _, share := range shares {
		byteCount, weight := int(share.percent*float64(ledger.ProfileFast.BlockBytesMax())/100), int(share.percent*float64(ledger.ProfileFast.BlockOperationsMax())/100)
		first := len(transactions)
		for {
			trader, operations := share.draw()
			transaction := c.producer.NewOperations(computeTraderAddress(trader), operations...)
			for _, operation := range transaction.Operations {
				byteCount -= max(len(operation.Data), ledger.ProfileFast.OperationBytesMin())
			}
			if weight -= protocol.SumWeights(transaction.Operations); min(byteCount, weight) < 0 {
				break
			}
			transactions = append(transactions, positionedTransaction{IncludedTransaction: transaction})
		}
		for index := range transactions[first:] {
			transactions[first+index].position = float64(index) / float64(len(transactions)-first)
		}
	}
	slices.SortStableFunc(transactions, func(a, b positionedTransaction) int { return cmp.Compare(a.position, b.position) })
	interleaved := make([]ledger.IncludedTransaction, len(transactions))
	for index := range transactions {
		interleaved[index] = transactions[index].IncludedTransaction
	}
	c.producer.ClockOffsetMs += int64(c.producer.IntervalMs) - ledger.DefaultIntervalMs
	return c.producer.Produce(interleaved...)
}

func (c *sustainedChain) takeOrderIDs(count int) (firstID uint64) {
	c.lastOrderID += uint64(count)
	return c.lastOrderID - uint64(count) + 1
}

// orderShape describes the orders of a drawFunc.
type orderShape struct {
	// The senders are the traderCount accounts from firstTrader on, and the markets the first marketCount.
	firstTrader, traderCount, marketCount int
	// Prices are from offset to offset+width ticks behind marketPrice. A negative offset makes orders trade.
	offset, width int
	// Quantities are from quantity to three times that.
	quantity uint64
}

// drawSender returns a trader and a market whose token that trader holds.
func (c *sustainedChain) drawSender(shape *orderShape) (trader int, market protocol.MarketID) {
	trader, market = shape.firstTrader+c.random.IntN(shape.traderCount), protocol.MarketID(c.random.IntN(shape.marketCount))
	if market >= primaryMarketCount && trader >= allTokenTraderCount {
		market = selectListedMarket(trader)
	}
	return trader, market
}

func (c *sustainedChain) drawQuote(shape *orderShape, side protocol.Side, distance int) protocol.Quote {
	price := marketPrice + (2*int(side)-1)*(shape.offset+distance)
	return protocol.Quote{Price: uint64(price), Quantity: shape.quantity + c.random.Uint64N(2*shape.quantity)}
}

func (c *sustainedChain) drawPlacement(shape *orderShape) (trader int, order protocol.PlaceOrder) {
	trader, market := c.drawSender(shape)
	side := protocol.Side(c.random.IntN(2))
	quote := c.drawQuote(shape, side, c.random.IntN(shape.width))
	return trader, protocol.PlaceOrder{ID: c.takeOrderIDs(1), Market: market, Side: side, Price: quote.Price, Quantity: quote.Quantity}
}

func (c *sustainedChain) drawIdleAsk() (int, []protocol.Operation) {
	trader, ask := c.drawPlacement(&orderShape{activeTraderCount / 2, activeTraderCount / 2, 2 * primaryMarketCount, 0, 1, 1})
	ask.Side, ask.Price, ask.Quantity = protocol.Sell, 2*marketPrice+c.random.Uint64N(marketPrice), idleQuantity
	return trader, []protocol.Operation{ask}
}

// newLadderSource returns ladders of quoteCount quotes, whose prices are spread evenly over the width of shape.
func (c *sustainedChain) newLadderSource(shape orderShape, quoteCount int) drawFunc {
	return func() (int, []protocol.Operation) {
		trader, market := c.drawSender(&shape)
		ladder, step := protocol.ReplaceLadder{Market: market, FirstID: c.takeOrderIDs(quoteCount)}, max(1, 2*shape.width/quoteCount)
		for index := range quoteCount / 2 {
			ladder.Bids = append(ladder.Bids, c.drawQuote(&shape, protocol.Buy, index*step+c.random.IntN(step)))
			ladder.Asks = append(ladder.Asks, c.drawQuote(&shape, protocol.Sell, index*step+c.random.IntN(step)))
		}
		// With a negative offset, each ladder has one side, so that it trades with others.
		if shape.offset < 0 {
			sides := [...]*[]protocol.Quote{&ladder.Bids, &ladder.Asks}
			*sides[c.random.IntN(2)] = nil
		}
		return trader, []protocol.Operation{ladder}
	}
}

// newMakerSource returns the ladders of the trader benchmark. Five of 60 makers send two thirds, the first market gets two
// thirds, and a maker's consecutive ladders in a market share no price.
func (c *sustainedChain) newMakerSource() drawFunc {
	const makerCount, largeMakerCount, quoteCount = 60, 5, 100
	var phases [makerCount][primaryMarketCount]int
	return func() (int, []protocol.Operation) {
		maker, ladder := c.random.IntN(largeMakerCount), protocol.ReplaceLadder{FirstID: c.takeOrderIDs(quoteCount)}
		if c.random.IntN(3) == 0 {
			maker = largeMakerCount + c.random.IntN(makerCount-largeMakerCount)
		}
		if c.random.IntN(3) == 0 {
			ladder.Market = protocol.MarketID(1 + c.random.IntN(primaryMarketCount-1))
		}
		phases[maker][ladder.Market] ^= 1
		shape := orderShape{offset: marketPrice/200 + phases[maker][ladder.Market], quantity: 50}
		for distance := 0; distance < quoteCount; distance += 2 {
			ladder.Bids = append(ladder.Bids, c.drawQuote(&shape, protocol.Buy, distance))
			ladder.Asks = append(ladder.Asks, c.drawQuote(&shape, protocol.Sell, distance))
		}
		return maker, []protocol.Operation{ladder}
	}
}

// newOrderSource returns placements, each after a call of modify.
func (c *sustainedChain) newOrderSource(shape orderShape, modify func(*protocol.PlaceOrder)) drawFunc {
	return func() (int, []protocol.Operation) {
		trader, order := c.drawPlacement(&shape)
		modify(&order)
		return trader, []protocol.Operation{order}
	}
}

// newCallSource returns the calls of the trader benchmark: 45% cancel the sender's oldest order, and a fifth of the orders take.
func (c *sustainedChain) newCallSource(shape orderShape) drawFunc {
	openIDs := map[int][]uint64{}
	return func() (int, []protocol.Operation) {
		trader, order := c.drawPlacement(&shape)
		switch ids := openIDs[trader]; {
		case len(ids) > 0 && c.random.IntN(100) < 45:
			openIDs[trader] = ids[1:]
			return trader, []protocol.Operation{protocol.CancelOrder{ID: ids[0]}}
		case c.random.IntN(5) == 0:
			setTaker(protocol.ImmediateOrCancel)(&order)
		default:
			openIDs[trader] = append(ids, order.ID)
		}
		return trader, []protocol.Operation{order}
	}
}

// setTaker returns a function that lets an order reach every price but those of the idle asks.
func setTaker(timeInForce protocol.TimeInForce) func(*protocol.PlaceOrder) {
	return func(order *protocol.PlaceOrder) {
		order.TimeInForce, order.Price = timeInForce, [...]uint64{protocol.Buy: 2*marketPrice - 1, protocol.Sell: 1}[order.Side]
	}
}

// setLargeFillOrKill makes order an ask that no thousand bids fill.
func setLargeFillOrKill(order *protocol.PlaceOrder) {
	order.Side = protocol.Sell
	setTaker(protocol.FillOrKill)(order)
}

// setReachedStop gives order a trigger that any quote of its side near marketPrice reaches.
func setReachedStop(order *protocol.PlaceOrder) {
	order.Type, order.TriggerPrice = protocol.StopOrder, [...]uint64{protocol.Buy: order.Price / 4, protocol.Sell: 4 * order.Price}[order.Side]
}

// setDistantStop gives order a level, a trigger that no quote reaches, and both kinds of expiry.
func setDistantStop(order *protocol.PlaceOrder) {
	order.Type, order.TriggerPrice = protocol.OCOOrder, [...]uint64{protocol.Buy: 4 * order.Price, protocol.Sell: order.Price / 4}[order.Side]
	order.StopLimitPrice, order.Deadline = order.Price, protocol.Deadline{TimeMs: protocol.DeadlineMsMax, DurationMs: 2*ledger.SecondMs + order.Price%ledger.SecondMs}
}

// newSwapSource returns swaps from one coin to the other.
func (c *sustainedChain) newSwapSource(shape orderShape, minimum uint64) drawFunc {
	return func() (int, []protocol.Operation) {
		trader, market := c.drawSender(&shape)
		return trader, []protocol.Operation{protocol.Swap{
			ID: c.takeOrderIDs(2), Asset: protocol.AssetID(market % 2), Amount: shape.quantity * marketPrice / 1_000, Minimum: minimum,
			Markets: []protocol.MarketID{market, market ^ 1},
		}}
	}
}

func (c *sustainedChain) newCancelAllSource(shape orderShape) drawFunc {
	return func() (int, []protocol.Operation) {
		trader, _ := c.drawSender(&shape)
		return trader, []protocol.Operation{protocol.CancelAll{Market: protocol.AllMarkets}}
	}
}

// timeMix times consecutive blocks of shares, from their verified form to the state hash and a signer's price feed.
// The state keeps their effects.
func (c *sustainedChain) timeMix(b *testing.B, shares []loadShare) {
	for b.Loop() {
		for range warmUpBlockCount {
			c.feed.AddBlock(c.applyBlock(b, c.produceMix(shares)), c.State())
		}
		blocks, durations := make([][]byte, *sustainedBlockCount), make([]float64, *sustainedBlockCount)
		for index := range blocks {
			blocks[index] = c.produceMix(shares)
		}
		var events *event.Block
		var sumMs float64
		measureStep(b, "total-", func() {
			for index := range blocks {
				verified := require.Value(c.Verifier().VerifyBlock(blocks[index]))
				startTime := time.Now()
				events = require.Value(c.ApplyVerified(verified))
				c.feed.AddBlock(events, c.State())
				durations[index] = time.Since(startTime).Seconds() * 1e3
				sumMs += durations[index]
			}
		})
		b.ReportMetric(sumMs/float64(len(blocks)), "mean-ms")
		b.ReportMetric(slices.Max(durations), "max-ms")
		b.ReportMetric(float64(len(events.Orders)), "order-events")
		b.ReportMetric(float64(len(events.Trades)), "trades")
		b.ReportMetric(float64(len(events.Rejections)), "rejections")
		b.ReportMetric(float64(binary.BigEndian.Uint64(events.StateHash[:])%1e6), "checksum")
	}
}

// drawShape returns one of the shapes of the search.
func drawShape(random *rand.Rand) orderShape {
	draw := func(values ...int) int { return values[random.IntN(len(values))] }
	width := draw(200, 20_000, marketPrice/2)
	return orderShape{
		traderCount: draw(1, 64, allTokenTraderCount, activeTraderCount), marketCount: draw(1, primaryMarketCount, sustainedMarketCount),
		offset: draw(1, 1, -width/4), width: width, quantity: uint64(draw(1, 50, 5_000, 500_000)),
	}
}

// drawMix returns one to three shares that fill a block, and their description.
func (c *sustainedChain) drawMix(random *rand.Rand) (shares []loadShare, name string) {
	var names []string
	for count := 1 + random.IntN(3); len(shares) < count; {
		shape := drawShape(random)
		sources := []struct {
			name string
			draw drawFunc
		}{
			{"ladders200", c.newLadderSource(shape, 200)},
			{"ladders20", c.newLadderSource(shape, 20)},
			{"ladders4", c.newLadderSource(shape, 4)},
			{"calls", c.newCallSource(shape)},
			{"takers", c.newOrderSource(shape, setTaker(protocol.ImmediateOrCancel))},
			{"fill_or_kill", c.newOrderSource(shape, setTaker(protocol.FillOrKill))},
			{"reached_stops", c.newOrderSource(shape, setReachedStop)},
			{"distant_stops", c.newOrderSource(shape, setDistantStop)},
			{"swaps", c.newSwapSource(shape, 1)},
			{"failing_swaps", c.newSwapSource(shape, protocol.AmountMax)},
			{"cancel_all", c.newCancelAllSource(shape)},
		}
		source := sources[random.IntN(len(sources))]
		if len(shares) == 0 { // Only ladders can supply more orders than a block has operations.
			source = sources[random.IntN(3)]
		}
		shares = append(shares, loadShare{source.draw, 100 / float64(count)})
		names = append(names, fmt.Sprintf("%s(t%d,m%d,o%d,w%d,q%d)", source.name, shape.traderCount, shape.marketCount, shape.offset, shape.width, shape.quantity))
	}
	return shares, strings.Join(names, "+")
}

// BenchmarkSustainedBlocks times consecutive blocks in a full book of the fast profile. A node's lag grows if mean-ms exceeds
// the interval. The checksum lets two builds compare their results, if both run the same mixes.
func BenchmarkSustainedBlocks(b *testing.B) {
	hugepage.AdviseHeap() // As in a node.
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	c := newSustainedChain(b)
	traders := orderShape{allTokenTraderCount, 8_000, primaryMarketCount, 1, marketPrice / 25, 50}
	scattered := orderShape{0, allTokenTraderCount, sustainedMarketCount, 1, marketPrice / 2, 50}
	dust := orderShape{0, activeTraderCount, primaryMarketCount, 1, marketPrice / 2, 1}
	crossing := orderShape{0, activeTraderCount, primaryMarketCount, -marketPrice / 8, marketPrice / 2, 50}
	for _, mix := range []struct {
		name   string
		shares []loadShare
	}{
		// These have 15,000 calls and 71,000 quotes a second, 500 and 400,000, and 5,000 and 20,000.
		{"peak", []loadShare{{c.newCallSource(traders), 7.5}, {c.newMakerSource(), 13.3}}},
		{"quotes", []loadShare{{c.newCallSource(traders), 0.25}, {c.newMakerSource(), 75}}},
		{"ordinary", []loadShare{{c.newCallSource(traders), 2.5}, {c.newMakerSource(), 3.75}}},
		{"many_makers", []loadShare{{c.newLadderSource(orderShape{0, 1_800, 1, 1, 20_000, 50}, 100), 100}}},
		{"dust", []loadShare{{c.newLadderSource(dust, 200), 100}}},
		{"listed", []loadShare{{c.newLadderSource(scattered, 200), 100}}},
		{"short_ladders", []loadShare{{c.newLadderSource(orderShape{0, activeTraderCount, primaryMarketCount, 1, marketPrice / 2, 50}, 4), 100}}},
		{"fills", []loadShare{{c.newLadderSource(crossing, 20), 100}}},
		{"stops", []loadShare{{c.newOrderSource(crossing, setReachedStop), 66}, {c.newLadderSource(scattered, 200), 34}}},
		{"swaps", []loadShare{{c.newSwapSource(crossing, 1), 40}, {c.newLadderSource(dust, 20), 60}}},
		// More stops become due than a block executes, until they fill the book.
		{"due_stops", []loadShare{{c.newOrderSource(orderShape{0, activeTraderCount, 1, 1, marketPrice / 2, 200}, setReachedStop), 99}, {c.newMakerSource(), 1}}},
		// The first FOK orders use up the failed visits, so that the others need the priority cache, which the ladders must update.
		{"priority_cache", []loadShare{{c.newOrderSource(orderShape{0, activeTraderCount, 1, 1, 1, 1 << 25}, setLargeFillOrKill), 25}, {c.newLadderSource(orderShape{0, 8, 1, 1, 20_000, 1_000}, 200), 75}}},
		// The bids fill the limit, and each near one displaces distant ones.
		{"displacement", []loadShare{{c.newLadderSource(orderShape{0, allTokenTraderCount, primaryMarketCount, 1, marketPrice / 2, 50_000}, 20), 100}}},
		// This is the slowest mix that the search has found.
		{"short_fills", []loadShare{{c.newLadderSource(orderShape{0, allTokenTraderCount, primaryMarketCount, -marketPrice / 8, marketPrice / 2, 1}, 4), 100}}},
	} {
		b.Run(mix.name, func(b *testing.B) { c.timeMix(b, mix.shares) })
	}
	random := rand.New(rand.NewPCG(*searchSeed, 0))
	for range *searchCount {
		shares, name := c.drawMix(random)
		b.Run("search/"+name, func(b *testing.B) { c.timeMix(b, shares) })
	}
}

package workload

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The market makers are the first traders, and quoteShare of the resting orders are theirs.
	marketMakerCount = 20
	quoteShare       = 0.1

	// Distances from the mid price, as fractions of it.
	quoteDistanceMax  = 0.01
	orderDistanceMean = 0.05
	takerDistance     = 0.005
	sweepDistance     = 0.03

	// Mean quantities, in base units. Each quantity is a multiple of quantityStep.
	restingQuantityMean = 20 * Unit
	takerQuantityMean   = 6 * Unit
	sweepQuantityMean   = 400 * Unit
	quantityStep        = 10

	postOnlyShare   = 0.3
	fillOrKillShare = 0.1
)

type openOrder struct {
	id     uint64
	trader int32
	market protocol.MarketID
	side   protocol.Side
}

func (g *Generator) addSetupOrders(count int) {
	quoteCount := max(1, int(quoteShare*float64(g.shape.RestingOrders)))
	for range count {
		order := g.drawOrder()
		if len(g.quotes) < quoteCount {
			order.trader = g.drawMarketMaker()
			g.quotes = append(g.quotes, g.addQuote(order))
		} else {
			g.orders = append(g.orders, g.addRestingOrder(order))
		}
	}
}

// addTradingAction adds a taker's order, or a cancel and the order that replaces it.
func (g *Generator) addTradingAction() {
	switch {
	case g.drawBool(g.shape.TakerShare):
		g.addTakerOrder()
	case g.drawBool(g.shape.MarketMakerShare):
		quote := g.addCancel(g.quotes)
		*quote = g.addQuote(*quote)
	default:
		order := g.addCancel(g.orders)
		*order = g.addRestingOrder(g.drawOrder())
	}
}

// addCancel cancels a random element of orders and returns it.
func (g *Generator) addCancel(orders []openOrder) *openOrder {
	order := &orders[g.random.IntN(len(orders))]
	g.addLine(Line{Op: OpCancel, Trader: int(order.trader), ID: order.id})
	return order
}

func (g *Generator) addQuote(quote openOrder) openOrder {
	timeInForce := protocol.GoodTillCancelled
	if g.drawBool(postOnlyShare) {
		timeInForce = protocol.PostOnly
	}
	// The square root makes the book deeper away from the spread.
	return g.addOrder(quote, quoteDistanceMax*math.Sqrt(1-g.random.Float64()), restingQuantityMean, timeInForce)
}

func (g *Generator) addRestingOrder(order openOrder) openOrder {
	distance := takerDistance + orderDistanceMean*g.random.ExpFloat64()
	return g.addOrder(order, distance, restingQuantityMean, protocol.GoodTillCancelled)
}

func (g *Generator) addTakerOrder() {
	switch order := g.drawOrder(); {
	case g.drawBool(g.shape.SweepShare):
		g.addSweep(order)
	case g.drawBool(fillOrKillShare):
		g.addOrder(order, -quoteDistanceMax, takerQuantityMean, protocol.FillOrKill)
	default:
		g.addOrder(order, -takerDistance, takerQuantityMean, protocol.ImmediateOrCancel)
	}
}

func (g *Generator) addSweep(order openOrder) {
	if g.shape.SweepOrderCount == 0 {
		g.addOrder(order, -sweepDistance, sweepQuantityMean, protocol.ImmediateOrCancel)
		return
	}
	for range g.shape.SweepOrderCount {
		g.addOrder(g.drawTrader(order.market, order.side.Opposite()), 0, restingQuantityMean, protocol.GoodTillCancelled)
	}
	order.trader = g.drawMarketMaker() // No other trader has the coins.
	g.addOrder(order, -sweepDistance, float64(g.shape.SweepOrderCount*restingQuantityMean), protocol.ImmediateOrCancel)
}

// drawPrice returns the price at distance from the mid price. With a PriceLevelCount, distance 0 selects the
// best level and a positive distance any level.
func (g *Generator) drawPrice(order openOrder, distance float64) float64 {
	var tickCount float64
	if g.shape.PriceLevelCount > 0 && distance >= 0 {
		tickCount = 1
		if distance > 0 {
			tickCount += float64(g.random.IntN(g.shape.PriceLevelCount))
		}
		distance = 0
	}
	if order.side == protocol.Buy {
		return math.Floor(g.midPrices[order.market]/(1+distance)) - tickCount
	}
	return math.Ceil(g.midPrices[order.market]*(1+distance)) + tickCount
}

// addOrder places order with a new id at distance from the mid price; a negative distance crosses it.
func (g *Generator) addOrder(order openOrder, distance, quantityMean float64, timeInForce protocol.TimeInForce) openOrder {
	price := g.drawPrice(order, distance)
	quantity := quantityMean * (0.25 + 0.75*g.random.ExpFloat64())
	order.id = g.nextOrderID
	g.nextOrderID++
	g.addLine(Line{
		Op: OpOrder, Trader: int(order.trader), ID: order.id, Market: order.market, Side: order.side,
		Price: uint64(price), Quantity: uint64(quantity) / quantityStep * quantityStep, TimeInForce: timeInForce,
	})
	return order
}

// drawOrder draws a market, a side and a trader.
func (g *Generator) drawOrder() openOrder {
	order := openOrder{side: protocol.Side(g.random.IntN(2))}
	if !g.drawBool(g.shape.HotMarketShare) {
		order.market = protocol.MarketID(1 + g.random.IntN(len(catalog.Markets)-1))
	}
	return g.drawTrader(order.market, order.side)
}

// drawTrader returns an order of a trader who holds the asset that it spends.
func (g *Generator) drawTrader(market protocol.MarketID, side protocol.Side) openOrder {
	order := openOrder{market: market, side: side}
	if order.side == protocol.Buy {
		order.trader = int32(g.drawDepositor(catalog.Markets[order.market].Coin))
	} else {
		order.trader = int32(g.zipf.Uint64())
	}
	return order
}

func (g *Generator) drawMarketMaker() int32 {
	return g.random.Int32N(int32(min(marketMakerCount, g.shape.Traders)))
}

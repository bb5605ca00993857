package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

// trimOrders closes the smallest orders while more than orders_max rest. It scans the book, because an index
// by size would slow down every block (journal/bounded-book.md).
//
// Half of orders_max is divided equally among the sides of the markets, and no side is trimmed below that share.
// Otherwise whoever moves the reference price of one thin market could clear the others.
//
// An issuer's asks cost it nothing at any size, so a listed market's asks above twice their share close before all other orders.
func (x *executor) trimOrders() {
	ordersMax := int(x.parameters[protocol.OrdersMax])
	keptCount := max(ordersMax, x.initialOrderCount-x.workLimits.trimCount)
	x.trimSides(keptCount, func(market protocol.MarketID, side protocol.Side) int {
		if side == protocol.Sell && x.isListedMarket(market) {
			return 2 * x.countProtectedOrders(market, ordersMax)
		}
		return math.MaxInt
	})
	x.trimSides(keptCount, func(market protocol.MarketID, _ protocol.Side) int { return x.countProtectedOrders(market, ordersMax) })
}

// trimSides closes the smallest orders until keptCount rest, or until no side has more than countKeptOrders.
func (x *executor) trimSides(keptCount int, countKeptOrders func(protocol.MarketID, protocol.Side) int) {
	if x.book.Len() <= keptCount {
		return
	}
	selector := trimSelector{book: x.book, markFilters: &x.markFilters, markets: make([]trimMarket, len(x.markets)), salt: x.checkpoint.Height}
	referencePrices, bondPrices := x.registry.Prices(), x.limit.indexBondPrices()
	closableCount := 0
	for id := range protocol.MarketID(len(x.markets)) {
		market := trimMarket{market: &x.markets[id], referencePrice: referencePrices[id], bondPrice: bondPrices[x.markets[id].Coin]}
		for side := range protocol.Sell + 1 {
			market.closableCounts[side] = max(0, x.book.CountSideOrders(id, side)-countKeptOrders(id, side))
			closableCount += market.closableCounts[side]
		}
		selector.markets[id] = market
	}
	if closableCount == 0 {
		return
	}
	x.closeOrders(selector.selectSmallest(min(closableCount, x.book.Len()-keptCount)), protocol.ReasonBookFull)
}

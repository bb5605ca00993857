package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// trimOrders closes the smallest orders while more than orders_max rest. It scans the book, because an index
// by size would slow down every block (journal/bounded-book.md).
//
// Half of orders_max is divided equally among the sides of the markets, and no side is trimmed below that share.
// Otherwise whoever moves the reference price of one thin market could clear the others.
func (x *executor) trimOrders() {
	ordersMax := int(x.parameters[protocol.OrdersMax])
	excessCount := x.book.Len() - max(ordersMax, x.initialOrderCount-x.workLimits.trimCount)
	if excessCount <= 0 {
		return
	}
	selector := trimSelector{book: x.book, markets: make([]trimMarket, len(x.markets))}
	referencePrices, bondPrices := x.registry.Prices(), x.limit.indexBondPrices()
	for index := range x.markets {
		shareCount := x.countProtectedOrders(protocol.MarketID(index), ordersMax)
		market := trimMarket{market: &x.markets[index], referencePrice: referencePrices[index], bondPrice: bondPrices[x.markets[index].Coin]}
		for side := range market.closableCounts {
			market.closableCounts[side] = max(0, x.book.CountSideOrders(protocol.MarketID(index), protocol.Side(side))-shareCount)
		}
		selector.markets[index] = market
	}
	closed := selector.selectSmallest(excessCount)
	slots := make([]book.Slot, len(closed))
	for index := range closed {
		slots[index] = closed[index].slot
	}
	x.closeOrders(slots, protocol.ReasonBookFull)
}

// computeOrderSize returns the coins that order counts at. An ask counts at no more than referencePrice, since
// its own price costs nothing.
func (m *market) computeOrderSize(order *book.Order, referencePrice uint64) uint64 {
	if order.Side == protocol.Buy {
		return m.computeValueCeil(order.GetHoldPrice(), order.Remaining)
	}
	return m.computeValueFloor(min(order.Price, referencePrice), order.Remaining)
}

package exchange

import "github.com/kaldera-market/kaldera/protocol"

// standingQuotes holds the prices that any transaction of the block could have taken: the worst that each side's best order
// had at a transaction boundary. A quote that one transaction replaces therefore counts, and one that only outlasts the block does not.
type standingQuotes struct {
	// prices is indexed by market and side, and is 0 for a side that was empty at a boundary.
	prices [protocol.MarketsMax][2]uint64
	// eventCount is the number of order events before the last boundary.
	eventCount int
}

func (x *executor) initializeStandingQuotes() {
	for market := range protocol.MarketID(len(x.markets)) {
		for _, side := range []protocol.Side{protocol.Buy, protocol.Sell} {
			x.standingQuotes.prices[market][side] = x.book.Get(x.book.FindBest(market, side)).Price
		}
	}
}

// updateStandingQuotes must run at every transaction boundary. Only the removal of an order can worsen a side.
func (x *executor) updateStandingQuotes() {
	for index := x.standingQuotes.eventCount; index < len(x.events.Orders); index++ {
		order := &x.events.Orders[index]
		standing := &x.standingQuotes.prices[order.Market][order.Side]
		if order.IsNew || *standing == 0 || !isWithinLimitPrice(order.Side, order.Price, *standing) {
			continue
		}
		if best := x.book.Get(x.book.FindBest(order.Market, order.Side)).Price; best == 0 || isWithinLimitPrice(order.Side, *standing, best) {
			*standing = best
		}
	}
	x.standingQuotes.eventCount = len(x.events.Orders)
}

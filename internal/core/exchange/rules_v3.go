package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// computeDisplacedQuantityV3 takes every bid whole, except an aged one once the aged bids hold less than valueMin.
func (d *displacement) computeDisplacedQuantityV3(bid *book.Order, valueMin uint64) uint64 {
	if d.agedBids.containsOrder(bid) && d.limit.convert(d.markets[bid.Market].Coin, d.bidIndex.entries[bid.Market].agedAmount) < valueMin {
		return 0
	}
	return bid.Remaining
}

// computeEvictionBaseV3 counts every quote that rests after the block.
func (x *executor) computeEvictionBaseV3(market protocol.MarketID) uint64 {
	price := x.registry.Prices()[market]
	newAskPriceMin, newBidPriceMax := price/2, 2*price
	if x.markets[market].Token == x.catalog.BondAsset {
		price = x.findBetterPriceV3(market, protocol.Sell, price, newAskPriceMin)
	}
	return x.findBetterPriceV3(market, protocol.Buy, price, newBidPriceMax)
}

// findBetterPriceV3 returns the best price of side if that is better than price, and otherwise price. An order of this
// block counts at no better than newPriceLimit, because a dead-man switch can cancel it before anyone can take it.
func (x *executor) findBetterPriceV3(market protocol.MarketID, side protocol.Side, price, newPriceLimit uint64) uint64 {
	isBetter := func(a, b uint64) bool { return !isWithinLimitPrice(side, b, a) }
	for order := range x.book.ScanByPriority(market, side) {
		if !isBetter(order.Price, price) {
			break
		}
		price = order.Price
		if x.isOfThisBlock(order) && isBetter(price, newPriceLimit) {
			price = newPriceLimit
		}
	}
	return price
}

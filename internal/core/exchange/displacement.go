package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// displacement collects the resting bids that have to close so that one new bid fits under the limit.
type displacement struct {
	*executor
	slots []book.Slot
	// held is what bids would hold with the new bid and without those in slots.
	held coinAmounts
}

// tryDisplaceBids closes worse bids until bid, which holds amount, fits under the limit. If it cannot, it
// closes none. The coins return to their owners' balances.
func (x *executor) tryDisplaceBids(bid *book.Order, amount uint64) bool {
	plan := displacement{executor: x, held: x.accounts.sumHeld()}
	plan.held[x.markets[bid.Market].Coin] += amount
	initialWork := x.work
	plan.addBidsBelow(bid.Market, x.computeBandEdge(protocol.Sell, bid.Price), 0)
	if !plan.isSufficient() {
		plan.addBidsOfFullestMarket(bid, amount)
	}
	if !plan.isSufficient() {
		x.work = initialWork
		x.work.failedVisits.spend(len(plan.slots))
		return false
	}
	for _, slot := range plan.slots {
		x.prefetchRemoval(slot)
		x.closeOrder(slot, protocol.ReasonDisplaced)
	}
	return true
}

func (d *displacement) isSufficient() bool { return d.limit.sumValues(&d.held) <= d.heldValueMax }

// addBidsBelow adds the bids of market below priceEnd, lowest first, while the market holds more than
// the value valueMin.
func (d *displacement) addBidsBelow(market protocol.MarketID, priceEnd, valueMin uint64) {
	marketHeld := d.sumMarketBids(market)
	for slot := d.book.FindWorst(market, protocol.Buy); slot != book.NoSlot; slot = d.book.FindNextBetter(slot) {
		order := d.book.Get(slot)
		coin, amount := d.computeOrderHold(order)
		if order.Price >= priceEnd || d.limit.convert(coin, marketHeld) < valueMin ||
			len(d.slots) == d.work.failedVisits.countAvailable() {
			return
		}
		isReserved := d.reserveRemoval(&d.work.closures, order)
		if !isReserved {
			return
		}
		d.slots = append(d.slots, slot)
		d.held[coin] -= amount
		marketHeld -= min(marketHeld, amount)
		if d.isSufficient() {
			return
		}
	}
}

// addBidsOfFullestMarket keeps one market from shutting out the others. Half of the limit is divided
// equally among the markets, and a market below that share may take from the fullest. It takes bids near
// their market only for a bid that is near its own and stays within the share.
func (d *displacement) addBidsOfFullestMarket(bid *book.Order, amount uint64) {
	share := d.heldValueMax / uint64(2*len(d.markets))
	if d.computeMarketValue(bid.Market, 0) >= share {
		return
	}
	fullest, fullestValue := bid.Market, share
	for market := range protocol.MarketID(len(d.markets)) {
		if value := d.computeMarketValue(market, 0); value > fullestValue {
			fullest, fullestValue = market, value
		}
	}
	if fullest == bid.Market {
		return
	}
	priceEnd := d.computeNearBidPriceMin(fullest)
	if bid.Price >= d.computeNearBidPriceMin(bid.Market) && d.computeMarketValue(bid.Market, amount) <= share {
		priceEnd = unaffordable
	}
	d.addBidsBelow(fullest, priceEnd, share)
}

// computeNearBidPriceMin returns the lowest bid price that is within the price band of market.
func (x *executor) computeNearBidPriceMin(market protocol.MarketID) uint64 {
	return x.computeBandEdge(protocol.Sell, x.findMarketPrice(market, protocol.Buy))
}

// sumMarketBids returns the coins that the bids of market hold, apart from rounding.
func (x *executor) sumMarketBids(market protocol.MarketID) uint64 {
	return x.book.SumBidValues(market, x.markets[market].tokenScale)
}

// computeMarketValue returns the value of the coins in the bids of market plus addedAmount.
func (x *executor) computeMarketValue(market protocol.MarketID, addedAmount uint64) uint64 {
	return x.limit.convert(x.markets[market].Coin, x.sumMarketBids(market)+addedAmount)
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// displacement collects the resting bids that have to close so that one new bid fits under the limit. A bid
// is distant if it is more than the price band below its market, and otherwise near (journal/displacement.md).
type displacement struct {
	*executor
	slots []book.Slot
	// held is what bids would hold with the new bid and without those in slots.
	held coinAmounts
	// cursors has each market's lowest bid that was not visited, and marketAmounts the coins from there up.
	cursors       [protocol.MarketsMax]book.Slot
	marketAmounts [protocol.MarketsMax]uint64
	// remainingAgedBids is agedBids without those in slots.
	remainingAgedBids bidCohort
	// skippedCount is the number of visited bids that are not in slots.
	skippedCount int
}

// tryDisplaceBids closes worse bids until bid, which holds amount, fits under the limit, and reports whether
// it does. The coins return to their owners' balances.
//
// If the bid does not fit, the visited bids are charged to failedVisits and stay open. Once that budget is too
// small they are closed anyway, so that failures can neither repeat the work nor obstruct a later bid.
func (x *executor) tryDisplaceBids(bid *book.Order, amount uint64) bool {
	plan := displacement{executor: x, held: x.accounts.sumHeld(), marketAmounts: x.captureBidCohort().amounts, remainingAgedBids: x.agedBids}
	plan.held[x.markets[bid.Market].Coin] += amount
	for market := range protocol.MarketID(len(x.markets)) {
		plan.cursors[market] = x.book.FindWorst(market, protocol.Buy)
	}
	plan.addDisplaceableBids(bid, amount)
	isSufficient := plan.isSufficient()
	x.failedVisits.spend(plan.skippedCount)
	if !isSufficient && x.failedVisits.spend(len(plan.slots)) {
		return false
	}
	for _, slot := range plan.slots {
		x.prefetchAndClose(slot, protocol.ReasonDisplaced)
	}
	return isSufficient
}

func (d *displacement) isSufficient() bool { return d.limit.sumValues(&d.held) <= d.heldValueMax }

// addDisplaceableBids adds distant bids before near ones. Half of the limit is divided equally among the
// markets, and a market below that share may take from the others.
func (d *displacement) addDisplaceableBids(bid *book.Order, amount uint64) {
	share := d.heldValueMax / uint64(2*len(d.markets))
	nearPriceMin := d.computeNearPriceMin(bid.Market)
	isNear := bid.Price >= nearPriceMin
	isBelowShare := d.computeMarketValue(bid.Market, 0) < share
	staysWithinShare := d.computeMarketValue(bid.Market, amount) <= share
	bandEdge := d.computeBandEdge(protocol.Sell, bid.Price)
	placedAmount := d.marketAmounts[bid.Market] - min(d.marketAmounts[bid.Market], d.restrictions.earlierBids.amounts[bid.Market])

	d.addBidsBelow(bid.Market, min(bandEdge, nearPriceMin), 0)
	for market := range protocol.MarketID(len(d.markets)) {
		if market != bid.Market && (isNear || isBelowShare) {
			d.addBidsBelow(market, d.computeNearPriceMin(market), 0)
		}
	}
	// Bids of this block may be cancelled before anyone can take them. If they counted, one transaction
	// could fill the limit and clear every near bid at no risk.
	if !d.fitsWithStandingBids(bid.Market, amount) {
		d.addBidsBelow(bid.Market, bandEdge, 0)
	}
	// Within its share, a market's bids of this block count as one bid, so the first does not exclude the others.
	if isNear && staysWithinShare && !d.fitsWithStandingBids(bid.Market, placedAmount+amount) {
		d.addBidsBelow(d.findFullestMarket(), unaffordable, share)
	}
}

func (d *displacement) fitsWithStandingBids(market protocol.MarketID, amount uint64) bool {
	getStanding := func(coin protocol.AssetID) uint64 { return d.standingHeld[coin] }
	return d.limit.computeValue(getStanding, d.markets[market].Coin, amount) <= d.heldValueMax
}

// addBidsBelow adds the bids of market below priceEnd, lowest first, while more are needed and the market
// holds at least the value valueMin.
//
// It skips aged bids once those alone hold less than valueMin. Otherwise higher bids that rest only across a
// block boundary, where nobody can take them, could supply valueMin and expose every other bid.
func (d *displacement) addBidsBelow(market protocol.MarketID, priceEnd, valueMin uint64) {
	for slot := d.cursors[market]; slot != book.NoSlot; slot = d.cursors[market] {
		order := d.book.Get(slot)
		if order.Price >= priceEnd || d.isSufficient() || d.computeMarketValue(market, 0) < valueMin {
			return
		}
		coin, amount := d.computeOrderHold(order)
		if d.agedBids.containsOrder(order) && d.limit.convert(coin, d.remainingAgedBids.amounts[market]) < valueMin {
			if d.skippedCount == d.failedVisits.countAvailable() {
				return
			}
			d.skippedCount++
		} else {
			isReserved := d.bookRules.reserveDisplacement(order)
			if !isReserved {
				return
			}
			d.slots = append(d.slots, slot)
			d.held[coin] -= amount
			d.remainingAgedBids.recordRelease(order, amount)
		}
		d.marketAmounts[market] -= min(d.marketAmounts[market], amount)
		d.cursors[market] = d.book.FindNextBetter(slot)
	}
}

// reserveDisplacement reports whether the block may displace one more bid. It always may.
func (x *executor) reserveDisplacement(*book.Order) bool { return true }

func (d *displacement) findFullestMarket() (fullest protocol.MarketID) {
	for market := range protocol.MarketID(len(d.markets)) {
		if d.computeMarketValue(market, 0) > d.computeMarketValue(fullest, 0) {
			fullest = market
		}
	}
	return fullest
}

// computeMarketValue returns the value of the coins in the remaining bids of market plus addedAmount.
func (d *displacement) computeMarketValue(market protocol.MarketID, addedAmount uint64) uint64 {
	return d.limit.convert(d.markets[market].Coin, d.marketAmounts[market]+addedAmount)
}

// computeNearPriceMin returns the lowest price of a near bid. The best ask covers a reference price that lags a
// fall, and the reference price a thin market in which one trader sets the best ask.
func (x *executor) computeNearPriceMin(market protocol.MarketID) uint64 {
	return x.computeBandEdge(protocol.Sell, min(x.findMarketPrice(market, protocol.Buy), x.registry.Prices()[market]))
}

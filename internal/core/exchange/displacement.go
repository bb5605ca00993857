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
	// reductions has the bids that stay open with a smaller quantity.
	reductions []bidReduction
	// held is what bids would hold with the new bid and without those in slots.
	held coinAmounts
	// cursors has each market's lowest bid that was not visited, and marketAmounts the coins from there up.
	cursors       [protocol.MarketsMax]book.Slot
	marketAmounts [protocol.MarketsMax]uint64
	// remainingAgedBids is agedBids without those in slots.
	remainingAgedBids restingBidTotals
	// skippedCount is the number of visited bids that are not in slots.
	skippedCount int
	// hasBuyStops is set once addBuyStops has run.
	hasBuyStops bool
}

type bidReduction struct {
	slot     book.Slot
	quantity uint64
}

// tryDisplaceBids closes worse bids until bid, which holds amount, fits under the limit, and reports whether
// it does. The coins return to their owners' balances.
//
// If the bid does not fit, the visited bids are charged to failedVisits and stay open. Once that budget is too
// small they are closed anyway, so that failures can neither repeat the work nor obstruct a later bid.
func (x *executor) tryDisplaceBids(bid *book.Order, amount uint64) bool {
	plan := displacement{executor: x, held: x.accounts.sumHeld(), marketAmounts: x.captureRestingBidTotals().amounts, remainingAgedBids: x.agedBids}
	plan.held[x.markets[bid.Market].Coin] += amount
	for market := range protocol.MarketID(len(x.markets)) {
		plan.cursors[market] = x.book.FindWorst(market, protocol.Buy)
	}
	plan.addDisplaceableBids(bid, amount)
	isSufficient := plan.isSufficient()
	x.failedVisits.spend(plan.skippedCount)
	if !isSufficient && x.failedVisits.spend(len(plan.slots)+len(plan.reductions)) {
		return false
	}
	x.closeOrders(plan.slots, protocol.ReasonDisplaced)
	for _, reduction := range plan.reductions {
		x.reduceOrder(reduction.slot, reduction.quantity)
	}
	return isSufficient
}

func (d *displacement) isSufficient() bool { return d.limit.sumValues(&d.held) <= d.heldValueMax }

// addDisplaceableBids adds buy stops, then distant bids, then near ones. Half of the limit is divided equally among the
// markets, and a market below that share may take from the others.
func (d *displacement) addDisplaceableBids(bid *book.Order, amount uint64) {
	share := d.heldValueMax / uint64(2*len(d.markets))
	nearPriceMin := d.computeNearPriceMin(bid.Market)
	isNear := bid.Price >= nearPriceMin
	isBelowShare := d.computeMarketValue(bid.Market, 0) < share
	staysWithinShare := d.computeMarketValue(bid.Market, amount) <= share
	bandEdge := d.computeBandEdge(protocol.Sell, bid.Price)
	placedAmount := d.marketAmounts[bid.Market] - min(d.marketAmounts[bid.Market], d.restrictions.earlierBids.amounts[bid.Market])

	if isNear || isBelowShare {
		d.addBuyStops()
	}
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

// addBuyStops adds the newest buy stops while more are needed. Their coins are at no risk, like those of a distant bid.
func (d *displacement) addBuyStops() {
	d.hasBuyStops = true
	for slot := range d.book.ScanBuyStops() {
		if d.isSufficient() || !d.tryAddBid(slot, d.book.Get(slot).Remaining) {
			return
		}
	}
}

func (d *displacement) fitsWithStandingBids(market protocol.MarketID, amount uint64) bool {
	getStanding := func(coin protocol.AssetID) uint64 { return d.remainingPriorHeld[coin] }
	return d.limit.computeValue(getStanding, d.markets[market].Coin, amount) <= d.heldValueMax
}

// addBidsBelow adds the bids of market below priceEnd, lowest first, while more are needed and the market
// holds more than the value valueMin. A bid that crosses valueMin is reduced.
//
// The aged bids alone keep valueMin too. Otherwise higher bids that rest only across a
// block boundary, where nobody can take them, could supply valueMin and expose every other bid.
func (d *displacement) addBidsBelow(market protocol.MarketID, priceEnd, valueMin uint64) {
	var skippedAgedAmount uint64
	for slot := d.cursors[market]; slot != book.NoSlot; slot = d.cursors[market] {
		order := d.book.Get(slot)
		if order.Price >= priceEnd || d.isSufficient() || d.computeMarketValue(market, 0) < valueMin {
			return
		}
		_, amount := d.computeOrderHold(order)
		if order.HasStop() {
			amount = 0 // marketAmounts excludes it.
		}
		switch quantity := d.computeDisplacedQuantity(order, valueMin); {
		case order.HasStop() && d.hasBuyStops: // It is in slots.
		case quantity > 0:
			if !d.tryAddBid(slot, quantity) {
				return
			}
		case d.skippedCount == d.failedVisits.countAvailable():
			if d.rules.IndexesRecentBids { // Only the last step skips, and it has no priceEnd.
				d.addRecentBids(market, valueMin, skippedAgedAmount)
			}
			return
		default:
			d.skippedCount++
			if d.agedBids.containsOrder(order) {
				skippedAgedAmount += amount
			}
		}
		d.marketAmounts[market] -= min(d.marketAmounts[market], amount)
		d.cursors[market] = d.book.FindNextBetter(slot)
	}
}

// tryAddBid closes or reduces the bid in slot by quantity, and reports whether the block allows that.
func (d *displacement) tryAddBid(slot book.Slot, quantity uint64) bool {
	bid := d.book.Get(slot)
	switch {
	case quantity != bid.Remaining:
		d.reductions = append(d.reductions, bidReduction{slot, quantity})
	case d.matcher.reserveDisplacement(bid):
		d.slots = append(d.slots, slot)
	default:
		return false
	}
	d.recordRelease(bid, quantity)
	return true
}

func (d *displacement) recordRelease(bid *book.Order, quantity uint64) {
	coin, released := d.computePartialRelease(bid, quantity)
	d.held[coin] -= released
	d.remainingAgedBids.recordRelease(bid, released)
}

// computeDisplacedQuantity returns the whole remainder of bid if its market keeps valueMin without it. Otherwise it returns
// the lots that the new bid needs, as far as the market holds them above valueMin.
func (d *displacement) computeDisplacedQuantity(bid *book.Order, valueMin uint64) uint64 {
	if !d.rules.ReducesCrossingBids {
		return d.computeDisplacedQuantityV3(bid, valueMin)
	}
	if valueMin == 0 {
		return bid.Remaining
	}
	coin, amount := d.computeOrderHold(bid)
	marketAmount := d.marketAmounts[bid.Market]
	if d.agedBids.containsOrder(bid) {
		marketAmount = min(marketAmount, d.remainingAgedBids.amounts[bid.Market])
	}
	surplus := marketAmount - min(marketAmount, d.limit.convertToCoin(coin, valueMin))
	if amount <= surplus {
		return bid.Remaining
	}
	tokenScale, lotSize := d.markets[bid.Market].tokenScale, d.marketRules[bid.Market].LotSize
	missingAmount := d.limit.convertToCoin(coin, d.limit.sumValues(&d.held)-d.heldValueMax)
	missingLots := protocol.MulDivCeil(protocol.MulDivCeil(missingAmount, tokenScale, bid.Price), 1, lotSize)
	return lotSize * min(missingLots, protocol.MulDivFloor(surplus, tokenScale, bid.Price)/lotSize)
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

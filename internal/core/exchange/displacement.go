package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// newBidDivisor is the inverse of the largest part of the limit as which a new bid counts among the standing bids.
const newBidDivisor = 10

// standingBids says which bids must fill the limit before a displacement may close near bids.
type standingBids uint8

const (
	earlierBidsAndCappedNewBid standingBids = iota
	earlierBidsAndWholeNewBid
)

// displacement collects the resting bids that have to close so that one new bid fits under the limit. A bid
// is distant if it is more than the price band below its market, and otherwise near (journal/displacement.md).
type displacement struct {
	*executor
	standingBids standingBids
	// restingAmount is what the new bid holds if it already rests, as a provisionalBid does at the end of its block.
	restingAmount uint64
	slots         []book.Slot
	// reductions has the bids that stay open with a smaller quantity.
	reductions []bidReduction
	// held is what bids would hold with the new bid and without those in slots.
	held coinAmounts
	// releasedPriorHeld is the part of remainingPriorHeld that slots and reductions release.
	releasedPriorHeld coinAmounts
	// marketExcess is the coins by which the new bid's market would exceed its own limit.
	marketExcess uint64
	// isWithinMarket is set while only marketExcess counts.
	isWithinMarket bool
	// passedStops has the bids with a stop that were added while isWithinMarket.
	passedStops map[book.Slot]bool
	// skippedCount is the number of visited bids that are not in slots.
	skippedCount int
	// hasBuyStops is set once addBuyStops has run.
	hasBuyStops bool
}

type bidReduction struct {
	slot     book.Slot
	quantity uint64
}

// tryDisplaceBids closes worse bids until bid, which holds amount, fits under the limit and under that of its market, and reports
// whether it does. The coins return to their owners' balances.
//
// If the bid does not fit, the visited bids are charged to failedVisits and stay open. Once that budget is too
// small they are closed anyway, so that failures can neither repeat the work nor obstruct a later bid.
func (x *executor) tryDisplaceBids(bid *book.Order, amount, marketExcess uint64) bool {
	plan := displacement{executor: x, marketExcess: marketExcess}
	plan.addDisplaceableBids(bid, amount)
	isSufficient := plan.isSufficient()
	x.failedVisits.spend(plan.skippedCount)
	if !isSufficient && x.failedVisits.spend(len(plan.slots)+len(plan.reductions)) {
		return false
	}
	plan.closeBids()
	return isSufficient
}

func (d *displacement) closeBids() {
	d.closeOrders(d.slots, protocol.ReasonDisplaced)
	for _, reduction := range d.reductions {
		d.reduceOrder(reduction.slot, reduction.quantity)
	}
}

func (d *displacement) isSufficient() bool {
	return d.marketExcess == 0 && (d.isWithinMarket || d.limit.sumValues(&d.held) <= d.heldValueMax)
}

// addDisplaceableBids adds buy stops, then distant bids, then near ones. A market below its reserved share may
// take from the others.
func (d *displacement) addDisplaceableBids(bid *book.Order, amount uint64) {
	d.refreshBidIndex()
	d.held = d.sumAdmittedHeld()
	d.held[d.markets[bid.Market].Coin] += amount
	share := d.computeReservedShare(bid.Market)
	nearPriceMin := d.computeNearPriceMin(bid.Market)
	isNear := bid.Price >= nearPriceMin
	isBelowShare := d.computeMarketValue(bid.Market, 0) < share
	staysWithinShare := d.computeMarketValue(bid.Market, amount) <= share
	bandEdge := d.computeBandEdge(protocol.Sell, bid.Price)
	marketAmount, earlierAmount := d.bidIndex.entries[bid.Market].amount, d.restrictions.earlierBids.amounts[bid.Market]
	placedAmount := marketAmount - min(marketAmount, earlierAmount)

	if d.marketExcess > 0 {
		d.isWithinMarket = true
		d.addBidsBelow(bid.Market, min(bandEdge, nearPriceMin), 0)
		// The earlier bids never leave room for a bid of the whole part, which could thus clear them and be cancelled.
		if amount <= d.computeMarketAccountShare(bid.Market) && d.computeExcess(bid.Market, earlierAmount+amount) > 0 {
			d.addBidsBelow(bid.Market, bandEdge, 0)
		}
		if d.isWithinMarket = false; d.marketExcess > 0 {
			return
		}
	}
	if isNear || isBelowShare {
		d.addBuyStops()
	}
	d.addBidsBelow(bid.Market, min(bandEdge, nearPriceMin), 0)
	for market := range d.bidIndex.distant.All() {
		if (!isNear && !isBelowShare) || d.isSufficient() {
			break
		}
		if market != bid.Market {
			d.addBidsBelow(market, d.computeNearPriceMin(market), 0)
		}
	}
	// Bids of this block may be cancelled before anyone can take them. If they counted, one transaction
	// could fill the limit and clear every near bid at no risk.
	// Within its share, a market's bids of this block count as one bid, so the first does not exclude the others.
	takesSurplus := isNear && staysWithinShare && !d.fitsWithStandingBids(bid.Market, placedAmount+amount)
	if !d.fitsWithStandingBids(bid.Market, d.restingAmount+amount) {
		d.addBidsBelow(bid.Market, bandEdge, 0)
	}
	if takesSurplus {
		d.addSurplusBids()
	}
}

// addSurplusBids adds bids of the markets that exceed their reserved shares the most. Among the primary markets alone, the
// first has enough for any share. Each listed market can divide that surplus further, but the primary ones together keep enough.
func (d *displacement) addSurplusBids() {
	primaryCount := d.registry.CountPrimaryMarkets()
	for range min(primaryCount, 1+len(d.markets)-primaryCount) {
		fullest := d.bidIndex.findFullestMarket()
		if d.isSufficient() || d.bidIndex.surpluses[fullest] < 0 {
			return
		}
		d.addBidsBelow(fullest, unaffordable, d.computeReservedShare(fullest))
		d.bidIndex.visited.Add(fullest)
		d.bidIndex.surpluses[fullest] = math.MinInt64
	}
}

// addBuyStops adds the newest buy stops while more are needed. Their coins are at no risk, like those of a distant bid.
func (d *displacement) addBuyStops() {
	d.hasBuyStops = true
	for slot := range d.book.ScanBuyStops() {
		if !d.passedStops[slot] && (d.isSufficient() || !d.tryAddBid(slot, d.book.Get(slot).Remaining)) {
			return
		}
	}
}

// fitsWithStandingBids reports whether the bids of earlier blocks leave room for amount. Nobody may get to take the new
// bids either, so they count as at most a tenth of the limit, and the other nine tenths must be at risk.
func (d *displacement) fitsWithStandingBids(market protocol.MarketID, amount uint64) bool {
	getStanding := func(coin protocol.AssetID) uint64 { return d.remainingPriorHeld[coin] - d.releasedPriorHeld[coin] }
	if d.rules.CountsOnlyRemainingBids && d.standingBids == earlierBidsAndCappedNewBid {
		amount = min(amount, d.computeCountedAmountMax(market))
	}
	return d.limit.computeValue(getStanding, d.markets[market].Coin, amount) <= d.heldValueMax
}

func (x *executor) computeCountedAmountMax(market protocol.MarketID) uint64 {
	return x.limit.convertToCoin(x.markets[market].Coin, x.heldValueMax/newBidDivisor+1)
}

// addBidsBelow adds the bids of market below priceEnd, lowest first, while more are needed and the market
// holds more than the value valueMin. A bid that crosses valueMin is reduced.
//
// The aged bids alone keep valueMin too. Otherwise higher bids that rest only across a
// block boundary, where nobody can take them, could supply valueMin and expose every other bid.
func (d *displacement) addBidsBelow(market protocol.MarketID, priceEnd, valueMin uint64) {
	entry := &d.bidIndex.entries[market]
	if entry.cursor == book.NoSlot || d.book.Get(entry.cursor).Price >= priceEnd {
		return
	}
	d.bidIndex.visited.Add(market)
	defer d.updateSurplus(market)
	var skippedAgedAmount uint64
	for slot := entry.cursor; slot != book.NoSlot; slot = entry.cursor {
		order := d.book.Get(slot)
		if order.Price >= priceEnd || d.isSufficient() || d.computeMarketValue(market, 0) < valueMin {
			return
		}
		_, amount := d.computeOrderHold(order)
		if order.HasStop() {
			amount = 0 // entry.amount excludes it.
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
		entry.amount -= min(entry.amount, amount)
		entry.cursor = d.book.FindNextBetter(slot)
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
	if d.isWithinMarket && bid.HasStop() {
		if d.passedStops == nil {
			d.passedStops = map[book.Slot]bool{}
		}
		d.passedStops[slot] = true
	}
	d.recordRelease(bid, quantity)
	return true
}

func (d *displacement) recordRelease(bid *book.Order, quantity uint64) {
	coin, released := d.computePartialRelease(bid, quantity)
	if !d.isProvisional(bid) {
		d.held[coin] -= released
	}
	if d.rules.CountsOnlyRemainingBids && !d.isOfThisBlock(bid) {
		d.releasedPriorHeld[coin] += released
	}
	if entry := &d.bidIndex.entries[bid.Market]; d.agedBids.containsOrder(bid) {
		entry.agedAmount -= min(entry.agedAmount, released)
	}
	d.marketExcess = d.lowerExcess(d.marketExcess, bid)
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
	marketAmount := d.bidIndex.entries[bid.Market].amount
	if d.agedBids.containsOrder(bid) {
		marketAmount = min(marketAmount, d.bidIndex.entries[bid.Market].agedAmount)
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

// computeNearPriceMin returns the lowest price of a near bid. The best ask covers a reference price that lags a
// fall, and the reference price a thin market in which one trader sets the best ask.
func (x *executor) computeNearPriceMin(market protocol.MarketID) uint64 {
	return x.computeBandEdge(protocol.Sell, min(x.findMarketPrice(market, protocol.Buy), x.registry.Prices()[market]))
}

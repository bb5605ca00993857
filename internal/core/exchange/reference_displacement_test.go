package exchange_test

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

type referenceCohort struct {
	lastSequence uint64
	amounts      [protocol.MarketsMax]uint64
}

func (r *reference) captureCohort() referenceCohort {
	cohort := referenceCohort{lastSequence: r.lastSequence}
	for _, order := range slices.DeleteFunc(r.listOtherBids(exchange.Order{}), hasStop) {
		cohort.amounts[order.Market] += order.Price * order.Remaining
	}
	for market := range cohort.amounts {
		cohort.amounts[market] /= unit
	}
	return cohort
}

func (r *reference) recordRelease(order exchange.Order, amount uint64) {
	if from, _ := r.computeHold(order); order.Sequence < r.firstSequence {
		r.standing[from.Asset] -= amount
	}
	for index, cohort := range r.cohorts {
		if order.Side == protocol.Buy && order.Sequence <= cohort.lastSequence && !hasStop(order) {
			r.cohorts[index].amounts[order.Market] -= min(cohort.amounts[order.Market], amount)
		}
	}
}

// displacementMode says how much of a new bid counts as standing.
type displacementMode int

const (
	countsTenthOfLimit displacementMode = iota
	countsWholeBid
	countsRestingBid
)

// computeAdmittedValue returns the value of the bids that count toward the limit during the block.
func (r *reference) computeAdmittedValue() uint64 {
	return r.computeHeldValue(r.selectOrders(func(order exchange.Order) bool { return !slices.Contains(r.provisionalBids, order.Sequence) }))
}

// admitProvisionally reports whether bid, which rests, may wait for the end of the block to displace others.
func (r *reference) admitProvisionally(bid exchange.Order) bool {
	from, amount := r.computeHold(bid)
	isListedExcess := r.computeExcess(bid.Market, r.sumOtherBids(bid)+amount) > 0
	restingCount := len(r.selectOrders(func(order exchange.Order) bool { return slices.Contains(r.provisionalBids, order.Sequence) }))
	if trial := r.clone(); isListedExcess || amount <= r.computeTenth(from.Asset) || restingCount == 10 || !trial.displaceBids(bid, countsWholeBid) {
		return false
	}
	r.provisionalBids = append(slices.Clip(r.provisionalBids), bid.Sequence)
	r.provisionalStanding = append(slices.Clip(r.provisionalStanding), r.standing)
	return true
}

func (r *reference) sumOtherBids(bid exchange.Order) (amount uint64) {
	for _, order := range r.listOtherBids(bid) {
		if order.Market == bid.Market && !hasStop(order) {
			amount += order.Price * order.Remaining
		}
	}
	return amount / unit
}

func (r *reference) computeTenth(coin protocol.AssetID) uint64 {
	bondMarket, _ := r.genesis.FindPair(r.genesis.BondAsset, coin)
	return divideCeil((r.getCollateral()/10+1)*r.prices[bondMarket], unit)
}

func (r *reference) admitProvisionalBids() {
	for _, sequence := range r.provisionalBids {
		r.provisionalBids, r.standing, r.provisionalStanding = r.provisionalBids[1:], r.provisionalStanding[0], r.provisionalStanding[1:]
		for _, bid := range r.selectOrders(func(order exchange.Order) bool { return order.Sequence == sequence }) {
			endsSoon := bid.ExpiryTimeMs != 0 && bid.ExpiryTimeMs <= r.timestampMs+6_000
			if r.computeAdmittedValue() > r.getCollateral() && (endsSoon || !r.displaceBids(bid, countsRestingBid)) {
				r.removeOrder(bid)
			}
		}
	}
}

// displaceBids restores the limit after bid has rested, or changes nothing and returns false.
func (r *reference) displaceBids(bid exchange.Order, mode displacementMode) bool {
	before := r.clone()
	from, amount := r.computeHold(bid)
	amounts := make([]uint64, len(r.genesis.Markets))
	var restingAmount uint64
	if mode == countsRestingBid {
		amounts[bid.Market], restingAmount, amount = bid.Price*bid.Remaining, amount, 0
	}
	for _, order := range slices.DeleteFunc(r.listOtherBids(bid), hasStop) {
		amounts[order.Market] += order.Price * order.Remaining
	}
	getValue := func(market protocol.MarketID, addedAmount uint64) uint64 {
		var held [protocol.AssetsMax]uint64
		held[r.genesis.Markets[market].Coin] = amounts[market]/unit + addedAmount
		return r.sumValues(held)
	}
	var excess uint64
	if !hasStop(bid) && mode != countsRestingBid {
		excess = r.computeExcess(bid.Market, amounts[bid.Market]/unit+amount)
	}
	displace := func(isSelected func(exchange.Order) bool) {
		for _, order := range r.listOtherBids(bid) {
			if (excess > 0 || r.computeAdmittedValue() > r.getCollateral()) && isSelected(order) {
				r.removeOrder(order)
				lowerExcess(&excess, order)
				if !hasStop(order) {
					amounts[order.Market] -= min(amounts[order.Market], order.Held*unit)
				}
			}
		}
	}
	placedAmount := amounts[bid.Market]/unit - min(amounts[bid.Market]/unit, r.cohorts[1].amounts[bid.Market])
	getShare := func(market protocol.MarketID) uint64 { return r.computeShare(market, r.getCollateral(), 2) }
	share := getShare(bid.Market)
	takesDistant := !r.isDistant(bid) || getValue(bid.Market, 0) < share
	takesNear := !r.isDistant(bid) && getValue(bid.Market, amount) <= share
	isOutbid := func(order exchange.Order) bool {
		return order.Market == bid.Market && r.isBelowBand(order.Price, bid.Price)
	}
	displace(func(order exchange.Order) bool { return excess > 0 && isOutbid(order) && r.isDistant(order) })
	isWithinAccountShare := r.computeExcess(bid.Market, divideCeil(amount*protocol.BasisPointsPerUnit, r.genesis.Parameters[protocol.AccountShareBasisPoints])) == 0
	if isWithinAccountShare && r.computeExcess(bid.Market, before.cohorts[1].amounts[bid.Market]+amount) > 0 {
		displace(func(order exchange.Order) bool { return excess > 0 && isOutbid(order) })
	}
	if excess > 0 {
		*r = before
		return false
	}
	for _, order := range slices.Backward(r.selectOrders(hasStop)) {
		if takesDistant && order.Side == protocol.Buy && r.computeAdmittedValue() > r.getCollateral() {
			r.removeOrder(order)
		}
	}
	displace(func(order exchange.Order) bool { return isOutbid(order) && r.isDistant(order) })
	displace(func(order exchange.Order) bool {
		return takesDistant && order.Market != bid.Market && r.isDistant(order)
	})
	standing := r.standing
	countedMax := r.computeTenth(from.Asset)
	if mode != countsTenthOfLimit {
		countedMax = protocol.AmountMax
	}
	standing[from.Asset] += min(restingAmount+amount, countedMax)
	if r.sumValues(standing) > r.getCollateral() {
		displace(isOutbid)
	}
	standing[from.Asset] += min(placedAmount+amount, countedMax) - min(restingAmount+amount, countedMax)
	markets := []protocol.MarketID{0, 1, 2, 3, 4, 5}
	slices.SortStableFunc(markets, func(a, b protocol.MarketID) int {
		return cmp.Compare(getValue(b, 0)+getShare(a), getValue(a, 0)+getShare(b))
	})
	for _, fullest := range markets[:1+len(markets)-r.genesis.CountPrimaryMarkets()] {
		if r.sumValues(standing) <= r.getCollateral() {
			break
		}
		share := getShare(fullest)
		bondMarket, _ := r.genesis.FindPair(r.genesis.BondAsset, r.genesis.Markets[fullest].Coin)
		shareAmount := divideCeil(share*r.prices[bondMarket], unit)
		displace(func(order exchange.Order) bool {
			if !takesNear || order.Market != fullest || getValue(fullest, 0) < share {
				return false
			}
			marketAmount := amounts[fullest] / unit
			if order.Sequence <= r.cohorts[0].lastSequence {
				marketAmount = min(marketAmount, r.cohorts[0].amounts[fullest])
			}
			surplus := marketAmount - min(marketAmount, shareAmount)
			if order.Held > surplus {
				missingAmount := divideCeil((r.computeAdmittedValue()-r.getCollateral())*r.prices[bondMarket], unit)
				r.reduceBid(order, min(divideCeil(missingAmount*unit, order.Price), surplus*unit/order.Price))
				amounts[fullest] -= min(amounts[fullest], order.Held*unit)
			}
			return order.Held <= surplus
		})
	}
	if r.computeAdmittedValue() > r.getCollateral() {
		*r = before
		return false
	}
	return true
}

func (r *reference) reduceBid(bid exchange.Order, quantity uint64) {
	reduced := &r.orders[slices.Index(r.orders, bid)]
	reduced.Quantity, reduced.Remaining = bid.Quantity-quantity, bid.Remaining-quantity
	from, held := r.computeHold(*reduced)
	reduced.Held = held
	r.available[from] += bid.Held - held
	r.recordRelease(bid, bid.Held-held)
}

// listOtherBids sorts by market, then from the lowest price, then from the newest.
func (r *reference) listOtherBids(bid exchange.Order) []exchange.Order {
	bids := r.selectOrders(func(order exchange.Order) bool {
		return order.Side == protocol.Buy && order.Sequence != bid.Sequence && isInBook(order)
	})
	slices.SortFunc(bids, func(a, b exchange.Order) int {
		return cmp.Or(cmp.Compare(a.Market, b.Market), cmp.Compare(a.Price, b.Price), cmp.Compare(b.Sequence, a.Sequence))
	})
	return bids
}

func (r *reference) isBelowBand(price, marketPrice uint64) bool {
	return price < marketPrice-marketPrice*r.genesis.Parameters[protocol.PriceBandBasisPoints]/protocol.BasisPointsPerUnit
}

func (r *reference) isDistant(bid exchange.Order) bool {
	marketPrice := r.prices[bid.Market]
	for _, order := range r.orders {
		if order.Market == bid.Market && order.Side == protocol.Sell && isInBook(order) {
			marketPrice = min(marketPrice, order.Price)
		}
	}
	return r.isBelowBand(bid.Price, marketPrice)
}

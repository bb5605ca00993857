package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A quote triggers a stop once it has stood for standingMs.
const standingMs = 3000

// isOlder is false unless o certainly precedes other.
func (o *streamedOrder) isOlder(other *streamedOrder) bool {
	if o.owner == other.owner || o.placedHeight != other.placedHeight {
		return cmp.Or(cmp.Compare(o.placedHeight, other.placedHeight), cmp.Compare(o.number, other.number)) < 0
	}
	return o.positionMax < other.positionMin
}

// checkPriority requires that no order which certainly rested during a trade precedes its maker, and that only resting kinds of orders stay open.
func (c *checker) checkPriority(r *result) {
	for _, state := range c.states {
		for _, order := range state.placed {
			r.require(order.Status != api.OrderOpen || order.hasStop() || order.TimeInForce == protocol.GoodTillCancelled.String() ||
				order.TimeInForce == protocol.PostOnly.String(), "block %d: order %d of %s rests as %s", state.Height, order.ID, order.owner, order.TimeInForce)
		}
		if len(state.makerFills) == 0 {
			continue
		}
		positions, candidates := map[ledger.Hash]int64{{}: triggerPosition}, map[bookSide][]*streamedOrder{}
		for index, transaction := range state.Transactions {
			positions[transaction.ComputeID(c.Genesis.ChainID)] = int64(index) << transactionShift
		}
		for _, order := range slices.AppendSeq(slices.Clone(state.closed), state.iterateOpenOrders()) {
			if key := (bookSide{order.Market, order.Side}); order.isInBook() {
				candidates[key] = append(candidates[key], order)
			}
		}
		for _, fill := range state.makerFills {
			r.evidence["trades"]++
			position, maker := positions[fill.TransactionID], fill.maker
			for _, other := range candidates[bookSide{maker.Market, maker.Side}] {
				precedes := isBetterPrice(other.Side, other.getPrice(), maker.getPrice()) || other.Price == maker.Price && other.isOlder(maker)
				wasPlaced := other.placedHeight < state.Height || other.positionMax < position
				outlasts := other.Closed == nil || other.lastFillHeight == state.Height && other.lastTradeID > fill.ID ||
					!other.Closed.TransactionID.IsZero() && positions[other.Closed.TransactionID] > position
				if precedes && wasPlaced && outlasts && other.number != maker.number {
					r.require(false, "trade %d of block %d took order %d of %s before order %d of %s", fill.ID, state.Height, maker.ID, maker.owner, other.ID, other.owner)
				}
			}
		}
	}
}

// findBestPrices returns the best price on each side among those of orders that have been in the book since block height.
func findBestPrices(orders []*streamedOrder, height uint64) map[bookSide]int64 {
	prices := map[bookSide]int64{}
	for _, order := range orders {
		key := bookSide{order.Market, order.Side}
		if order.isInBook() && order.placedHeight <= height && (prices[key] == 0 || isBetterPrice(order.Side, order.getPrice(), prices[key])) {
			prices[key] = order.getPrice()
		}
	}
	return prices
}

// isTriggeredBy takes the best price on the stop's own side, or 0.
func (o *streamedOrder) isTriggeredBy(price int64) bool {
	return price != 0 && !isBetterPrice(o.Side, parseUnits(o.TriggerPrice), price)
}

// mayLackStandingQuotes reports whether a pause of matching can still affect the standing quotes of block height.
func (c *checker) mayLackStandingQuotes(height uint64) bool {
	blockCount := c.countPauseBlocks() + c.getProfile().CountBlocks(standingMs) + 1
	for earlier := height - min(height, blockCount); earlier <= height; earlier++ {
		if c.followsHalt(earlier) {
			return true
		}
	}
	return false
}

// checkStops bounds each trigger from both sides, because the streams show only the books between blocks.
func (c *checker) checkStops(r *result) {
	standingBlocks := c.getProfile().CountBlocks(standingMs)
	for height := max(r.firstHeight, standingBlocks); height <= c.lastHeight; height++ {
		startHeight := height - standingBlocks
		for _, stop := range c.states[height].closed {
			if !hasReason(stop.Reason, protocol.ReasonTriggered) {
				continue
			}
			r.evidence["triggers"]++
			lacksQuote := func(earlier *streamedState) bool {
				return !stop.isTriggeredBy(earlier.getBestPrice(stop.Market, stop.Side))
			}
			r.require(stop.placedHeight <= startHeight && !slices.ContainsFunc(c.states[startHeight:height], lacksQuote),
				"block %d triggers order %d of %s before a quote has stood for %d ms", height, stop.ID, stop.owner, standingMs)
		}
		if c.mayLackStandingQuotes(height) {
			continue
		}
		open := slices.Collect(c.states[height].iterateOpenOrders())
		standing := findBestPrices(open, startHeight)
		for _, stop := range open {
			if stop.hasStop() && stop.placedHeight <= startHeight {
				r.evidence["waiting_stops"]++
				r.require(!stop.isTriggeredBy(standing[bookSide{stop.Market, stop.Side}]),
					"block %d does not trigger order %d of %s, although a quote has stood for %d ms", height, stop.ID, stop.owner, standingMs)
			}
		}
	}
}

// checkEvictions requires that buys with a stop go first, from the newest, and then each market's bids from the lowest and newest.
func (c *checker) checkEvictions(r *result) {
	limits := c.collectLimits()
	for _, state := range c.states[r.firstHeight:] {
		evicted := filterList(state.closed, func(order *streamedOrder) bool { return hasReason(order.Reason, protocol.ReasonEvicted) })
		if len(evicted) == 0 {
			continue
		}
		open := slices.Collect(state.iterateOpenOrders())
		for _, bid := range evicted {
			r.evidence["evicted_bids"]++
			for _, other := range open {
				isWorse := other.Market == bid.Market && (other.getPrice() < bid.getPrice() || other.Price == bid.Price && bid.isOlder(other))
				if other.isBid() && (other.hasStop() && (!bid.hasStop() || bid.isOlder(other)) || !other.hasStop() && !bid.hasStop() && isWorse) {
					r.require(false, "block %d evicts order %d of %s before order %d of %s", state.Height, bid.ID, bid.owner, other.ID, other.owner)
				}
			}
		}
		if limit := limits[state.Height]; limit != nil && !c.mayLackStandingQuotes(state.Height) {
			c.checkEvictionAcrossMarkets(r, limit, evicted, open)
		}
	}
}

// checkEvictionAcrossMarkets requires that no open bid is certainly further below its base price than an evicted one, and that the
// eviction stops once the rest fit.
func (c *checker) checkEvictionAcrossMarkets(r *result, limit *api.Limit, evicted, open []*streamedOrder) {
	r.evidence["blocks_with_prices"]++
	parent, lasting := c.states[limit.Height-1], findBestPrices(slices.Concat(open, evicted), limit.Height-1)
	buy, sell, baseMin, baseMax := protocol.Buy.String(), protocol.Sell.String(), map[string]int64{}, map[string]int64{}
	// A standing quote is at most as good as the best one before the block, and at least as good as the best that outlasted its operations.
	for market, price := range limit.Prices {
		lowest, highest := parseUnits(price), parseUnits(price)
		if strings.HasPrefix(market, limit.BondAsset+"/") {
			lowest, highest = min(lowest, cmp.Or(parent.getBestPrice(market, sell), lowest)), min(highest, cmp.Or(lasting[bookSide{market, sell}], highest))
		}
		baseMin[market], baseMax[market] = max(lowest, lasting[bookSide{market, buy}]), max(highest, parent.getBestPrice(market, buy))
	}
	valueMax := int64(0)
	for _, bid := range evicted {
		coin, amount := c.computeHeld(bid.Order)
		valueMax = max(valueMax, c.convertToBondAsset(limit, coin, amount))
		for _, other := range open {
			if other.isBid() && !other.hasStop() && !bid.hasStop() && other.getPrice()*baseMax[bid.Market] < bid.getPrice()*baseMin[other.Market] {
				r.require(false, "block %d evicts order %d of %s before order %d of %s in %s", limit.Height, bid.ID, bid.owner, other.ID, other.owner, other.Market)
			}
		}
	}
	r.require(parseUnits(limit.HeldValue)+valueMax >= parseUnits(limit.Limit), "block %d evicts more than needed: bids hold %q of limit %q", limit.Height, limit.HeldValue, limit.Limit)
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// An issuer risks nothing with bids for its own token, so a listed market's bids stay within the part of the limit that its vote
// names. Buy stops do not count toward that part, because every near bid displaces them (journal/listing.md).

func (s *State) isListedMarket(market protocol.MarketID) bool {
	return int(market) >= s.registry.CountPrimaryMarkets()
}

// computeMarketLimit returns the coins that the bids of a listed market may hold.
func (x *executor) computeMarketLimit(market protocol.MarketID) uint64 {
	value := protocol.MulDivFloor(x.limit.collateral, x.registry.GetMarketStatus(market).LimitBasisPoints, protocol.BasisPointsPerUnit)
	return protocol.MulDivFloor(value, x.limit.indexBondPrices()[x.markets[market].Coin], x.limit.bondScale)
}

// computeMarketAccountShare returns the fraction of computeMarketLimit that an account has of the whole limit.
func (x *executor) computeMarketAccountShare(market protocol.MarketID) uint64 {
	return protocol.MulDivFloor(x.computeMarketLimit(market), x.parameters[protocol.AccountShareBasisPoints], protocol.BasisPointsPerUnit)
}

// computeExcess returns the coins by which bids of amount would exceed the limit of market, which is 0 for a primary one.
func (x *executor) computeExcess(market protocol.MarketID, amount uint64) uint64 {
	if amount == 0 || !x.isListedMarket(market) {
		return 0
	}
	return amount - min(amount, x.computeMarketLimit(market))
}

// computeMarketExcess is computeExcess for the resting bids of market plus addedAmount.
func (x *executor) computeMarketExcess(market protocol.MarketID, addedAmount uint64) uint64 {
	if !x.isListedMarket(market) {
		return 0
	}
	return x.computeExcess(market, x.book.SumBidValues(market, x.markets[market].tokenScale)+addedAmount)
}

// lowerExcess returns what remains of the excess of its market without bid. It rounds against the closure.
func (s *State) lowerExcess(excess uint64, bid *book.Order) uint64 {
	if excess == 0 || bid.HasStop() {
		return excess
	}
	return excess - min(excess, s.markets[bid.Market].computeValueFloor(bid.Price, bid.Remaining))
}

// enforceMarketLimits closes the lowest bids of each listed market that a lower limit or a vote has left above its part.
// It follows the eviction, so it keeps no coins in custody that the limit does not cover.
func (x *executor) enforceMarketLimits() {
	var slots []book.Slot
	for market := protocol.MarketID(x.registry.CountPrimaryMarkets()); int(market) < len(x.markets); market++ {
		excess := x.computeMarketExcess(market, 0)
		if excess == 0 {
			continue
		}
		for slot := x.book.FindWorst(market, protocol.Buy); excess > 0 && slot != book.NoSlot; slot = x.book.FindNextBetter(slot) {
			if bid := x.book.Get(slot); !bid.HasStop() {
				slots, excess = append(slots, slot), x.lowerExcess(excess, bid)
			}
		}
	}
	x.closeOrders(slots, protocol.ReasonMarketLimit)
}

// computeReservedShare returns the value of the bids that market can take from the others, and keeps against them. The primary
// markets divide half of the limit, and a listed one has half of its part.
func (x *executor) computeReservedShare(market protocol.MarketID) uint64 {
	if x.isListedMarket(market) {
		return protocol.MulDivFloor(x.heldValueMax, x.registry.GetMarketStatus(market).LimitBasisPoints, 2*protocol.BasisPointsPerUnit)
	}
	return x.heldValueMax / uint64(2*x.registry.CountPrimaryMarkets())
}

// countProtectedOrders returns the number of orders below which no side of market is trimmed. It is the same fraction of
// half of ordersMax as the market's reserved share is of the limit.
func (x *executor) countProtectedOrders(market protocol.MarketID, ordersMax int) int {
	if x.isListedMarket(market) {
		return int(protocol.MulDivFloor(uint64(ordersMax), x.registry.GetMarketStatus(market).LimitBasisPoints, 4*protocol.BasisPointsPerUnit))
	}
	return ordersMax / (4 * x.registry.CountPrimaryMarkets())
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// bidIndex summarizes the bids of each market, so that a displacement reads only the markets that have changed since the last
// one. It lasts for the operations of one block. A displacement modifies the entries of the markets that it visits.
type bidIndex struct {
	// entries and surpluses are indexed by market, and nil until the block's first displacement.
	entries []bidIndexEntry
	// surpluses has the value of each entry's amount less the market's reserved share.
	surpluses []int64
	// distant has the markets whose lowest bid is distant, and visited those whose entries a displacement has modified.
	distant, visited book.MarketSet
}

type bidIndexEntry struct {
	// cursor is the lowest bid that was not visited, and amount the coins from there up.
	cursor book.Slot
	amount uint64
	// agedAmount is that of executor.agedBids, without the bids that the displacement closes.
	agedAmount uint64
}

// refreshBidIndex makes every entry describe the book.
func (x *executor) refreshBidIndex() {
	index, outdated := &x.bidIndex, x.book.TakeChangedMarkets()
	if index.entries == nil {
		index.entries, index.surpluses = make([]bidIndexEntry, len(x.markets)), make([]int64, len(x.markets))
		outdated = book.MarketSet{} // It can have a market that a rollback has removed.
		for market := range protocol.MarketID(len(x.markets)) {
			outdated.Add(market)
		}
	}
	for market := range index.visited.All() {
		outdated.Add(market)
	}
	index.visited = book.MarketSet{}
	for market := range outdated.All() {
		worst := x.book.FindWorst(market, protocol.Buy)
		index.entries[market] = bidIndexEntry{worst, x.book.SumBidValues(market, x.markets[market].tokenScale), x.agedBids.amounts[market]}
		x.updateSurplus(market)
		if index.distant.Delete(market); worst != book.NoSlot && x.book.Get(worst).Price < x.computeNearPriceMin(market) {
			index.distant.Add(market)
		}
	}
}

func (x *executor) updateSurplus(market protocol.MarketID) {
	x.bidIndex.surpluses[market] = int64(x.computeMarketValue(market, 0)) - int64(x.computeReservedShare(market))
}

// computeMarketValue returns the value of the coins in the remaining bids of market plus addedAmount.
func (x *executor) computeMarketValue(market protocol.MarketID, addedAmount uint64) uint64 {
	return x.limit.convert(x.markets[market].Coin, x.bidIndex.entries[market].amount+addedAmount)
}

// findFullestMarket returns the first of the markets with the largest surplus.
func (i *bidIndex) findFullestMarket() protocol.MarketID {
	fullest, surplusMax := 0, i.surpluses[0]
	for market, surplus := range i.surpluses {
		if surplus > surplusMax {
			fullest, surplusMax = market, surplus
		}
	}
	return protocol.MarketID(fullest)
}

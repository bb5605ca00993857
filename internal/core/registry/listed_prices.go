package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applyListedPriceFeed(operator *Operator, feed protocol.ListedPriceFeed) protocol.Reason {
	marketMin := r.CountPrimaryMarkets()
	for _, entry := range feed.Prices {
		if int(entry.Market) < marketMin || int(entry.Market) >= len(r.Catalog().Markets) {
			return protocol.ReasonUnknownMarket
		}
		if entry.Price == 0 || entry.Price > protocol.AmountMax {
			return protocol.ReasonInvalidPrice
		}
		marketMin = int(entry.Market) + 1
	}
	r.modifyOperator(operator).ListedFeed = slices.Clone(feed.Prices)
	return protocol.ReasonNone
}

// updateListedPrices is updatePrices for the listed markets. Its cost depends only on the reported prices.
func (r *Registry) updateListedPrices(feeds []weightedFeed, quorum uint64) {
	feeds = slices.DeleteFunc(feeds, func(feed weightedFeed) bool { return len(feed.listedPrices) == 0 })
	var prices []weightedValue
	for len(feeds) > 0 {
		market := protocol.AllMarkets
		for index := range feeds {
			market = min(market, feeds[index].listedPrices[0].Market)
		}
		prices = prices[:0]
		for index := range feeds {
			if feed := &feeds[index]; feed.listedPrices[0].Market == market {
				prices, feed.listedPrices = append(prices, weightedValue{feed.listedPrices[0].Price, feed.weight}), feed.listedPrices[1:]
			}
		}
		r.updatePrice(int(market), prices, quorum)
		feeds = slices.DeleteFunc(feeds, func(feed weightedFeed) bool { return len(feed.listedPrices) == 0 })
	}
}

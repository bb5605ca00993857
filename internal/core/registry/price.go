package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applyPriceFeed(operator *Operator, feed protocol.PriceFeed) protocol.Reason {
	if len(feed.Prices) != r.marketCount {
		return protocol.ReasonUnknownMarket
	}
	if slices.Max(feed.Prices) > protocol.AmountMax {
		return protocol.ReasonInvalidPrice
	}
	operator = r.modifyOperator(operator)
	operator.Feed, operator.FeedHeight = slices.Clone(feed.Prices), r.height
	return protocol.ReasonNone
}

// updatePrices sets each price to the median of the active signers' fresh feeds, if more than two
// thirds of the signers have one. Fewer than a third of the signers then cannot move the median
// outside the range that the others report.
func (r *Registry) updatePrices() {
	feeds := r.collectFreshFeeds()
	prices := make([]uint64, 0, protocol.SignersMax)
	for market := range r.marketCount {
		prices = prices[:0]
		for _, feed := range feeds {
			if feed[market] != 0 {
				prices = append(prices, feed[market])
			}
		}
		if 3*len(prices) > 2*len(r.active.Members) {
			r.prices[market] = sortAndFindMedian(prices)
		}
	}
}

// CountFreshFeeds returns the number of active signers whose feed counts toward the median.
func (r *Registry) CountFreshFeeds() int { return len(r.collectFreshFeeds()) }

func (r *Registry) collectFreshFeeds() [][]uint64 {
	feeds := make([][]uint64, 0, len(r.active.Members))
	// A node sends its feed with its heartbeat. If feeds expired sooner, two thirds would never be fresh.
	freshBlocks := max(r.parameters[protocol.FeedFreshBlocks], r.computeLiveWindow())
	for _, operator := range r.operators {
		isFresh := len(operator.Feed) > 0 && r.height-operator.FeedHeight < freshBlocks
		if isFresh && r.active.HasMember(operator.Owner) {
			feeds = append(feeds, operator.Feed)
		}
	}
	return feeds
}

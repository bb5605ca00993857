package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applyPriceFeed(operator *Operator, feed protocol.PriceFeed) protocol.Reason {
	if len(feed.Prices) != len(r.primary.Markets) {
		return protocol.ReasonUnknownMarket
	}
	if slices.Max(feed.Prices) > protocol.AmountMax {
		return protocol.ReasonInvalidPrice
	}
	operator = r.modifyOperator(operator)
	operator.Feed, operator.ListedFeed, operator.FeedHeight = slices.Clone(feed.Prices), nil, r.height
	return protocol.ReasonNone
}

// updatePrices sets each price to the weighted median of the elected signers' fresh feeds, if those
// have a quorum: two thirds of the elected weight, or the weight that signs payouts if that is less.
// Less than half of a quorum cannot move the median outside the range that the others report.
// A rise raises the limit, so it goes only as far as the price that a whole quorum reaches.
func (r *Registry) updatePrices() {
	if !r.Rules().WeighsPriceFeeds {
		r.updatePricesV1()
		return
	}
	feeds := r.collectFreshFeeds()
	quorum := r.computePriceQuorum()
	prices := make([]weightedValue, 0, protocol.SignersMax)
	r.isPriceStale = false
	for index, market := range r.primary.Markets {
		prices = prices[:0]
		for _, feed := range feeds {
			if feed.prices[index] != 0 {
				prices = append(prices, weightedValue{feed.prices[index], feed.weight})
			}
		}
		if hasQuorum := r.updatePrice(index, prices, quorum); !hasQuorum && market.Token == r.primary.BondAsset && !r.isGenesisPriceFresh() {
			r.isPriceStale = true
		}
	}
	r.updateListedPrices(feeds, quorum)
}

func (r *Registry) updatePrice(market int, prices []weightedValue, quorum uint64) (hasQuorum bool) {
	var weight uint64
	for _, price := range prices {
		weight += price.weight
	}
	if weight >= quorum {
		median := findQuantile(prices, (weight+1)/2)
		quorumPrice := findQuantile(prices, weight-quorum+1)
		r.setPrice(market, min(median, max(r.prices[market], quorumPrice)))
	}
	return weight >= quorum
}

func (r *Registry) setPrice(market int, price uint64) {
	if r.prices[market] == price {
		return
	}
	if !r.hasChangedPrices {
		r.prices, r.hasChangedPrices = new(*r.prices), true
	}
	r.prices[market] = price
}

func (r *Registry) computePriceQuorum() uint64 {
	return min(protocol.MulDivFloor(r.Elected().TotalWeight, 2, 3)+1, r.active.Authority.Threshold)
}

// isGenesisPriceFresh treats the genesis prices as a feed of the start block.
func (r *Registry) isGenesisPriceFresh() bool { return r.height-r.startHeight < r.computeFreshBlocks() }

// IsPriceStale reports whether a price that values the collateral lacked a quorum at the end of the
// last complete block.
func (r *Registry) IsPriceStale() bool { return r.isPriceStale }

// IsHalfPriceConfirmed reports whether over half of the elected weight reports at least half of each price that values the
// collateral. Such a majority only admits bids: if it could also lower a price, half of it could pin that price near zero.
func (r *Registry) IsHalfPriceConfirmed() bool {
	feeds := r.collectFreshFeeds()
	for index, market := range r.primary.Markets {
		if market.Token != r.primary.BondAsset {
			continue
		}
		var weight uint64
		for _, feed := range feeds {
			if 2*feed.prices[index] >= r.prices[index] {
				weight += feed.weight
			}
		}
		if 2*weight <= r.Elected().TotalWeight {
			return false
		}
	}
	return true
}

// CountFreshFeeds returns the number of elected signers whose feed counts toward the median.
func (r *Registry) CountFreshFeeds() int { return len(r.collectFreshFeeds()) }

type weightedFeed struct {
	prices       []uint64
	listedPrices []protocol.MarketPrice
	weight       uint64
}

// computeFreshBlocks returns for how long a feed counts. A node sends its feed with its heartbeat, so
// feeds that expired sooner than heartbeats would never have a quorum.
func (r *Registry) computeFreshBlocks() uint64 {
	return max(r.parameters[protocol.FeedFreshBlocks], r.computeLiveWindow())
}

// HasFreshFeed reports whether the last report of operator is recent enough to count.
func (r *Registry) HasFreshFeed(operator *Operator) bool {
	return len(operator.Feed) > 0 && r.height-operator.FeedHeight < r.computeFreshBlocks()
}

func (r *Registry) collectFreshFeeds() []weightedFeed {
	elected := r.Elected()
	feeds := make([]weightedFeed, 0, len(elected.Members))
	for _, operator := range r.operators {
		if !r.HasFreshFeed(operator) {
			continue
		}
		if weight := elected.GetWeight(operator.Owner); weight > 0 {
			feeds = append(feeds, weightedFeed{operator.Feed, operator.ListedFeed, weight})
		}
	}
	return feeds
}

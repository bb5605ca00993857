package audit

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// staleRangesMax bounds the list of stale periods in a report.
const staleRangesMax = 100

// bondPrices is the audit's own valuation of the bond asset.
type bondPrices struct {
	// ByCoin holds the reference price of the bond asset in each coin.
	ByCoin amounts
	// IsStale means that one of the prices lacks a quorum of fresh feeds, and so has its earlier value.
	IsStale bool
	// IsHalfConfirmed means that over half of the elected weight reports at least half of each price.
	IsHalfConfirmed bool
}

func (a *Auditor) updatePrices() {
	parameters := a.getRegistry().Parameters()
	freshBlocks := max(parameters[protocol.FeedFreshBlocks], parameters[protocol.HeartbeatIntervalBlocks]*5/2)
	isGenesisFresh := a.getHead().Height < a.genesis.Start.Height+freshBlocks
	a.Prices.IsStale, a.Prices.IsHalfConfirmed = false, true
	for index, market := range a.genesis.Markets {
		if market.Token != a.genesis.BondAsset {
			continue
		}
		weightByPrice := a.sumFeedWeights(protocol.MarketID(index), freshBlocks)
		if price, found := a.findPrice(protocol.MarketID(index), weightByPrice); found {
			a.Prices.ByCoin[market.Coin] = price
		} else if !isGenesisFresh {
			a.Prices.IsStale = true
		}
		var confirmingWeight uint64
		for price, weight := range weightByPrice {
			if 2*price >= a.Prices.ByCoin[market.Coin] {
				confirmingWeight += weight
			}
		}
		a.Prices.IsHalfConfirmed = a.Prices.IsHalfConfirmed && 2*confirmingWeight > a.Custody.getActiveSet().ElectedWeight
	}
	if a.Prices.IsStale {
		a.Evidence.P1.addStaleBlock(a.getHead().Height)
	}
}

// sumFeedWeights returns the weight of the elected signers' fresh feeds for market, by price.
func (a *Auditor) sumFeedWeights(market protocol.MarketID, freshBlocks uint64) map[uint64]uint64 {
	set, weightByPrice := a.Custody.getActiveSet(), map[uint64]uint64{}
	for index := range set.Members {
		operator, isBonded := a.getRegistry().FindOperator(set.Members[index].Owner)
		if isBonded && len(operator.Feed) > 0 && operator.Feed[market] > 0 && a.getHead().Height < operator.FeedHeight+freshBlocks {
			weightByPrice[operator.Feed[market]] += a.getRules().getFeedWeight(&set.Members[index])
		}
	}
	return weightByPrice
}

// findPrice returns the lower weighted median of the feeds, if they have a quorum.
// A rise stops at the highest price that a quorum reaches.
func (a *Auditor) findPrice(market protocol.MarketID, weightByPrice map[uint64]uint64) (uint64, bool) {
	set, current := a.Custody.getActiveSet(), a.getRules()
	var totalWeight, lowerWeight uint64
	for _, weight := range weightByPrice {
		totalWeight += weight
	}
	quorum := current.computeFeedQuorum(set)
	priceMax := a.Prices.ByCoin[a.genesis.Markets[market].Coin]
	for _, price := range slices.Sorted(maps.Keys(weightByPrice)) {
		if totalWeight-lowerWeight >= quorum || !current.riseNeedsQuorum {
			priceMax = max(priceMax, price)
		}
		lowerWeight += weightByPrice[price]
		if 2*lowerWeight >= totalWeight {
			return min(price, priceMax), totalWeight >= quorum
		}
	}
	return 0, false
}

func (e *LimitEvidence) addStaleBlock(height uint64) {
	e.StalePriceBlockCount++
	count := len(e.StalePriceRanges)
	if count > 0 && e.StalePriceRanges[count-1].Last == height-1 {
		e.StalePriceRanges[count-1].Last = height
	} else {
		e.StalePriceRanges = append(e.StalePriceRanges[max(0, count+1-staleRangesMax):], HeightRange{height, height})
	}
}

package pricefeed

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// Under rules versions 1 to 3 the chain has no cross rates, so a node without its last ones can only estimate them.

// estimateRate returns the rate of a first report: that of references, with each configured price within its quotes, because
// ComputePrices applies the rate to those. It returns an unknown rate while that needs more samples.
func (f *Feed) estimateRate(market int, references *marketPrices, configuredPrices map[protocol.MarketID]uint64) protocol.PricePair {
	source, prices := f.findSourceMarket(market), *references
	isInitial := prices[market] == f.catalog.Markets[market].InitialPrice && prices[source] == f.catalog.Markets[source].InitialPrice
	for _, index := range []int{market, source} {
		if isInitial || configuredPrices[protocol.MarketID(index)] == 0 {
			continue
		}
		samples := slices.Collect(f.iterateSamples(WindowBlocks))
		if len(samples) == 0 || (len(samples) <= WindowBlocks/2 && samples[0].spreads[index].clampPrice(prices[index]) != prices[index]) {
			return protocol.PricePair{}
		}
		prices[index] = f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[index] }).clampPrice(prices[index])
	}
	return protocol.PricePair{Price: prices[market], SourcePrice: prices[source]}
}

// DiscardImplausibleRates clears each rate of saved, which is outdated, unless continued, the result of ComputeCrossRates for saved,
// reproduces references. A rate above a price that an ask holds can later raise it without a bid, so that one also needs isRecent.
func (f *Feed) DiscardImplausibleRates(saved, continued *CrossRates, references marketPrices, isRecent bool) {
	sourcePrices := f.computeSourcePrices(continued, references, continued.listSpreads())
	for market := range f.catalog.Markets {
		source := f.findSourceMarket(market)
		price := f.selectRatio(continued, market, &references).convertFromSource(sourcePrices[source])
		isSourceReproduced := continued[source].IsConfigured || sourcePrices[source] == references[source]
		if !isSourceReproduced || continued.listSpreads()[market].clampPrice(price) != references[market] || (price > references[market] && !isRecent) {
			saved[market] = protocol.CrossRate{}
		}
	}
}

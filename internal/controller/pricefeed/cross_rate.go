package pricefeed

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// narrowSpreadBasisPointsMax is the widest spread, relative to its bid, that can change a cross rate.
const narrowSpreadBasisPointsMax = 2_500

// CrossRate is a pair of equivalent prices of one token: in a market, and in its source market, which is the token's
// first market in the catalog. The zero value is an unknown rate.
type CrossRate struct {
	Price       uint64 `json:"price"`
	SourcePrice uint64 `json:"source_price"`
	// IsConfigured is set while the node reports a configured price for the market.
	IsConfigured bool `json:"is_configured,omitzero"`
}

// CrossRates is indexed by market. It is the only state of a Feed that outlasts the window.
type CrossRates [protocol.MarketsMax]CrossRate

func (r CrossRate) convertFromSource(sourcePrice uint64) uint64 {
	return protocol.MulDivFloor(sourcePrice, r.Price, r.SourcePrice)
}

// convertToSource rounds outward, so that rounding alone moves no price.
func (r CrossRate) convertToSource(spread priceRange) priceRange {
	spread.low = protocol.MulDivFloor(spread.low, r.SourcePrice, r.Price)
	if spread.high != unbounded.high {
		spread.high = protocol.MulDivCeil(spread.high, r.SourcePrice, r.Price)
	}
	return spread
}

// CrossRates returns the rates to pass to New after a restart.
func (f *Feed) CrossRates() CrossRates { return f.crossRates }

// ResetCrossRates takes the rates from the reference prices of the latest block. It keeps a rate only while a bid holds its
// market's price above the rate and an ask holds the source price, because those prices then show no rate. A price below the
// rate always replaces it, or that price would rise without a bid.
func (f *Feed) ResetCrossRates() {
	latest := &f.window[f.height%WindowBlocks]
	for market := range f.catalog.Markets {
		source, rate := f.findSourceMarket(market), &f.crossRates[market]
		price, sourcePrice := latest.referencePrices[market], latest.referencePrices[source]
		isHeldByQuotes := latest.spreads[market].low >= price && latest.spreads[source].high <= sourcePrice
		if !isHeldByQuotes || price < rate.convertFromSource(sourcePrice) {
			rate.Price, rate.SourcePrice = price, sourcePrice
		}
	}
	f.interruptedRates = CrossRates{}
}

func (f *Feed) findSourceMarket(market int) int {
	token := f.catalog.Markets[market].Token
	return slices.IndexFunc(f.catalog.Markets, func(entry protocol.Market) bool { return entry.Token == token })
}

// getCrossRate returns the kept rate of market or, if there is none, the rate of references.
func (f *Feed) getCrossRate(market int, references *marketPrices) CrossRate {
	if rate := f.crossRates[market]; rate.Price != 0 && rate.SourcePrice != 0 {
		return rate
	}
	return CrossRate{Price: references[market], SourcePrice: references[f.findSourceMarket(market)]}
}

// selectNarrowSpread returns spread if it is narrow, and otherwise price within spread, or unbounded for a price of 0. The quotes
// prevail, because ComputePrices applies the rate to them.
func selectNarrowSpread(spread priceRange, price uint64) priceRange {
	switch {
	case spread.high <= spread.low+protocol.MulDivCeil(spread.low, narrowSpreadBasisPointsMax, protocol.BasisPointsPerUnit):
		return spread
	case price == 0:
		return unbounded
	default:
		return priceRange{low: spread.clampPrice(price), high: spread.clampPrice(price)}
	}
}

// updateCrossRates replaces each rate that the window contradicts. A quote that merely holds one price back changes no
// rate: otherwise each such quote would leave a permanent error, and the errors would add up.
//
// It also replaces a rate when its market's price ceases to be configured, or that price would return to an older rate. Doing so
// any earlier would pair the configured price with a value that one quote has moved, as often as that quote is repeated. For the
// same reason the older rate returns with the configured price, which is absent in the first blocks after every restart.
func (f *Feed) updateCrossRates(references *marketPrices, configuredPrices map[protocol.MarketID]uint64) {
	computeQuotedPrice := func(market int) uint64 {
		return f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.narrowSpreads[market] }).clampPrice(references[market])
	}
	for market := range f.catalog.Markets {
		source, rate := f.findSourceMarket(market), f.getCrossRate(market, references)
		isConfigured := market != source && configuredPrices[protocol.MarketID(market)] != 0
		f.crossRates[market] = rate
		switch {
		case f.isCrossRateContradicted(market, source):
			rate = CrossRate{Price: computeQuotedPrice(market), SourcePrice: computeQuotedPrice(source)}
			f.interruptedRates[market] = CrossRate{}
		case isConfigured && f.interruptedRates[market].IsConfigured:
			rate, f.interruptedRates[market] = f.interruptedRates[market], CrossRate{}
		case rate.IsConfigured && !isConfigured:
			f.interruptedRates[market] = rate
			spread := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[market] })
			rate = CrossRate{Price: spread.clampPrice(references[market]), SourcePrice: f.computeSourcePrices(*references)[source]}
		}
		rate.IsConfigured = isConfigured
		f.crossRates[market] = rate
	}
}

// isCrossRateContradicted reports whether both markets had narrow spreads that exclude the rate in a majority of the window.
// It compares each block separately, because the two medians may have only one block in common.
func (f *Feed) isCrossRateContradicted(market, source int) bool {
	var blockCount int
	for stored := range f.iterateSamples(WindowBlocks) {
		converted, sourceSpread := f.crossRates[market].convertToSource(stored.narrowSpreads[market]), stored.narrowSpreads[source]
		if converted.high < sourceSpread.low || converted.low > sourceSpread.high {
			blockCount++
		}
	}
	return blockCount > WindowBlocks/2
}

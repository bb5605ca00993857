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

// selectNarrowSpread returns what one block shows of a market's price from both sides, or unbounded. A configuredPrice of 0 is absent.
func selectNarrowSpread(spread priceRange, configuredPrice uint64) priceRange {
	if configuredPrice != 0 {
		return priceRange{low: configuredPrice, high: configuredPrice}
	}
	if spread.high > spread.low+protocol.MulDivCeil(spread.low, narrowSpreadBasisPointsMax, protocol.BasisPointsPerUnit) {
		return unbounded
	}
	return spread
}

// updateCrossRates replaces each rate that the window contradicts. A quote that merely holds one price back changes no
// rate: otherwise each such quote would leave a permanent error, and the errors would add up.
func (f *Feed) updateCrossRates(references *marketPrices) {
	computeQuotedPrice := func(market int) uint64 {
		return f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.narrowSpreads[market] }).clampPrice(references[market])
	}
	for market := range f.catalog.Markets {
		f.crossRates[market] = f.getCrossRate(market, references)
		if source := f.findSourceMarket(market); f.isCrossRateContradicted(market, source) {
			f.crossRates[market] = CrossRate{Price: computeQuotedPrice(market), SourcePrice: computeQuotedPrice(source)}
		}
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

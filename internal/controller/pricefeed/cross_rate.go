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

// rateEvidence is what one block shows of the prices of a market and of its source market. Each is bounded on both sides, or unbounded.
type rateEvidence struct{ spread, sourceSpread priceRange }

// collectRateEvidence compares a configured price of market with the token's value if its source market shows no price of its own.
// Otherwise the price would return to an older rate as soon as it is no longer configured.
func (f *Feed) collectRateEvidence(block *sample, market int, configuredPrices map[protocol.MarketID]uint64) rateEvidence {
	source, configuredPrice := f.findSourceMarket(market), configuredPrices[protocol.MarketID(market)]
	sourcePrice := configuredPrices[protocol.MarketID(source)]
	if sourcePrice == 0 && configuredPrice != 0 {
		sourcePrice = f.getCrossRate(market, &block.referencePrices).convertToSource(block.spreads[market]).clampPrice(block.referencePrices[source])
	}
	return rateEvidence{selectNarrowSpread(block.spreads[market], configuredPrice), selectNarrowSpread(block.spreads[source], sourcePrice)}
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
func (f *Feed) updateCrossRates(references *marketPrices) {
	for market := range f.catalog.Markets {
		f.crossRates[market] = f.getCrossRate(market, references)
		if f.isCrossRateContradicted(market) {
			spread := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.rateEvidence[market].spread })
			sourceSpread := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.rateEvidence[market].sourceSpread })
			f.crossRates[market] = CrossRate{
				Price: spread.clampPrice(references[market]), SourcePrice: sourceSpread.clampPrice(references[f.findSourceMarket(market)]),
			}
		}
	}
}

// isCrossRateContradicted reports whether the evidence of a majority of the window excludes the rate of market.
// It compares each block separately, because the two medians may have only one block in common.
func (f *Feed) isCrossRateContradicted(market int) bool {
	var blockCount int
	for stored := range f.iterateSamples(WindowBlocks) {
		evidence := &stored.rateEvidence[market]
		if converted := f.crossRates[market].convertToSource(evidence.spread); converted.high < evidence.sourceSpread.low || converted.low > evidence.sourceSpread.high {
			blockCount++
		}
	}
	return blockCount > WindowBlocks/2
}

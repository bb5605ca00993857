package pricefeed

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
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
	// IsResetPending is set from ResetCrossRates until the window has enough samples to keep or replace the rate.
	IsResetPending bool `json:"is_reset_pending,omitzero"`
	// ResetReferences holds the reference prices at which a pending reset began to wait for the quotes of a configured price.
	// That price can change meanwhile, and the other one cannot follow it yet.
	ResetReferences PricePair `json:"reset_references,omitzero"`
}

// PricePair holds a price of a market and one of its source market.
type PricePair struct {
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

// MarketFlags is indexed by market.
type MarketFlags [protocol.MarketsMax]bool

// CheckCrossRates clears isUnchanged for each market in which block, the latest block of state, may have counted toward a change
// of the rate. A source market without a narrow spread confirms nothing, because it may have had a configured price.
func (f *Feed) CheckCrossRates(block *event.Block, state *exchange.State, isUnchanged *MarketFlags) {
	checked := f.measureSample(block, state, nil)
	for market := range f.catalog.Markets {
		source := f.findSourceMarket(market)
		if checked.narrowSpreads[market] != unbounded && (checked.narrowSpreads[source] == unbounded ||
			checked.excludesCrossRate(f.getCrossRate(market, &checked.referencePrices), market, source)) {
			isUnchanged[market] = false
		}
	}
}

// ResetCrossRates takes the rate of each market without isUnchanged from the reference prices.
func (f *Feed) ResetCrossRates(isUnchanged MarketFlags) {
	for market := range f.catalog.Markets {
		if !isUnchanged[market] {
			f.crossRates[market].IsResetPending, f.interruptedRates[market] = true, CrossRate{}
			f.crossRates[market].ResetReferences = PricePair{}
		}
	}
	if latest, found := f.findSample(f.height); found {
		f.resolvePendingResets(&latest.referencePrices)
	}
}

// resolvePendingResets keeps a rate only while the median bid holds its market's price above the rate and the median ask or the
// configuration holds the source price, because those prices then show no rate. A price below the rate always replaces it, or that price
// would rise without a bid. A reset stays pending while the result depends on blocks that were not added.
func (f *Feed) resolvePendingResets(references *marketPrices) {
	for market := range f.catalog.Markets {
		source, rate := f.findSourceMarket(market), &f.crossRates[market]
		if !rate.IsResetPending {
			continue
		}
		pair := cmp.Or(rate.ResetReferences, PricePair{Price: references[market], SourcePrice: references[source]})
		price, isPriceKnown := f.computeResetPrice(market, pair.Price)
		sourcePrice, isSourcePriceKnown := f.computeResetPrice(source, pair.SourcePrice)
		if !isPriceKnown || !isSourcePriceKnown {
			rate.ResetReferences = pair
			continue
		}
		isHeldByQuotes := func(missingSpread priceRange) bool {
			quotes := f.computeMedianSpread(missingSpread, func(s *sample) priceRange {
				return priceRange{low: s.spreads[market].low, high: s.spreads[source].high}
			})
			return quotes.low >= price && (quotes.high <= sourcePrice || f.isConfigured(source))
		}
		switch convertedPrice := rate.convertFromSource(sourcePrice); {
		case price == convertedPrice || (price > convertedPrice && isHeldByQuotes(unbounded)):
			rate.IsResetPending, rate.ResetReferences = false, PricePair{}
		case price < convertedPrice || !isHeldByQuotes(priceRange{low: price, high: sourcePrice}):
			*rate = CrossRate{Price: price, SourcePrice: sourcePrice, IsConfigured: rate.IsConfigured}
		}
	}
}

// computeResetPrice returns reference, within the median quotes if market has a configured price: ComputePrices applies the rate
// to those quotes. They are known once a majority of the window has been added.
func (f *Feed) computeResetPrice(market int, reference uint64) (price uint64, isKnown bool) {
	if !f.isConfigured(market) {
		return reference, true
	}
	spread := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[market] })
	return spread.clampPrice(reference), len(slices.Collect(f.iterateSamples(WindowBlocks))) > WindowBlocks/2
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
func (f *Feed) updateCrossRates(references *marketPrices) {
	computeQuotedPrice := func(market int) uint64 {
		return f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.narrowSpreads[market] }).clampPrice(references[market])
	}
	for market := range f.catalog.Markets {
		source, rate := f.findSourceMarket(market), &f.crossRates[market]
		*rate = f.getCrossRate(market, references)
		if f.CountContradictions(market) > WindowBlocks/2 {
			*rate = CrossRate{Price: computeQuotedPrice(market), SourcePrice: computeQuotedPrice(source), IsConfigured: rate.IsConfigured}
			f.interruptedRates[market] = CrossRate{}
		}
	}
}

// ApplyConfiguration replaces a rate when its market's price ceases to be configured, or that price would return to an older rate.
// Doing so any earlier would pair the configured price with a value that one quote has moved, as often as that quote is repeated.
// For the same reason the older rate returns with the configured price, which can be absent in the first blocks after a restart.
//
// references must be current: those of a replayed block can precede the last change of the configured price.
func (f *Feed) ApplyConfiguration(references marketPrices, configuredPrices map[protocol.MarketID]uint64) {
	f.configuredPrices = configuredPrices
	for market := range f.catalog.Markets {
		source, rate := f.findSourceMarket(market), f.getCrossRate(market, &references)
		isConfigured := market != source && f.isConfigured(market)
		switch {
		case isConfigured && f.interruptedRates[market].IsConfigured:
			rate, f.interruptedRates[market] = f.interruptedRates[market], CrossRate{}
		case rate.IsConfigured && !isConfigured:
			f.interruptedRates[market] = rate
			spread := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[market] })
			rate = CrossRate{Price: spread.clampPrice(references[market]), SourcePrice: f.computeSourcePrices(references)[source]}
		}
		rate.IsConfigured = isConfigured
		f.crossRates[market] = rate
	}
}

func (f *Feed) isConfigured(market int) bool {
	return f.configuredPrices[protocol.MarketID(market)] != 0
}

// CountContradictions returns the number of blocks of the window in which market and its source had narrow spreads that exclude
// the rate. It compares each block separately, because the two medians may have only one block in common.
func (f *Feed) CountContradictions(market int) (blockCount int) {
	source := f.findSourceMarket(market)
	for stored := range f.iterateSamples(WindowBlocks) {
		if stored.excludesCrossRate(f.crossRates[market], market, source) {
			blockCount++
		}
	}
	return blockCount
}

func (s *sample) excludesCrossRate(rate CrossRate, market, source int) bool {
	converted, sourceSpread := rate.convertToSource(s.narrowSpreads[market]), s.narrowSpreads[source]
	return converted.high < sourceSpread.low || converted.low > sourceSpread.high
}

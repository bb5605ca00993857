package pricefeed

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// narrowSpreadBasisPointsMax is the widest spread, relative to its bid, that can change a cross rate.
const narrowSpreadBasisPointsMax = 2_500

// CrossRates is indexed by market.
type CrossRates [protocol.PrimaryMarketsMax]protocol.CrossRate

func (rates *CrossRates) listSpreads() *marketSpreads {
	var spreads marketSpreads
	for market, rate := range rates {
		spreads[market] = priceRange{low: rate.BidPrice, high: cmp.Or(rate.AskPrice, unbounded.high)}
	}
	return &spreads
}

// ratio converts prices between a market and its source market.
type ratio protocol.PricePair

func (r ratio) isKnown() bool { return r.Price != 0 && r.SourcePrice != 0 }

func (r ratio) convertFromSource(sourcePrice uint64) uint64 {
	return protocol.MulDivFloor(sourcePrice, r.Price, r.SourcePrice)
}

// convertToSource rounds outward, so that rounding alone moves no price.
func (r ratio) convertToSource(spread priceRange) priceRange {
	spread.low = protocol.MulDivFloor(spread.low, r.SourcePrice, r.Price)
	if spread.high != unbounded.high {
		spread.high = protocol.MulDivCeil(spread.high, r.SourcePrice, r.Price)
	}
	return spread
}

func compareRatios(a, b ratio) int {
	aHigh, aLow := bits.Mul64(a.Price, b.SourcePrice)
	bHigh, bLow := bits.Mul64(b.Price, a.SourcePrice)
	return cmp.Or(cmp.Compare(aHigh, bHigh), cmp.Compare(aLow, bLow))
}

// selectRatio returns the rate that applies to market or, if that is unknown, the rate of references. A configured price
// does not enter it: paired with a value that one quote has moved, it would let each repetition of that quote move the value again.
func (f *Feed) selectRatio(rates *CrossRates, market int, references *marketPrices) ratio {
	selected := ratio(rates[market].PricePair)
	if rates[market].IsConfigured || rates[market].IsClearing {
		selected = ratio(rates[market].Quoted)
	}
	if selected.isKnown() {
		return selected
	}
	return ratio{Price: references[market], SourcePrice: references[f.findSourceMarket(market)]}
}

func (f *Feed) findSourceMarket(market int) int {
	token := f.catalog.Markets[market].Token
	return slices.IndexFunc(f.catalog.Markets, func(entry protocol.Market) bool { return entry.Token == token })
}

// ComputeCrossRates returns the rates of operator's next report. They follow from those of its last report, which is in signers.
// configuredPrices holds the prices that the node reports instead of the feed's.
func (f *Feed) ComputeCrossRates(signers *registry.Registry, operator *registry.Operator, configuredPrices map[protocol.MarketID]uint64) CrossRates {
	rates, references := CrossRates{}, *signers.Prices()
	copy(rates[:], operator.CrossRates)
	reports, quorum := signers.ListCrossRateReports(operator.FeedHeight)
	previous, spreads := rates, rates.listSpreads()
	for market := range f.catalog.Markets {
		rate := &rates[market]
		// The last report stands in for the blocks that were not added.
		spreads[market] = f.computeMedianSpread(spreads[market], func(s *sample) priceRange { return s.spreads[market] })
		rate.BidPrice, rate.AskPrice = spreads[market].low, spreads[market].high
		if rate.AskPrice == unbounded.high {
			rate.AskPrice = 0
		}
		if market == f.findSourceMarket(market) {
			continue
		}
		if !ratio(rate.Quoted).isKnown() {
			rate.Quoted = f.estimateRate(market, &references, configuredPrices)
			rate.PricePair = rate.Quoted
		}
		rate.Quoted = clampToQuorum(rate.Quoted, reports, quorum, func(r []protocol.CrossRate) ratio { return ratio(r[market].Quoted) })
		rate.PricePair = clampToQuorum(rate.PricePair, reports, quorum, func(r []protocol.CrossRate) ratio { return ratio(r[market].PricePair) })
		if quoted, found := f.findQuotedRate(market, f.selectRatio(&rates, market, &references), &references, configuredPrices); found {
			rate.PricePair, rate.Quoted = quoted, quoted
		}
	}
	// Other signers adopt a configured market's rate, so that must match the prices of this report, which references may not have yet.
	reported := references
	for market, price := range configuredPrices {
		reported[market] = cmp.Or(price, references[market])
	}
	for market := range f.catalog.Markets {
		rate, isConfigured := &rates[market], configuredPrices[protocol.MarketID(market)] != 0
		if source := f.findSourceMarket(market); market != source {
			current := protocol.PricePair{Price: references[market], SourcePrice: references[source]}
			prices := references
			if isConfigured {
				prices = reported
			}
			target := protocol.PricePair{Price: spreads[market].clampPrice(prices[market]), SourcePrice: f.computeSourcePrices(&rates, prices, spreads)[source]}
			if configuredPrices[protocol.MarketID(source)] != 0 {
				current.SourcePrice = reported[source] // A configured price takes no steps.
			}
			applyConfiguration(rate, isConfigured, previous[market].PricePair, current, target)
		}
		if f.isReopening[market] || f.isReopening[f.findSourceMarket(market)] { // The first report after the activation estimates the rate again.
			rate.PricePair, rate.Quoted, rate.IsClearing = protocol.PricePair{}, protocol.PricePair{}, false
		}
		rate.IsConfigured = isConfigured
	}
	return rates
}

// estimateRate returns the rate of a first report: that of references, with each configured price within its quotes, because
// ComputePrices applies the rate to those. It returns an unknown rate while that needs more samples.
func (f *Feed) estimateRate(market int, references *marketPrices, configuredPrices map[protocol.MarketID]uint64) protocol.PricePair {
	source, prices := f.findSourceMarket(market), *references
	isInitial := prices[market] == f.catalog.Markets[market].InitialPrice && prices[source] == f.catalog.Markets[source].InitialPrice
	for _, index := range []int{market, source} {
		if isInitial || configuredPrices[protocol.MarketID(index)] == 0 {
			continue
		}
		samples := slices.Collect(f.iterateWindow())
		if len(samples) == 0 || (len(samples) <= WindowSamples/2 && samples[0].spreads[index].clampPrice(prices[index]) != prices[index]) {
			return protocol.PricePair{}
		}
		prices[index] = f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[index] }).clampPrice(prices[index])
	}
	return protocol.PricePair{Price: prices[market], SourcePrice: prices[source]}
}

// applyConfiguration ensures that setting or clearing a price moves no other. Setting it keeps the rate that applies. Clearing it
// replaces that rate only once the reference prices, current, have completed the steps toward target that were due at that time.
func applyConfiguration(rate *protocol.CrossRate, isConfigured bool, previousTarget, current, target protocol.PricePair) {
	switch {
	case isConfigured || rate.IsConfigured:
		rate.PricePair = target
		rate.IsClearing = !isConfigured && target != current
	case rate.IsClearing:
		// The remaining distance only shrinks, so that neither a trend nor a trader can prolong this state.
		rate.PricePair = protocol.PricePair{
			Price:       clampBetween(target.Price, current.Price, previousTarget.Price),
			SourcePrice: clampBetween(target.SourcePrice, current.SourcePrice, previousTarget.SourcePrice),
		}
		rate.IsClearing = rate.PricePair != current
	}
	if !isConfigured && !rate.IsClearing {
		rate.Quoted = rate.PricePair
	}
}

func clampBetween(price, firstBound, secondBound uint64) uint64 {
	return priceRange{low: min(firstBound, secondBound), high: max(firstBound, secondBound)}.clampPrice(price)
}

// clampToQuorum raises pair to the highest rate that a quorum reaches, and lowers it to the lowest that a quorum does not exceed.
// A signer that has missed a change so adopts it, and less than a quorum cannot raise a price through the others' rates.
func clampToQuorum(
	pair protocol.PricePair, reports []registry.CrossRateReport, quorum uint64, getRatio func([]protocol.CrossRate) ratio,
) protocol.PricePair {
	for _, direction := range []int{1, -1} {
		beyond := slices.DeleteFunc(slices.Clone(reports), func(report registry.CrossRateReport) bool {
			return !getRatio(report.Rates).isKnown() || compareRatios(getRatio(report.Rates), ratio(pair)) != direction
		})
		slices.SortStableFunc(beyond, func(a, b registry.CrossRateReport) int {
			return direction * compareRatios(getRatio(b.Rates), getRatio(a.Rates))
		})
		var weight uint64
		for _, report := range beyond {
			if weight += report.Weight; weight >= quorum {
				return protocol.PricePair(getRatio(report.Rates))
			}
		}
	}
	return pair
}

// findQuotedRate returns a new rate if, in a majority of the window, market and its source had narrow spreads that exclude current.
// A quote that merely holds one price back changes no rate: each such quote would leave a permanent error, and the errors would add up.
// It compares each sample separately, because the two medians may have only one in common.
func (f *Feed) findQuotedRate(
	market int, current ratio, references *marketPrices, configuredPrices map[protocol.MarketID]uint64,
) (quoted protocol.PricePair, found bool) {
	source, contradictionCount := f.findSourceMarket(market), 0
	for stored := range f.iterateWindow() {
		converted := current.convertToSource(stored.selectNarrowSpread(market, configuredPrices))
		if sourceSpread := stored.selectNarrowSpread(source, configuredPrices); converted.high < sourceSpread.low || converted.low > sourceSpread.high {
			contradictionCount++
		}
	}
	if contradictionCount <= WindowSamples/2 {
		return protocol.PricePair{}, false
	}
	clampToQuotes := func(index int, price uint64) uint64 {
		return f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.selectNarrowSpread(index, configuredPrices) }).clampPrice(price)
	}
	// market's own reference price would make the result depend on whether a report has already followed the source price.
	sourcePrice := clampToQuotes(source, references[source])
	return protocol.PricePair{Price: clampToQuotes(market, max(current.convertFromSource(sourcePrice), 1)), SourcePrice: sourcePrice}, true
}

// selectNarrowSpread returns market's spread if that is narrow. Otherwise a configured price counts, within the spread, because
// ComputePrices applies the rate to the quotes. No replay shows what was configured in the sample's block, so the result spans
// that block's reference price and the price that is configured now.
func (s *sample) selectNarrowSpread(market int, configuredPrices map[protocol.MarketID]uint64) priceRange {
	spread, reference, price := s.spreads[market], s.referencePrices[market], configuredPrices[protocol.MarketID(market)]
	switch {
	case spread.high <= spread.low+protocol.MulDivCeil(spread.low, narrowSpreadBasisPointsMax, protocol.BasisPointsPerUnit):
		return spread
	case price == 0:
		return unbounded
	default:
		return priceRange{low: spread.clampPrice(min(price, reference)), high: spread.clampPrice(max(price, reference))}
	}
}

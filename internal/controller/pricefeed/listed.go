package pricefeed

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

// No price of a listed market values the limit. So each follows only its own quotes, needs no cross rate, and is reported
// only while it should move (journal/listing.md).

// listedQuote is a spread that lasts until the market's book or the required depths change.
type listedQuote struct {
	required depths
	spread   priceRange
	isValid  bool
}

// measureListedSpreads also sets the spreads of the markets that later blocks may list.
func (f *Feed) measureListedSpreads(block *event.Block, state *exchange.State, spreads *marketSpreads) {
	marketCount := len(f.allMarkets.Markets)
	if block.Source.Parent != f.blockHash || len(f.listedQuotes) != marketCount {
		f.listedQuotes = make([]listedQuote, marketCount)
	}
	for market := len(f.catalog.Markets); market < marketCount; market++ {
		id, quote := protocol.MarketID(market), &f.listedQuotes[market]
		required, hasChanges := f.computeDepths(state, id, &block.Exposure), f.changes.hasChanges(id)
		if hasChanges || !quote.isValid || quote.required != required {
			// The spread that stood during a block with changes is not that of the book after it.
			*quote = listedQuote{required: required, spread: f.measureSpread(state, id, required), isValid: !hasChanges}
		}
		spreads[market] = quote.spread
	}
	for market := marketCount; market < len(spreads); market++ {
		spreads[market] = unbounded
	}
}

// ComputeListedPrices returns the report on the listed markets: each of configuredPrices but 0, and otherwise each
// price that the quotes move away from its reference.
func (f *Feed) ComputeListedPrices(references *marketPrices, configuredPrices map[protocol.MarketID]uint64, reportHeight uint64) (prices []protocol.MarketPrice) {
	for market := len(f.catalog.Markets); market < len(references) && references[market] != 0; market++ {
		price, isConfigured := configuredPrices[protocol.MarketID(market)]
		if !isConfigured {
			price = f.computeMovedPrice(market, references[market], reportHeight)
		}
		if price != 0 {
			prices = append(prices, protocol.MarketPrice{Market: protocol.MarketID(market), Price: price})
		}
	}
	return prices
}

// computeMovedPrice returns 0 if the price should stay at reference.
func (f *Feed) computeMovedPrice(market int, reference, reportHeight uint64) uint64 {
	price := f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[market] }).clampPrice(reference)
	if price != reference {
		price = f.computeStepRange(market, reference, reportHeight, f.stepBlocks).clampPrice(price)
	}
	if price == reference {
		return 0
	}
	return price
}

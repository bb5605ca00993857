package pricefeed

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// WindowBlocks is the length of the median's window. A majority of it is a minute of 3-second blocks.
	WindowBlocks = 41

	// Depths are fractions of the collateral, which is what a false price would inflate or shrink. A false
	// rise lets bids exceed the collateral, while a false fall only refunds bids. So a rise needs more
	// depth, and is slower.
	askDepthBasisPoints = 25
	bidDepthBasisPoints = 100
	// In each period of stepBlocks blocks, a price moves by at most these fractions.
	stepBlocks         = 10
	fallBasisPointsMax = 3_000
	riseBasisPointsMax = 100
)

// priceRange is a closed interval of prices.
type priceRange struct{ low, high uint64 }

// unbounded is the spread of a market with too little depth on both sides.
var unbounded = priceRange{low: 0, high: math.MaxUint64}

func (r priceRange) clampPrice(price uint64) uint64 { return min(max(price, r.low), r.high) }

func (r priceRange) isBounded() bool { return r.low != unbounded.low && r.high != unbounded.high }

type marketPrices = [protocol.MarketsMax]uint64

// sample describes one block.
type sample struct {
	height          uint64
	referencePrices marketPrices
	// spreads holds each market's standing bid and ask prices.
	spreads [protocol.MarketsMax]priceRange
	sampleV2
}

// Feed computes prices from the last WindowBlocks blocks. It is not thread-safe.
//
// A block that was not added counts as a block without quotes. So after a restart or a snapshot load the
// feed repeats the reference prices until a majority of a whole window contradicts them.
type Feed struct {
	catalog *protocol.Catalog
	// window is indexed by height modulo its length, so a fork's blocks replace the orphaned ones.
	window [WindowBlocks]sample
	// height is that of the latest block.
	height  uint64
	changes blockChanges
	// crossRates holds, for each market, earlier reference prices whose ratios convert other markets' prices to it.
	crossRates [protocol.MarketsMax]marketPrices
}

// New returns a feed with an empty window.
func New(catalog *protocol.Catalog) *Feed { return &Feed{catalog: catalog} }

// AddBlock samples block, which must be the latest block of state.
func (f *Feed) AddBlock(block *event.Block, state *exchange.State) {
	f.changes.loadBlock(adaptBlockV2(block, state))
	added := sample{height: block.Height, referencePrices: block.Exposure.Prices}
	for market := range protocol.MarketID(len(f.catalog.Markets)) {
		added.spreads[market] = f.measureSpread(block, state, market)
	}
	added.markObstructionsV2(block, state)
	f.window[block.Height%WindowBlocks] = added
	f.height = block.Height
}

func (f *Feed) measureSpread(block *event.Block, state *exchange.State, market protocol.MarketID) priceRange {
	// Nobody can take the quotes of a market that does not match.
	if state.IsCustodyFrozen() || state.Signers().GetMarketRules(market).IsHalted {
		return unbounded
	}
	spread := unbounded
	bidQuantity := f.computeQuantity(market, bidDepthBasisPoints, &block.Exposure)
	if price, found := f.changes.findStandingPrice(state, market, protocol.Buy, bidQuantity); found {
		spread.low = price
	}
	askQuantity := f.computeQuantity(market, askDepthBasisPoints, &block.Exposure)
	if price, found := f.changes.findStandingPrice(state, market, protocol.Sell, askQuantity); found {
		spread.high = price
	}
	return spread
}

// computeQuantity returns the quantity, at least 1, of a market's token that is worth basisPoints of
// the collateral at the reference prices.
func (f *Feed) computeQuantity(marketID protocol.MarketID, basisPoints uint64, exposure *event.Exposure) uint64 {
	market := f.catalog.Markets[marketID]
	quantity := protocol.MulDivFloor(exposure.Collateral, basisPoints, protocol.BasisPointsPerUnit)
	if market.Token != f.catalog.BondAsset {
		bondMarket, _ := f.catalog.FindPair(f.catalog.BondAsset, market.Coin) // A valid catalog has one for each coin.
		coinAmount := protocol.MulDivFloor(quantity, exposure.Prices[bondMarket], f.computeScale(f.catalog.BondAsset))
		quantity = protocol.MulDivFloor(coinAmount, f.computeScale(market.Token), exposure.Prices[marketID])
	}
	return min(max(quantity, 1), protocol.AmountMax)
}

func (f *Feed) computeScale(asset protocol.AssetID) uint64 {
	return protocol.ComputeScale(f.catalog.Assets[asset].Decimals)
}

// ComputePrices returns one price for each market, given the current reference prices.
func (f *Feed) ComputePrices(references marketPrices) []uint64 {
	var spreads, steps [protocol.MarketsMax]priceRange
	var quotedPrices marketPrices
	for market := range f.catalog.Markets {
		spreads[market] = f.computeMedianSpread(market)
		steps[market] = f.computeStepRange(market, references[market])
		quotedPrices[market] = steps[market].clampPrice(spreads[market].clampPrice(references[market]))
	}
	prices := slices.Clone(quotedPrices[:len(f.catalog.Markets)])
	for market := range prices {
		if !spreads[market].isBounded() {
			price := f.copyMove(market, &references, &quotedPrices)
			prices[market] = steps[market].clampPrice(spreads[market].clampPrice(price))
		}
	}
	f.abstainV2(prices, &references)
	return prices
}

func (f *Feed) findSample(height uint64) (*sample, bool) {
	stored := &f.window[height%WindowBlocks]
	return stored, height != 0 && stored.height == height
}

func (f *Feed) computeMedianSpread(market int) priceRange {
	var bids, asks [WindowBlocks]uint64
	for age := range uint64(WindowBlocks) {
		spread := unbounded
		if stored, found := f.findSample(f.height - min(age, f.height)); found {
			spread = stored.spreads[market]
		}
		bids[age], asks[age] = spread.low, spread.high
	}
	slices.Sort(bids[:])
	slices.Sort(asks[:])
	return priceRange{low: bids[WindowBlocks/2], high: asks[WindowBlocks/2]}
}

// computeStepRange returns the prices that market may reach in the current period. It starts from the
// period's first reference price, because the nodes report at different heights and would compound their steps.
func (f *Feed) computeStepRange(market int, reference uint64) priceRange {
	start := reference
	if stored, found := f.findSample(f.height - f.height%stepBlocks); found {
		start = stored.referencePrices[market]
	}
	low := start - protocol.MulDivFloor(start, fallBasisPointsMax, protocol.BasisPointsPerUnit)
	high := start + protocol.MulDivCeil(start, riseBasisPointsMax, protocol.BasisPointsPerUnit)
	return priceRange{low: min(low, reference), high: min(max(high, reference), protocol.AmountMax)}
}

// copyMove returns the price of market after the proportional move of another market of the same token.
func (f *Feed) copyMove(market int, references, quotedPrices *marketPrices) uint64 {
	for source, entry := range f.catalog.Markets {
		if source == market || entry.Token != f.catalog.Markets[market].Token || quotedPrices[source] == references[source] {
			continue
		}
		// The rate is kept while it explains the reference prices. A rate from each step's rounded prices
		// would lose every move of less than one base unit, and so all of a slow fall.
		rate := &f.crossRates[market]
		convertPrice := func(price uint64) uint64 { return protocol.MulDivFloor(price, rate[market], rate[source]) }
		if rate[source] == 0 || !isWithinRounding(convertPrice(references[source]), references[market]) {
			*rate = *references
		}
		return convertPrice(quotedPrices[source])
	}
	return references[market]
}

func isWithinRounding(a, b uint64) bool { return max(a, b)-min(a, b) <= 1 }

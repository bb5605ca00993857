package pricefeed

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (

	// Depths are fractions of the collateral, which is what a false price would inflate or shrink. A false
	// rise lets bids exceed the collateral, while a false fall only refunds bids. So a rise needs more
	// depth, and is slower.
	askDepthBasisPoints = 25
	bidDepthBasisPoints = 100
	// In any stepMs, a price moves by at most these fractions.
	stepMs             = 30 * ledger.SecondMs
	fallBasisPointsMax = 3_000
	riseBasisPointsMax = 100
)

// priceRange is a closed interval of prices.
type priceRange struct{ low, high uint64 }

// unbounded is the spread of a market with too little depth on both sides.
var unbounded = priceRange{low: 0, high: math.MaxUint64}

func (r priceRange) clampPrice(price uint64) uint64 { return min(max(price, r.low), r.high) }

type (
	marketPrices  = [protocol.MarketsMax]uint64
	marketSpreads = [protocol.MarketsMax]priceRange
)

// Feed computes prices from the blocks of the last WindowSamples samples. It is not thread-safe.
//
// A block that was not added is no evidence for a move. So after a restart or a snapshot load the
// feed repeats the reference prices until a majority of a whole window contradicts them.
type Feed struct {
	// catalog has the primary markets, and allMarkets is the catalog of the latest block.
	catalog, allMarkets *protocol.Catalog
	// listedQuotes has the last measurement of each listed market, at the index of its id.
	listedQuotes []listedQuote
	// isReopening marks the closed primary markets that a scheduled listing opens. Reports omit their prices and cross rates,
	// which would replace the listing's price.
	isReopening [protocol.PrimaryMarketsMax]bool
	// stepBlocks is stepMs in blocks.
	stepBlocks uint64
	// height and blockHash are those of the latest block.
	height    uint64
	blockHash ledger.Hash
	// blocks has a sample of each recent block, and window one of each sampleMs.
	blocks, window sampleRing
	changes        blockChanges
}

// New returns a feed with an empty window.
func New(genesis *protocol.Genesis) *Feed {
	profile := genesis.Profile()
	stepBlocks := profile.CountBlocks(stepMs)
	return &Feed{
		catalog: new(genesis.SelectPrimary()), allMarkets: &genesis.Catalog, stepBlocks: stepBlocks,
		blocks: newSampleRing(stepBlocks+ledger.FinalityDepth, 1), window: newSampleRing(WindowSamples, profile.CountBlocks(sampleMs)),
	}
}

// CountWindowBlocks returns the number of recent blocks on which a report can depend.
func (f *Feed) CountWindowBlocks() uint64 { return (WindowSamples+1)*f.window.blocksPerSample - 1 }

// AddBlock samples block, which must be the latest block of state.
func (f *Feed) AddBlock(block *event.Block, state *exchange.State) {
	f.changes.loadBlock(block)
	f.allMarkets, f.isReopening = block.Catalog, f.findReopeningMarkets(state.Signers())
	added := f.blocks.locateSample(block.Height)
	added.height, added.referencePrices = block.Height, block.Exposure.Prices
	for market := range protocol.MarketID(len(f.catalog.Markets)) {
		added.spreads[market] = f.measureSpread(state, market, f.computeDepths(state, market, &block.Exposure))
	}
	f.measureListedSpreads(block, state, &added.spreads)
	f.height, f.blockHash = block.Height, block.BlockHash
	if blockCount := f.window.blocksPerSample; block.Height%blockCount == 0 {
		*f.window.locateSample(block.Height) = f.blocks.mergeSamples(block.Height, blockCount, len(f.allMarkets.Markets))
	}
}

func (f *Feed) findReopeningMarkets(signers *registry.Registry) (isReopening [protocol.PrimaryMarketsMax]bool) {
	listings := signers.ScheduledListings()
	for index := range listings {
		vote := &listings[index].Vote
		token, isPrimary := vote.LocateToken(f.catalog)
		for market, entry := range f.catalog.Markets {
			if isPrimary && entry.Token == token && !vote.Markets[entry.Coin].IsZero() {
				isReopening[market] = signers.GetMarketStatus(protocol.MarketID(market)).IsClosed
			}
		}
	}
	return isReopening
}

// depths holds the quantity that must stand on each side of a market, indexed by side. It is zero if the market does not match.
type depths [2]uint64

func (f *Feed) measureSpread(state *exchange.State, market protocol.MarketID, required depths) priceRange {
	spread := unbounded
	if required == (depths{}) {
		return spread
	}
	if price, found := f.changes.findStandingPrice(state, market, protocol.Buy, required[protocol.Buy]); found {
		spread.low = price
	}
	if price, found := f.changes.findStandingPrice(state, market, protocol.Sell, required[protocol.Sell]); found {
		spread.high = price
	}
	return spread
}

// computeDepths scales the depths of a listed market by its reserved share, relative to that of a primary one.
func (f *Feed) computeDepths(state *exchange.State, market protocol.MarketID, exposure *event.Exposure) depths {
	// Nobody can take the quotes of a market that does not match.
	if state.IsMatchingStopped() || state.Signers().GetMarketRules(market).IsHalted {
		return depths{}
	}
	collateral := exposure.Collateral
	if primaryCount := len(f.catalog.Markets); int(market) >= primaryCount {
		basisPoints := state.Signers().GetMarketStatus(market).LimitBasisPoints * uint64(primaryCount)
		collateral = protocol.MulDivFloor(collateral, min(basisPoints, protocol.BasisPointsPerUnit), protocol.BasisPointsPerUnit)
	}
	return depths{
		protocol.Buy:  f.computeQuantity(market, protocol.MulDivFloor(collateral, bidDepthBasisPoints, protocol.BasisPointsPerUnit), exposure),
		protocol.Sell: f.computeQuantity(market, protocol.MulDivFloor(collateral, askDepthBasisPoints, protocol.BasisPointsPerUnit), exposure),
	}
}

// computeQuantity returns the quantity, at least 1, of a market's token that is worth value of the bond asset at the reference prices.
func (f *Feed) computeQuantity(marketID protocol.MarketID, value uint64, exposure *event.Exposure) uint64 {
	market, quantity := &f.allMarkets.Markets[marketID], value
	if market.Token != f.catalog.BondAsset {
		bondMarket, _ := f.catalog.FindPair(f.catalog.BondAsset, market.Coin) // A valid catalog has one for each coin.
		coinAmount := protocol.MulDivFloor(value, exposure.Prices[bondMarket], f.computeScale(f.catalog.BondAsset))
		quantity = protocol.MulDivFloor(coinAmount, f.computeScale(market.Token), exposure.Prices[marketID])
	}
	return min(max(quantity, 1), protocol.AmountMax)
}

func (f *Feed) computeScale(asset protocol.AssetID) uint64 {
	return protocol.ComputeScale(f.allMarkets.Assets[asset].Decimals)
}

// ComputePrices returns one price for each primary market, given the result of ComputeCrossRates, the current reference prices and
// the block of the node's previous report. The price is 0, which abstains, for a market that a listing is about to reopen.
//
// Each token has one value: its source market's reference price, clamped to the quotes of all its markets. No other
// reference price enters that value, so markets cannot copy each other in a cycle, even if the nodes' cross rates differ.
func (f *Feed) ComputePrices(rates *CrossRates, references marketPrices, reportHeight uint64) []uint64 {
	return f.computeBoundedPrices(rates, references, reportHeight, f.stepBlocks)
}

// IsStepDue reports whether a price is bounded by a sample that no longer counts once aheadBlocks more are added. Every node
// then reports at that height. Reports at their staggered heights would delay each step by part of a heartbeat interval.
func (f *Feed) IsStepDue(rates *CrossRates, references marketPrices, configuredPrices map[protocol.MarketID]uint64, aheadBlocks uint64) bool {
	nextPrices := f.computeBoundedPrices(rates, references, f.height, f.stepBlocks-aheadBlocks)
	for market, price := range f.ComputePrices(rates, references, f.height) {
		if _, isConfigured := configuredPrices[protocol.MarketID(market)]; !isConfigured && price != nextPrices[market] {
			return true
		}
	}
	return false
}

// computeBoundedPrices is ComputePrices with the step bounds of the last blockCount blocks.
func (f *Feed) computeBoundedPrices(rates *CrossRates, references marketPrices, reportHeight, blockCount uint64) []uint64 {
	var spreads marketSpreads
	for market := range f.catalog.Markets {
		spreads[market] = f.computeMedianSpread(unbounded, func(s *sample) priceRange { return s.spreads[market] })
	}
	sourcePrices := f.computeSourcePrices(rates, references, &spreads)
	prices := make([]uint64, len(f.catalog.Markets))
	for market := range prices {
		if f.isReopening[market] {
			continue
		}
		price := f.selectRatio(rates, market, &references).convertFromSource(sourcePrices[f.findSourceMarket(market)])
		if rates[market].IsClearing {
			price = references[market]
		}
		// A block that was not added may have had the quotes that hold this price away from the token's value.
		unchanged := priceRange{low: references[market], high: references[market]}
		spread := f.computeMedianSpread(unchanged, func(s *sample) priceRange { return s.spreads[market] })
		prices[market] = f.computeStepRange(market, references[market], reportHeight, blockCount).clampPrice(spread.clampPrice(price))
	}
	return prices
}

// computeSourcePrices returns the value of each token, at the index of its source market.
func (f *Feed) computeSourcePrices(rates *CrossRates, references marketPrices, spreads *marketSpreads) marketPrices {
	sourcePrices := references
	// In this order a source market's own quotes come last, and prevail.
	for market := range slices.Backward(f.catalog.Markets) {
		source := f.findSourceMarket(market)
		sourcePrices[source] = f.selectRatio(rates, market, &references).convertToSource(spreads[market]).clampPrice(sourcePrices[source])
	}
	return sourcePrices
}

// iterateWindow yields the samples of the window that exist, newest first.
func (f *Feed) iterateWindow() iter.Seq[*sample] {
	return f.window.iterateSamples(f.height, WindowSamples)
}

// computeMedianSpread counts missingSpread for each sample of the window that lacks a block.
func (f *Feed) computeMedianSpread(missingSpread priceRange, getSpread func(*sample) priceRange) priceRange {
	bids, asks := make([]uint64, 0, WindowSamples), make([]uint64, 0, WindowSamples)
	for stored := range f.iterateWindow() {
		spread := getSpread(stored)
		bids, asks = append(bids, spread.low), append(asks, spread.high)
	}
	for len(bids) < WindowSamples {
		bids, asks = append(bids, missingSpread.low), append(asks, missingSpread.high)
	}
	slices.Sort(bids)
	slices.Sort(asks)
	return priceRange{low: bids[WindowSamples/2], high: asks[WindowSamples/2]}
}

// computeStepRange returns the prices that are within one step of market's reference price in each of the last blockCount
// blocks. The median of any set of such reports keeps the same bound.
func (f *Feed) computeStepRange(market int, reference, reportHeight, blockCount uint64) priceRange {
	lowest, highest := reference, reference
	for stored := range f.blocks.iterateSamples(f.height, blockCount) {
		if price := stored.referencePrices[market]; price != 0 { // It is 0 before the market's listing.
			lowest, highest = min(lowest, price), max(highest, price)
		}
	}
	low := highest - protocol.MulDivFloor(highest, fallBasisPointsMax, protocol.BasisPointsPerUnit)
	high := lowest + f.computeRiseMax(lowest, reportHeight)
	return priceRange{low: min(low, reference), high: min(max(high, reference), protocol.AmountMax)}
}

// computeRiseMax returns the step above price, rounded down. Where that is 0, the first report of each period may add one
// base unit, and a period is as many steps as that unit is worth. Periods are powers of two, so a shorter one never ends early.
func (f *Feed) computeRiseMax(price, reportHeight uint64) uint64 {
	if rise := protocol.MulDivFloor(price, riseBasisPointsMax, protocol.BasisPointsPerUnit); rise > 0 {
		return rise
	}
	stepCount := protocol.MulDivCeil(protocol.BasisPointsPerUnit, 1, max(price, 1)*riseBasisPointsMax)
	periodBlocks := f.stepBlocks << bits.Len64(stepCount-1)
	if (f.height+1)%periodBlocks < f.stepBlocks {
		return 1 // The previous report may be of the last period although a block of this one included it.
	}
	return min(1, (f.height+1)/periodBlocks-min(reportHeight, f.height+1)/periodBlocks)
}

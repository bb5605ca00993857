package pricefeed

import (
	"iter"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Volumes are fractions of the collateral, in basis points, because the collateral is what a false
// price would inflate or shrink. Tokens are valued at the reference price, never the traded one.
const (
	// WindowBlocks is the length of the window: three minutes of 3-second blocks.
	WindowBlocks = 60
	// samplesMin is the count to which the reference price pads the samples. Moving the median takes
	// more than half as many blocks, even in an idle market or directly after a restart.
	samplesMin = 41
	// blockVolumeBasisPointsMin is the volume below which a block is thin and gives no sample.
	blockVolumeBasisPointsMin = 1
	// A false rise lets orders exceed the collateral, while a false fall only refunds orders, so a
	// rise needs more net volume.
	fallNetVolumeBasisPointsMin = 25
	riseNetVolumeBasisPointsMin = 100
)

// Feed computes prices from the last WindowBlocks blocks. It is not thread-safe.
type Feed struct {
	catalog *protocol.Catalog
	// window is a ring; nextIndex is its oldest element.
	window    [WindowBlocks]blockRecord
	nextIndex int
	positions positions
}

type blockRecord struct {
	// samples holds each market's volume-weighted average price, or 0 if the block was thin.
	samples [protocol.MarketsMax]uint64
	flows   []flow
}

// New returns a feed with an empty window.
func New(catalog *protocol.Catalog) *Feed {
	return &Feed{catalog: catalog, positions: positions{byOwner: map[ledger.Address]*position{}}}
}

// AddBlock moves the window to the next final block.
func (f *Feed) AddBlock(block *event.Block) {
	record := &f.window[f.nextIndex]
	f.nextIndex = (f.nextIndex + 1) % WindowBlocks
	f.positions.addFlows(record.flows, -1)
	record.flows = appendFlows(record.flows[:0], f.catalog, block)
	f.positions.addFlows(record.flows, 1)
	record.samples = f.computeSamples(block)
}

func (f *Feed) computeSamples(block *event.Block) (samples [protocol.MarketsMax]uint64) {
	var quantities, values [protocol.MarketsMax]uint64
	for index := range block.Trades {
		trade := &block.Trades[index]
		// Skipping the trades that would overflow the sums leaves an average of real prices.
		if max(quantities[trade.Market], values[trade.Market]) <= protocol.AmountMax {
			quantities[trade.Market] += trade.Quantity
			values[trade.Market] += trade.Value
		}
	}
	for index, market := range f.catalog.Markets {
		if quantities[index] >= f.computeQuantity(index, blockVolumeBasisPointsMin, &block.Exposure) {
			price := protocol.MulDivFloor(values[index], f.computeScale(market.Token), quantities[index])
			samples[index] = min(price, protocol.AmountMax)
		}
	}
	return samples
}

// ComputePrices returns one price for each market, given the current reference prices and collateral.
func (f *Feed) ComputePrices(exposure *event.Exposure) []uint64 {
	prices := slices.Clone(exposure.Prices[:len(f.catalog.Markets)])
	for index, reference := range prices {
		// The price moves toward the median, but only as far as enough buyers have paid.
		holdings := f.positions.iterateHoldings(f.catalog, protocol.MarketID(index))
		switch median := f.computeMedian(index, reference); {
		case median < reference:
			quantityMin := f.computeQuantity(index, fallNetVolumeBasisPointsMin, exposure)
			prices[index] -= findSupportedMove(holdings, quantityMin, reference-median, func(price uint64) uint64 {
				return reference - min(price, reference)
			})
		case median > reference:
			quantityMin := f.computeQuantity(index, riseNetVolumeBasisPointsMin, exposure)
			prices[index] += findSupportedMove(holdings, quantityMin, median-reference, func(price uint64) uint64 {
				return max(price, reference) - reference
			})
		}
	}
	return prices
}

// findSupportedMove returns the largest move up to moveMax that holdings of at least quantityMin in total
// support. computeMove gives the move that one purchase price supports.
//
// A node computes its feed between signature messages, so the scan ends once moveMax has enough support,
// which in a busy market is after a small part of the holdings.
func findSupportedMove(holdings iter.Seq[holding], quantityMin, moveMax uint64, computeMove func(price uint64) uint64) uint64 {
	quantityByMove := map[uint64]uint64{}
	for held := range holdings {
		move := min(computeMove(held.price), moveMax)
		if quantityByMove[move] += held.quantity; move == moveMax && quantityByMove[move] >= quantityMin {
			return moveMax
		}
	}
	var quantity uint64
	for _, move := range slices.Backward(slices.Sorted(maps.Keys(quantityByMove))) {
		if quantity += quantityByMove[move]; quantity >= quantityMin {
			return move
		}
	}
	return 0
}

func (f *Feed) computeMedian(marketIndex int, reference uint64) uint64 {
	samples := make([]uint64, 0, WindowBlocks)
	for index := range f.window {
		if sample := f.window[index].samples[marketIndex]; sample != 0 {
			samples = append(samples, sample)
		}
	}
	for len(samples) < samplesMin {
		samples = append(samples, reference)
	}
	slices.Sort(samples)
	return samples[(len(samples)-1)/2]
}

// computeQuantity returns the quantity, at least 1, of a market's token that is worth basisPoints of
// the collateral.
func (f *Feed) computeQuantity(marketIndex int, basisPoints uint64, exposure *event.Exposure) uint64 {
	market := f.catalog.Markets[marketIndex]
	bondMarket, _ := f.catalog.FindPair(f.catalog.BondAsset, market.Coin) // A valid catalog has one for each coin.
	bondAmount := protocol.MulDivFloor(exposure.Collateral, basisPoints, protocol.BasisPointsPerUnit)
	coinAmount := protocol.MulDivFloor(bondAmount, exposure.Prices[bondMarket], f.computeScale(f.catalog.BondAsset))
	return max(1, protocol.MulDivFloor(coinAmount, f.computeScale(market.Token), exposure.Prices[marketIndex]))
}

func (f *Feed) computeScale(asset protocol.AssetID) uint64 {
	return protocol.ComputeScale(f.catalog.Assets[asset].Decimals)
}

package pricefeed

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

// Under rules version 2, void orders look like quotes and can keep takers from real ones. The feed does not count
// them, and abstains if they may hide a fall. Under any other version, the functions of this file change nothing.

type sampleV2 struct {
	// isObstructed marks the markets in which void orders may have hidden a standing ask.
	isObstructed [protocol.MarketsMax]bool
	isVersion2   bool
}

// newDepthReaderV2 returns a reader that omits void orders, or nil if there are none. It has to visit each order,
// so it also stops at a multiple of quantity.
func newDepthReaderV2(state *exchange.State, market protocol.MarketID, side protocol.Side, quantity uint64) depthReader {
	const levelsPerQuantity = 32
	if !state.MayHaveVoidOrders() {
		return nil
	}
	return func(levelCountMax int) ([]exchange.Level, bool) {
		remaining := protocol.MulDivFloor(quantity, uint64(levelCountMax), levelsPerQuantity)
		levels := state.GetTradableDepth(market, side, levelCountMax, remaining)
		for _, level := range levels {
			remaining -= min(remaining, level.Quantity)
		}
		return levels, len(levels) < levelCountMax && remaining > 0
	}
}

// adaptBlockV2 returns block without the void part of each placement. The depth omits that part, so reverting it
// would subtract it from other traders' quotes.
func adaptBlockV2(block *event.Block, state *exchange.State) *event.Block {
	if !state.MayHaveVoidOrders() {
		return block
	}
	adapted := *block
	adapted.Orders = slices.Clone(block.Orders)
	for index := range adapted.Orders {
		if order := &adapted.Orders[index]; order.IsNew && order.Status == event.OrderOpen {
			order.Remaining -= state.GetVoidRemainder(order)
		}
	}
	return &adapted
}

func (s *sample) markObstructionsV2(block *event.Block, state *exchange.State) {
	s.isVersion2 = state.Signers().Parameters()[protocol.RulesVersion] == 2
	for market := range protocol.MarketID(len(state.Catalog().Markets)) {
		switch {
		case block.HasDeferredCancels[market]:
			s.spreads[market], s.isObstructed[market] = unbounded, true
		case s.spreads[market].high == unbounded.high:
			s.isObstructed[market] = state.MayHideQuotes(market, protocol.Sell)
		}
	}
}

// abstainV2 sets a price to 0 if void orders may hide its fall. Without a quorum of prices, the registry reports
// a stale price. That ends with the next version, although the window still holds obstructed blocks.
func (f *Feed) abstainV2(prices []uint64, references *marketPrices) {
	for market := range prices {
		if f.window[f.height%WindowBlocks].isVersion2 && f.mayHideFall(market, references[market]) {
			prices[market] = 0
		}
	}
}

// mayHideFall reports whether the blocks with an ask below reference are a majority of the window only
// together with the obstructed blocks.
func (f *Feed) mayHideFall(market int, reference uint64) bool {
	var lowerCount, obstructedCount int
	for stored := range f.iterateSamples(WindowBlocks) {
		switch {
		case stored.isObstructed[market]:
			obstructedCount++
		case stored.spreads[market].high < reference:
			lowerCount++
		}
	}
	return lowerCount <= WindowBlocks/2 && lowerCount+obstructedCount > WindowBlocks/2
}

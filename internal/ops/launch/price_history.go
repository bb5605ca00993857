package launch

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// priceHistoryBlocks is two days of 3-second blocks. Thieves are a price quorum, so the last reference prices can be their choice.
// To set the median, they must publish a false price for a whole day, in which traders can withdraw.
const priceHistoryBlocks = 2*28_800 + 1

// priceHistory holds the reference prices of the last priceHistoryBlocks blocks. The genesis prices stand in for earlier blocks.
type priceHistory struct {
	// prices has one ring buffer for each market.
	prices     [][]uint64
	blockCount int
}

func newPriceHistory(catalog *protocol.Catalog) *priceHistory {
	history := new(priceHistory)
	for _, market := range catalog.Markets {
		history.prices = append(history.prices, slices.Repeat([]uint64{market.InitialPrice}, priceHistoryBlocks))
	}
	return history
}

func (h *priceHistory) addPrices(references [protocol.MarketsMax]uint64) {
	for market, prices := range h.prices {
		prices[h.blockCount%priceHistoryBlocks] = references[market]
	}
	h.blockCount++
}

func (h *priceHistory) computeMedian(market int) uint64 {
	return slices.Sorted(slices.Values(h.prices[market]))[priceHistoryBlocks/2]
}

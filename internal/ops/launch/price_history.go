package launch

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	priceSampleIntervalMs = 3 * ledger.SecondMs
	// priceSampleCount covers two days. Thieves are a price quorum, so the last reference prices can be their choice.
	// To set the median, they must publish a false price for a whole day, in which traders can withdraw.
	priceSampleCount = 2*ledger.DayMs/priceSampleIntervalMs + 1
)

// priceHistory holds the last priceSampleCount samples of the reference prices. The price at which a market opened stands in for earlier blocks.
type priceHistory struct {
	// prices has one ring buffer for each open market, and nil for the others.
	prices                      [protocol.MarketsMax][]uint64
	blockCount, blocksPerSample uint64
}

func newPriceHistory(genesis *protocol.Genesis) *priceHistory {
	history := &priceHistory{blocksPerSample: genesis.Profile().CountBlocks(priceSampleIntervalMs)}
	for index, market := range genesis.Markets {
		history.openMarket(index, market.InitialPrice)
	}
	return history
}

// openMarket does nothing for a market that is open.
func (h *priceHistory) openMarket(market int, price uint64) {
	if h.prices[market] == nil {
		h.prices[market] = slices.Repeat([]uint64{price}, priceSampleCount)
	}
}

func (h *priceHistory) closeMarket(market int) { h.prices[market] = nil }

// addPrices takes the prices of the next block. The last block of a sample replaces the others.
func (h *priceHistory) addPrices(references [protocol.MarketsMax]uint64) {
	for market, prices := range &h.prices {
		if prices != nil {
			prices[h.blockCount/h.blocksPerSample%priceSampleCount] = references[market]
		}
	}
	h.blockCount++
}

func (h *priceHistory) computeMedian(market int) uint64 {
	return slices.Sorted(slices.Values(h.prices[market]))[priceSampleCount/2]
}

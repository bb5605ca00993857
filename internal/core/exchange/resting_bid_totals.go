package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// restingBidTotals tracks what remains of the bids that rested at the start of one block. The zero value has no bid.
type restingBidTotals struct {
	lastSequence uint64
	// amounts has their coins by market. Each order can contribute one base unit of rounding error.
	amounts [protocol.MarketsMax]uint64
}

func (s *State) captureRestingBidTotals() restingBidTotals {
	totals := restingBidTotals{lastSequence: s.orderCount}
	for market := range protocol.MarketID(len(s.markets)) {
		totals.amounts[market] = s.book.SumBidValues(market, s.markets[market].tokenScale)
	}
	return totals
}

func (c *restingBidTotals) containsOrder(order *book.Order) bool {
	return order.Side == protocol.Buy && order.Sequence <= c.lastSequence
}

// recordRelease subtracts amount, which order no longer holds, if order is one of the bids.
func (c *restingBidTotals) recordRelease(order *book.Order, amount uint64) {
	if c.containsOrder(order) {
		c.amounts[order.Market] -= min(c.amounts[order.Market], amount)
	}
}

func (c *restingBidTotals) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, c.lastSequence)
	for _, amount := range c.amounts {
		buffer = codec.AppendUint(buffer, amount)
	}
	return buffer
}

func readRestingBidTotals(reader *codec.Reader) restingBidTotals {
	totals := restingBidTotals{lastSequence: reader.ReadUint()}
	for market := range totals.amounts {
		totals.amounts[market] = reader.ReadUint()
	}
	return totals
}

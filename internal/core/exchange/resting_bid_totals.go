package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// restingBidTotals tracks what remains of the bids without a stop that rested at the start of one block. The zero value has no bid.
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
	return order.Side == protocol.Buy && order.Sequence <= c.lastSequence && !order.HasStop()
}

// recordRelease subtracts amount, which order no longer holds, if order is one of the bids.
func (c *restingBidTotals) recordRelease(order *book.Order, amount uint64) {
	if c.containsOrder(order) {
		c.amounts[order.Market] -= min(c.amounts[order.Market], amount)
	}
}

// bidReleaseLog holds what recordBidRelease has overwritten within runAtomically.
type bidReleaseLog struct {
	entries []bidRelease
	// depth is the number of running calls of runAtomically.
	depth int
}

type bidRelease struct {
	agedAmount, earlierAmount uint64
	market                    protocol.MarketID
}

// begin returns the argument of revertBidReleases.
func (l *bidReleaseLog) begin() (length int) {
	l.depth++
	return len(l.entries)
}

func (l *bidReleaseLog) end() {
	if l.depth--; l.depth == 0 {
		l.entries = l.entries[:0]
	}
}

// recordBidRelease subtracts amount, which order no longer holds, from the aged and the earlier bids.
func (x *executor) recordBidRelease(order *book.Order, amount uint64) {
	earlierBids := &x.restrictions.earlierBids
	if !earlierBids.containsOrder(order) {
		return
	}
	if log := &x.bidReleases; log.depth > 0 {
		log.entries = append(log.entries, bidRelease{x.agedBids.amounts[order.Market], earlierBids.amounts[order.Market], order.Market})
	}
	x.agedBids.recordRelease(order, amount)
	earlierBids.recordRelease(order, amount)
}

func (x *executor) revertBidReleases(length int) {
	for _, entry := range slices.Backward(x.bidReleases.entries[length:]) {
		x.agedBids.amounts[entry.market], x.restrictions.earlierBids.amounts[entry.market] = entry.agedAmount, entry.earlierAmount
	}
	x.bidReleases.entries = x.bidReleases.entries[:length]
}

func (c *restingBidTotals) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, c.lastSequence)
	for _, amount := range c.amounts[:protocol.PrimaryMarketsMax] {
		buffer = codec.AppendUint(buffer, amount)
	}
	return buffer
}

func readRestingBidTotals(reader *codec.Reader) restingBidTotals {
	totals := restingBidTotals{lastSequence: reader.ReadUint()}
	for market := range protocol.PrimaryMarketsMax {
		totals.amounts[market] = reader.ReadUint()
	}
	return totals
}

// appendLaterAmounts appends the amounts that appendTo omits.
func (c *restingBidTotals) appendLaterAmounts(buffer []byte, marketCount int) []byte {
	for market := protocol.PrimaryMarketsMax; market < marketCount; market++ {
		buffer = codec.AppendUint(buffer, c.amounts[market])
	}
	return buffer
}

func (c *restingBidTotals) readLaterAmounts(reader *codec.Reader, marketCount int) {
	for market := protocol.PrimaryMarketsMax; market < marketCount; market++ {
		c.amounts[market] = reader.ReadUint()
	}
}

package pricefeed

import (
	"math"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

// rank orders the prices of one side from best to worst: an ask's price, or a bid's negated price.
type rank int64

// worstPrices is indexed by side.
var worstPrices = [2]uint64{protocol.Buy: 1, protocol.Sell: protocol.AmountMax}

func computeRank(side protocol.Side, price uint64) rank {
	if side == protocol.Buy {
		return -rank(price)
	}
	return rank(price)
}

// bookChange is a quantity that one transaction added to a price level or, if negative, removed from it.
type bookChange struct {
	transactionIndex int32
	rank             rank
	quantity         int64
}

// triggersIndex is the transactionIndex of the changes from a block's first trigger on. With that of event.NoCause, a triggered
// order would count as the replacement of one that closed before the block's transactions, although none of them could take either.
const triggersIndex = math.MaxInt32

// blockChanges holds one block's changes.
type blockChanges struct {
	// bySide is indexed by market and side, and each list is in execution order.
	bySide [protocol.MarketsMax][2][]bookChange
	depth  exchange.DepthReader
}

// loadBlock replaces the content of c and reuses its memory.
func (c *blockChanges) loadBlock(block *event.Block) {
	for market := range c.bySide {
		for side := range c.bySide[market] {
			c.bySide[market][side] = c.bySide[market][side][:0]
		}
	}
	trades, hasTriggers := block.Trades, false
	for index := range block.Orders {
		order := &block.Orders[index]
		transactionIndex := order.Cause.TransactionIndex
		if hasTriggers = hasTriggers || order.Reason == protocol.ReasonTriggered; hasTriggers {
			transactionIndex = triggersIndex
		}
		// The cause would not identify the taker: a triggered stop shares its own with the expiries at the start of the block.
		for ; len(trades) > 0 && trades[0].Taker.OrderSequence == order.Sequence; trades = trades[1:] {
			trade := &trades[0]
			c.addChange(transactionIndex, trade.Market, trade.TakerSide.Opposite(), trade.Price, -int64(trade.Quantity))
		}
		switch {
		case order.Type == protocol.StopOrder: // Nobody can take it.
		case order.IsNew && order.Status == event.OrderOpen:
			c.addChange(transactionIndex, order.Market, order.Side, order.Price, int64(order.Remaining))
		case !order.IsNew && order.Status == event.OrderCancelled:
			c.addChange(transactionIndex, order.Market, order.Side, order.Price, -int64(order.Remaining))
		case order.ReducedQuantity > 0:
			c.addChange(transactionIndex, order.Market, order.Side, order.Price, -int64(order.ReducedQuantity))
		}
	}
}

func (c *blockChanges) hasChanges(market protocol.MarketID) bool {
	return len(c.bySide[market][protocol.Buy])+len(c.bySide[market][protocol.Sell]) > 0
}

func (c *blockChanges) addChange(transactionIndex int32, market protocol.MarketID, side protocol.Side, price uint64, quantity int64) {
	c.bySide[market][side] = append(c.bySide[market][side], bookChange{transactionIndex, computeRank(side, price), quantity})
}

// findStandingPrice returns the best limit price at which a taker could have traded quantity with side
// before and after every transaction of the block. state is the state after the block.
//
// A quote that one transaction replaces therefore counts at the worse of its two prices. A quote that is
// absent between two transactions does not count, even if it is in the book at every block boundary.
func (c *blockChanges) findStandingPrice(
	state *exchange.State, market protocol.MarketID, side protocol.Side, quantity uint64,
) (price uint64, found bool) {
	state.ResetDepthReader(&c.depth, market, side)
	bestPrice, hasLevel := c.depth.FindBestPrice()
	if !hasLevel {
		return 0, false
	}
	history := sideHistory{depth: &c.depth, changes: c.bySide[market][side]}
	return history.searchPrice(computeRank(side, bestPrice), computeRank(side, worstPrices[side]), quantity)
}

// sideHistory is one side of a market during one block.
type sideHistory struct {
	// depth has the price levels after the block.
	depth   *exchange.DepthReader
	changes []bookChange
}

func (r rank) getPrice() uint64 { return uint64(max(r, -r)) }

// searchPrice returns the first price from best to worst up to which quantity stood.
func (h *sideHistory) searchPrice(best, worst rank, quantity uint64) (price uint64, found bool) {
	// The result is usually within a few ticks of best, and each probe can read every change.
	first, last := best, best
	for !h.hasStandingQuantity(last, quantity) {
		if last >= worst {
			return 0, false
		}
		first, last = last+1, best+min(4*(last+1-best), worst-best)
	}
	limit := first + rank(sort.Search(int(last-first), func(offset int) bool {
		return h.hasStandingQuantity(first+rank(offset), quantity)
	}))
	return limit.getPrice(), true
}

// hasStandingQuantity reports whether the levels up to limit held a positive quantity at every
// transaction boundary. It starts after the block and reverts the changes.
func (h *sideHistory) hasStandingQuantity(limit rank, quantity uint64) bool {
	const summedQuantityMax = 4 * protocol.AmountMax // No supply bounds the bids at a low price.
	surplus := int64(min(h.depth.SumQuantity(limit.getPrice()), summedQuantityMax)) - int64(quantity)
	for end := len(h.changes); end > 0 && surplus >= 0; {
		transactionIndex := h.changes[end-1].transactionIndex
		for ; end > 0 && h.changes[end-1].transactionIndex == transactionIndex; end-- {
			if change := &h.changes[end-1]; change.rank <= limit {
				surplus -= change.quantity
			}
		}
	}
	return surplus >= 0
}

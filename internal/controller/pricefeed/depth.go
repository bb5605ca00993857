package pricefeed

import (
	"math"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

// searchLevelCounts bounds each reading of the book. A search takes the next count only if too little of the
// last reading stood for the whole block.
var searchLevelCounts = []int{128, 1_024, 8_192, math.MaxInt}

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
	// levelBuffer is reused, because a book of dust makes every block read all of its levels.
	levelBuffer []exchange.Level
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
	for _, levelCountMax := range searchLevelCounts {
		levels := state.ReadDepth(c.levelBuffer, market, side, levelCountMax)
		c.levelBuffer = levels
		var total uint64
		for index := range levels {
			total += min(levels[index].Quantity, protocol.AmountMax)
			levels[index].Quantity = total
		}
		isComplete := len(levels) < levelCountMax
		history := sideHistory{side: side, levels: levels, changes: c.bySide[market][side]}
		// The search must end at the last level that was read. It would revert a placement beyond that level
		// without having counted the order, and so subtract it from the better quotes.
		worst := computeRank(side, worstPrices[side])
		if !isComplete {
			worst = computeRank(side, levels[len(levels)-1].Price)
		}
		if history.hasStandingQuantity(worst, quantity) {
			return history.searchPrice(worst, quantity), true
		}
		if isComplete {
			break
		}
	}
	return 0, false
}

// sideHistory is one side of a market during one block.
type sideHistory struct {
	side protocol.Side
	// levels holds the best price levels after the block, best first. Each Quantity includes the better levels.
	levels  []exchange.Level
	changes []bookChange
}

// searchPrice returns the best price up to which quantity stood, given that it stood up to worst.
func (h *sideHistory) searchPrice(worst rank, quantity uint64) uint64 {
	best := computeRank(h.side, h.levels[0].Price)
	// The result is usually within a few ticks of best, and each probe reads every change.
	width := rank(1)
	for best+width < worst && !h.hasStandingQuantity(best+width, quantity) {
		width *= 16
	}
	limit := best + rank(sort.Search(int(min(width, worst-best)), func(offset int) bool {
		return h.hasStandingQuantity(best+rank(offset), quantity)
	}))
	return uint64(max(limit, -limit))
}

// hasStandingQuantity reports whether the levels up to limit held a positive quantity at every
// transaction boundary. It starts after the block and reverts the changes.
func (h *sideHistory) hasStandingQuantity(limit rank, quantity uint64) bool {
	surplus := -int64(quantity)
	if count := sort.Search(len(h.levels), func(index int) bool { return computeRank(h.side, h.levels[index].Price) > limit }); count > 0 {
		surplus += int64(h.levels[count-1].Quantity)
	}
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

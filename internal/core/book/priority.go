package book

import (
	"iter"
	"math"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// Level summarizes the resting orders at one price.
type Level struct {
	Price uint64
	// Quantity is the sum of their remainders, saturated at 2^64-1.
	Quantity   uint64
	OrderCount int
}

// FindBest returns the oldest order at the best price of one side of a market, or NoSlot.
func (b *Book) FindBest(market protocol.MarketID, side protocol.Side) Slot {
	return b.findBestUpToRank(market, side, math.MaxUint64)
}

// FindBestWithin is FindBest among the orders whose price is limitPrice or better.
func (b *Book) FindBestWithin(market protocol.MarketID, side protocol.Side, limitPrice uint64) Slot {
	return b.findBestUpToRank(market, side, computeRank(side, limitPrice))
}

func (b *Book) findBestUpToRank(market protocol.MarketID, side protocol.Side, rankMax uint64) Slot {
	if id, found := b.levels.ladders[market][side].findFirst(rankMax); found {
		return b.levels.get(id).oldest
	}
	return NoSlot
}

// FindWorst returns the newest order at the worst price of one side of a market, or NoSlot.
func (b *Book) FindWorst(market protocol.MarketID, side protocol.Side) Slot {
	return b.findNewestOfLast(b.levels.ladders[market][side].flush().listBelow(math.MaxUint64))
}

// FindNextBetter returns the order that trades immediately before the one in slot, or NoSlot.
func (b *Book) FindNextBetter(slot Slot) Slot {
	node := b.getNode(slot)
	if node.inLevel.older != NoSlot {
		return node.inLevel.older
	}
	ids := b.levels.ladders[node.Market][node.Side].flush().listBelow(computeRank(node.Side, node.Price))
	if len(ids)%levelsPerPrefetch == 0 { // Callers usually continue to the better levels.
		b.prefetchNewest(new(dense.PrefetchQueue), ids[max(0, len(ids)-levelsPerPrefetch):])
	}
	return b.findNewestOfLast(ids)
}

func (b *Book) findNewestOfLast(ids []levelID) Slot {
	if len(ids) == 0 {
		return NoSlot
	}
	return b.levels.get(ids[len(ids)-1]).newest
}

// AppendNextBetter appends the order in slot and the results of FindNextBetter, until slots is full or the side ends.
func (b *Book) AppendNextBetter(slots []Slot, slot Slot) []Slot {
	var ids []levelID
	for slot != NoSlot && len(slots) < cap(slots) {
		slots = append(slots, slot)
		node := b.getNode(slot)
		if slot = node.inLevel.older; slot != NoSlot {
			continue
		}
		if len(ids) == 0 {
			ids = b.levels.ladders[node.Market][node.Side].flush().listBelow(computeRank(node.Side, node.Price))
			ids = ids[max(0, len(ids)-PrefetchCountMax):]
			b.prefetchNewest(new(dense.PrefetchQueue), ids)
		}
		if last := len(ids) - 1; last >= 0 {
			slot, ids = b.levels.get(ids[last]).newest, ids[:last]
		}
	}
	return slots
}

// SumBidValues returns the sum of price times remainder over the bids of market that have no stop, divided by tokenScale
// and saturated at 2^64-1.
func (b *Book) SumBidValues(market protocol.MarketID, tokenScale uint64) uint64 {
	return b.levels.bidValues[market].divide(tokenScale)
}

// ScanByPriority iterates over one side of a market from the best order to the worst. The book
// must not be modified meanwhile.
func (b *Book) ScanByPriority(market protocol.MarketID, side protocol.Side) iter.Seq[*Order] {
	return func(yield func(*Order) bool) {
		for id := range b.levels.ladders[market][side].flush().all() {
			for slot := b.levels.get(id).oldest; slot != NoSlot; slot = b.getNode(slot).inLevel.newer {
				if !yield(b.Get(slot)) {
					return
				}
			}
		}
	}
}

// GetDepth returns the best levelCountMax levels of one side of a market, best first. It reads many levels on every core.
func (b *Book) GetDepth(market protocol.MarketID, side protocol.Side, levelCountMax int) []Level {
	const pagesPerTask = 64
	pages := b.levels.ladders[market][side].flush().pages
	// pageEnds has the number of levels that are read up to the end of each page.
	pageEnds, levelCount := make([]int, 0, pagesPerTask), 0
	for index := 0; index < len(pages) && levelCount < levelCountMax; index++ {
		levelCount = min(levelCountMax, levelCount+pages[index].length)
		pageEnds = append(pageEnds, levelCount)
	}
	depth := make([]Level, levelCount)
	dense.ProcessInParallel(len(pageEnds), pagesPerTask, func(first, end int) {
		var queue dense.PrefetchQueue
		for index := first; index < end; index++ {
			offset := 0
			if index > 0 {
				offset = pageEnds[index-1]
			}
			ids := pages[index].ids[:pageEnds[index]-offset]
			b.levels.prefetchLevels(&queue, ids)
			for position, id := range ids {
				level := b.levels.get(id)
				depth[offset+position] = Level{Price: level.price, Quantity: level.quantity.saturate(), OrderCount: int(level.orderCount)}
			}
		}
	})
	return depth
}

// appendToLevel makes the order in slot the newest at its price.
func (b *Book) appendToLevel(slot Slot, order *Order) {
	if order.hasLevel() {
		id := b.levels.findOrCreate(order)
		b.linkToLevel(slot, order, id, links{older: b.levels.get(id).newest})
	}
}

func (b *Book) linkToLevel(slot Slot, order *Order, id levelID, neighbours links) {
	node, level := b.getNode(slot), b.levels.get(id)
	node.level, node.inLevel = id, neighbours
	b.setLevelNeighbours(level, neighbours, slot, slot)
	b.levels.adjustQuantity(id, order, order.Remaining, 0)
	level.orderCount++
}

func (b *Book) unlinkFromLevel(slot Slot, order *Order) {
	if !order.hasLevel() {
		return
	}
	node := b.getNode(slot)
	level := b.levels.get(node.level)
	b.setLevelNeighbours(level, node.inLevel, node.inLevel.newer, node.inLevel.older)
	b.levels.adjustQuantity(node.level, order, 0, order.Remaining)
	level.orderCount--
	if level.orderCount == 0 {
		b.levels.markEmptied(node.level, order)
	}
}

// setLevelNeighbours sets the successor of the older neighbour and the predecessor of the newer one.
func (b *Book) setLevelNeighbours(level *level, neighbours links, successor, predecessor Slot) {
	if older := neighbours.older; older != NoSlot {
		b.getNode(older).inLevel.newer = successor
	} else {
		level.oldest = successor
	}
	if newer := neighbours.newer; newer != NoSlot {
		b.getNode(newer).inLevel.older = predecessor
	} else {
		level.newest = predecessor
	}
}

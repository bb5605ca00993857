package book

import (
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// levelsPerPrefetch levels are loaded at once by the loops that visit many.
const levelsPerPrefetch = 16

// levelID is an index into levelTable.levels. No result depends on its value.
type levelID uint32

type levelKey struct {
	price uint64
	// ladder identifies the market and the side.
	ladder uint64
}

func (k levelKey) computeHash() dense.KeyHash { return dense.HashWords(k.price, k.ladder) }

func newLevelKey(market protocol.MarketID, side protocol.Side, price uint64) levelKey {
	return levelKey{price, uint64(market)<<8 | uint64(side)}
}

func (o *Order) getLevelKey() levelKey { return newLevelKey(o.Market, o.Side, o.Price) }

// level is the queue of the orders at one price on one side of one market.
type level struct {
	levelKey
	// quantity has 128 bits, because no supply bounds the sum of bids at a low price.
	quantity       wideSum
	oldest, newest Slot
	orderCount     uint32
	wasEmptied     bool
	_              [16]byte // A level fills one cache line.
}

// levelTable holds the price levels of all markets.
type levelTable struct {
	levels  dense.Array[level]
	freeIDs []levelID
	idByKey dense.Index[levelKey]
	// ladders maps computeRank(price) to the level, for each market and side.
	ladders [][2]deferredLadder
	// bidValues sums price times remainder over the bids of each market that have no stop.
	bidValues      [protocol.MarketsMax]wideSum
	changedMarkets MarketSet
	// emptiedIDs lists the levels whose wasEmptied is set. Such a level leaves its ladder at once, but keeps its id
	// until FinishModifications, which can prefetch the index entries. A level that is filled again by then keeps its entry.
	emptiedIDs []levelID
}

func newLevelTable(marketCount int) *levelTable {
	table := &levelTable{ladders: make([][2]deferredLadder, marketCount)}
	table.idByKey = dense.NewIndex(func(id uint32) levelKey { return table.get(levelID(id)).levelKey }, levelKey.computeHash)
	return table
}

// computeRank returns a key that is lower for a better price.
func computeRank(side protocol.Side, price uint64) uint64 {
	if side == protocol.Buy {
		return ^price
	}
	return price
}

func (t *levelTable) get(id levelID) *level { return t.levels.At(int(id)) }

// findOrCreate returns the level for order, which the caller must link to it.
func (t *levelTable) findOrCreate(order *Order) levelID {
	position, found := t.idByKey.Find(order.getLevelKey())
	id := levelID(position)
	if !found {
		id = t.allocate(order.getLevelKey())
	}
	if t.get(id).orderCount == 0 {
		t.toggleInLadder(id, order)
	}
	return id
}

func (t *levelTable) allocate(key levelKey) levelID {
	id := levelID(t.levels.Len())
	if last := len(t.freeIDs) - 1; last >= 0 {
		if last%levelsPerPrefetch == 0 {
			t.prefetchFreeLevels(last)
		}
		id = t.freeIDs[last]
		t.freeIDs = t.freeIDs[:last]
	}
	t.levels.Extend(int(id) + 1)
	*t.get(id) = level{levelKey: key}
	t.idByKey.Insert(key, uint32(id))
	return id
}

// prefetchFreeLevels loads the levels that allocate takes after the one at position in freeIDs.
func (t *levelTable) prefetchFreeLevels(position int) {
	t.prefetchLevels(new(dense.PrefetchQueue), t.freeIDs[max(0, position-levelsPerPrefetch):position])
}

// adjustQuantity changes the total quantity of the level of order.
func (t *levelTable) adjustQuantity(id levelID, order *Order, added, subtracted uint64) {
	t.get(id).quantity.adjust(1, added, subtracted)
	t.changedMarkets.Add(order.Market)
	t.ladders[order.Market][order.Side].sums.recordChange(order, added, subtracted)
	if order.Side == protocol.Buy && !order.HasStop() {
		t.bidValues[order.Market].adjust(order.Price, added, subtracted)
	}
}

// markEmptied removes the level of order, which was its last, from its ladder.
func (t *levelTable) markEmptied(id levelID, order *Order) {
	t.toggleInLadder(id, order)
	if level := t.get(id); !level.wasEmptied {
		level.wasEmptied = true
		t.emptiedIDs = append(dense.Reserve(t.emptiedIDs), id)
	}
}

func (t *levelTable) toggleInLadder(id levelID, order *Order) {
	t.ladders[order.Market][order.Side].toggle(computeRank(order.Side, order.Price), id)
}

func (t *levelTable) flushLadders() {
	var tasks []func()
	toggleCount := 0
	for market := range t.ladders {
		for side := range t.ladders[market] {
			if levels := &t.ladders[market][side]; levels.countToggles() > 0 {
				tasks, toggleCount = append(tasks, levels.applyToggles), toggleCount+levels.countToggles()
			}
		}
	}
	dense.RunTasks(toggleCount, tasks...)
}

// CountUnfinished returns the number of levels and stops that FinishModifications would visit.
func (b *Book) CountUnfinished() int { return len(b.levels.emptiedIDs) + b.stops.changes.Len() }

// FinishModifications must follow any modification before queries run concurrently, because until then a query may update
// a ladder. It also frees the levels without orders. No result depends on it, and it may run concurrently with ComputeRoot.
func (b *Book) FinishModifications() {
	dense.RunTasks(b.CountUnfinished(), b.levels.flushLadders, b.levels.freeEmptyLevels,
		func() { b.stops.flushTriggers() }, func() { b.stops.buys.flush() })
}

func (t *levelTable) freeEmptyLevels() {
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, len(t.emptiedIDs),
		func(index int) { dense.Prefetch(&queue, t.get(t.emptiedIDs[index])) },
		func(index int) {
			if level := t.get(t.emptiedIDs[index]); level.orderCount == 0 {
				t.idByKey.Prefetch(&queue, level.computeHash())
			}
		},
		func(index int) {
			id := t.emptiedIDs[index]
			level := t.get(id)
			level.wasEmptied = false
			if level.orderCount == 0 {
				t.idByKey.Delete(level.levelKey, uint32(id))
				t.freeIDs = append(dense.Reserve(t.freeIDs), id)
			}
		})
	t.emptiedIDs = t.emptiedIDs[:0]
}

package book

import (
	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// levelID is an index into levelTable.levels. No result depends on its value.
type levelID uint32

type levelKey struct {
	price uint64
	// ladder identifies the market and the side. It is as wide as price, so that the key has no
	// padding and is hashed in one step.
	ladder uint64
}

func (o *Order) getLevelKey() levelKey {
	return levelKey{o.Price, uint64(o.Market)<<8 | uint64(o.Side)}
}

// level is the queue of the orders at one price on one side of one market.
type level struct {
	levelKey
	// quantity has 128 bits, because no supply bounds the sum of bids at a low price.
	quantity       wideSum
	oldest, newest Slot
	orderCount     uint32
	// changeNumber is 1 plus the level's index in levelTable.changes, or 0 if it has not changed.
	changeNumber uint32
}

// levelTable holds the price levels of all markets and tracks which of them change.
type levelTable struct {
	levels  dense.Array[level]
	freeIDs []levelID
	idByKey dense.Index[levelKey]
	// ladders maps computeRank(price) to the level, for each market and side.
	ladders [][2]btree.Map[uint64, levelID]
	// bidValues sums price times remainder over the bids of each market.
	bidValues [protocol.MarketsMax]wideSum
	changes   []event.Level
	// changedIDs lists the levels whose changeNumber may be set.
	changedIDs []levelID
	// deleted keeps the changeNumber of each deleted level, so that a level that is created again
	// at the same price is reported once.
	deleted map[levelKey]uint32
}

func newLevelTable(marketCount int) *levelTable {
	table := &levelTable{ladders: make([][2]btree.Map[uint64, levelID], marketCount), deleted: map[levelKey]uint32{}}
	table.idByKey = dense.NewIndex(func(id uint32) levelKey { return table.get(levelID(id)).levelKey })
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

func (t *levelTable) findOrCreate(order *Order) levelID {
	key := order.getLevelKey()
	if id, found := t.idByKey.Find(key); found {
		return levelID(id)
	}
	id := levelID(t.levels.Len())
	if last := len(t.freeIDs) - 1; last >= 0 {
		id = t.freeIDs[last]
		t.freeIDs = t.freeIDs[:last]
	}
	t.levels.Extend(int(id) + 1)
	*t.get(id) = level{levelKey: key, changeNumber: t.deleted[key]}
	t.changedIDs = append(t.changedIDs, id)
	t.idByKey.Insert(key, uint32(id))
	t.ladders[order.Market][order.Side].Set(computeRank(order.Side, order.Price), id)
	return id
}

// deleteLevel removes the level whose last order was lastNode.
func (t *levelTable) deleteLevel(lastNode *node) {
	id, key := lastNode.level, lastNode.getLevelKey()
	t.ladders[lastNode.Market][lastNode.Side].Delete(computeRank(lastNode.Side, lastNode.Price))
	t.idByKey.Delete(key, uint32(id))
	t.deleted[key] = t.get(id).changeNumber
	t.freeIDs = append(t.freeIDs, id)
}

// adjustQuantity changes the total quantity of the level of node and records the change.
func (t *levelTable) adjustQuantity(node *node, added, subtracted uint64) {
	level := t.get(node.level)
	level.quantity.adjust(1, added, subtracted)
	if node.Side == protocol.Buy {
		t.bidValues[node.Market].adjust(node.Price, added, subtracted)
	}
	if level.changeNumber == 0 {
		t.changes = append(t.changes, event.Level{Market: node.Market, Side: node.Side, Price: node.Price})
		t.changedIDs = append(t.changedIDs, node.level)
		level.changeNumber = uint32(len(t.changes))
	}
	t.changes[level.changeNumber-1].Quantity = level.quantity.saturate()
}

// DrainLevelChanges returns the current quantity of each level that was modified since the
// previous call, in the order of their first modification.
func (b *Book) DrainLevelChanges() []event.Level {
	table := b.levels
	for _, id := range table.changedIDs {
		table.get(id).changeNumber = 0
	}
	changes := append([]event.Level(nil), table.changes...)
	table.changes, table.changedIDs = table.changes[:0], table.changedIDs[:0]
	clear(table.deleted)
	return changes
}

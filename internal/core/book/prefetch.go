package book

import (
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// Prediction describes the memory that one operation will probably touch. A wrong prediction costs
// only time. The zero value predicts nothing.
//
// An operation follows three dependent references into hundreds of megabytes: key to index entry,
// entry to record, record to neighbours. PrefetchEntries, PrefetchRecords and PrefetchNeighbours each
// start loading one of them, so the caller runs them in that order with other work in between.
type Prediction struct {
	removedHash dense.KeyHash
	removedSlot Slot
	account     AccountID

	insertedHash, levelHash dense.KeyHash
	level                   levelID
	market                  protocol.MarketID
	hasLevel                bool
}

// AddRemoval predicts the removal of account's order id.
func (p *Prediction) AddRemoval(account AccountID, id uint64) {
	p.account, p.removedHash = account, dense.ComputeHash(orderKey{uint64(account), id})
}

// AddInsertion predicts the insertion of account's request, which need not be valid.
func (p *Prediction) AddInsertion(account AccountID, request *protocol.PlaceOrder) {
	order := Order{Account: account, ID: request.ID, Market: request.Market, Side: request.Side, Price: request.Price}
	p.insertedHash = dense.ComputeHash(order.getKey())
	p.levelHash = dense.ComputeHash(order.getLevelKey())
	p.account, p.market = account, request.Market
}

// PrefetchEntries loads the index entries of p.
func (b *Book) PrefetchEntries(p *Prediction) {
	if p.removedHash != 0 {
		b.slotByID.Prefetch(p.removedHash)
	}
	if p.insertedHash != 0 {
		b.slotByID.Prefetch(p.insertedHash)
		b.levels.idByKey.Prefetch(p.levelHash)
	}
	b.accounts.lists.PrefetchHeaders(int(p.account), 1)
}

// PrefetchRecords loads the account's lists, the removed order and the level of the inserted one.
func (b *Book) PrefetchRecords(p *Prediction) {
	b.PrefetchAccountLists(p.account)
	if slot, found := b.slotByID.Predict(p.removedHash); found {
		p.removedSlot = Slot(slot)
		dense.Prefetch(b.getNode(p.removedSlot))
	}
	if id, found := b.levels.idByKey.Predict(p.levelHash); found {
		p.level, p.hasLevel = levelID(id), true
		dense.Prefetch(b.levels.get(p.level))
	}
}

// PrefetchNeighbours loads the list elements that the removal and the insertion relink.
func (b *Book) PrefetchNeighbours(p *Prediction) {
	if removed := b.getNode(p.removedSlot); !removed.isEmpty() {
		dense.Prefetch(&b.getNode(removed.inLevel.older).inLevel)
		dense.Prefetch(&b.getNode(removed.inLevel.newer).inLevel)
		dense.Prefetch(&b.getNode(removed.inAccount.older).inAccount)
		dense.Prefetch(&b.getNode(removed.inAccount.newer).inAccount)
		dense.Prefetch(b.levels.get(removed.level))
	}
	if p.insertedHash != 0 {
		dense.Prefetch(&b.getNode(b.FindNewest(p.account, p.market)).inAccount)
	}
	if p.hasLevel {
		dense.Prefetch(&b.getNode(b.levels.get(p.level).newest).inLevel)
	}
}

// PrefetchRemoval and then PrefetchAccountLists load everything that removing the order in slot modifies.
func (b *Book) PrefetchRemoval(slot Slot) {
	b.slotByID.Prefetch(dense.ComputeHash(b.Get(slot).getKey()))
	b.accounts.lists.PrefetchHeaders(int(b.Get(slot).Account), 1)
	b.PrefetchNeighbours(&Prediction{removedSlot: slot})
}

// PrefetchAccountLists loads the ends of the lists of account's orders.
func (b *Book) PrefetchAccountLists(account AccountID) { b.accounts.lists.PrefetchValues(int(account)) }

// PredictMakers returns the two orders that trade after the best one of side, or NoSlot, and loads the third
// and the level after its own. If it precedes each removal of the best order, it reads only loaded memory.
func (b *Book) PredictMakers(market protocol.MarketID, side protocol.Side) (first, second Slot) {
	var slots [4]Slot
	count := 0
	for id := range b.levels.ladders[market][side].all() {
		if count == len(slots) {
			dense.Prefetch(b.levels.get(id))
			break
		}
		slots[count] = b.levels.get(id).oldest
		for count++; count < len(slots) && b.getNode(slots[count-1]).inLevel.newer != NoSlot; count++ {
			slots[count] = b.getNode(slots[count-1]).inLevel.newer
		}
	}
	dense.Prefetch(b.getNode(slots[3]))
	return slots[1], slots[2]
}

// prefetchLevels loads what FreeEmptyLevels reads for each of ids.
func (t *levelTable) prefetchLevels(ids []levelID) {
	for _, id := range ids {
		dense.Prefetch(t.get(id))
	}
	for _, id := range ids {
		if level := t.get(id); level.orderCount == 0 {
			t.idByKey.Prefetch(dense.ComputeHash(level.levelKey))
		}
	}
}

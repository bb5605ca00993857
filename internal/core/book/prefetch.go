package book

import (
	"math"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// Prediction describes the memory that one operation will probably touch. A wrong prediction costs
// only time. The zero value predicts nothing.
//
// An operation follows three dependent references into hundreds of megabytes: key to index entry,
// entry to record, record to neighbours. PrefetchEntries, PrefetchRecords and PrefetchNeighbours each
// queue one of them, so the caller runs each for a batch of operations, and flushes the queue before the next.
type Prediction struct {
	removedHash dense.KeyHash
	removedSlot Slot
	account     AccountID

	insertedHash, levelHash dense.KeyHash
	level                   levelID
	market                  protocol.MarketID
	hasLevel, isLadder      bool
}

// AddRemoval predicts the removal of account's order id.
func (p *Prediction) AddRemoval(account AccountID, id uint64) {
	p.account, p.removedHash = account, orderKey{uint64(account), id}.computeHash()
}

// AddInsertion predicts the insertion of account's request, which need not be valid.
func (p *Prediction) AddInsertion(account AccountID, request *protocol.PlaceOrder) {
	p.insertedHash = orderKey{uint64(account), request.ID}.computeHash()
	p.levelHash = newLevelKey(request.Market, request.Side, request.Price).computeHash()
	p.account, p.market = account, request.Market
}

// AddLadder predicts a visit of account's orders in market.
func (p *Prediction) AddLadder(account AccountID, market protocol.MarketID) {
	p.account, p.market, p.isLadder = account, market, true
}

// PrefetchEntries loads the index entries of p.
func (b *Book) PrefetchEntries(queue *dense.PrefetchQueue, p *Prediction) {
	if p.removedHash != 0 {
		b.slotByID.Prefetch(queue, p.removedHash)
	}
	if p.insertedHash != 0 {
		b.slotByID.Prefetch(queue, p.insertedHash)
		b.levels.idByKey.Prefetch(queue, p.levelHash)
	}
	b.PrefetchAccountHeader(queue, p.account)
}

// PrefetchRecords loads the account's lists, the removed order and the level of the inserted one.
func (b *Book) PrefetchRecords(queue *dense.PrefetchQueue, p *Prediction) {
	b.PrefetchAccountLists(queue, p.account)
	if slot, found := b.slotByID.Predict(p.removedHash); found {
		p.removedSlot = Slot(slot)
		dense.Prefetch(queue, b.getNode(p.removedSlot))
		b.prefetchSlotRecords(queue, p.removedSlot)
	}
	if id, found := b.levels.idByKey.Predict(p.levelHash); found {
		p.level, p.hasLevel = levelID(id), true
		dense.Prefetch(queue, b.levels.get(p.level))
	}
}

// PrefetchNeighbours loads the list elements that the removal and the insertion relink.
func (b *Book) PrefetchNeighbours(queue *dense.PrefetchQueue, p *Prediction) {
	if removed := b.getNode(p.removedSlot); !removed.isEmpty() {
		b.prefetchLinkedNodes(queue, removed)
		b.prefetchLevelOf(queue, removed)
		if removed.ExpiryHeight != 0 && p.insertedHash != 0 { // The inserted order usually takes this slot.
			b.expiries.Prefetch(queue, int(p.removedSlot))
			b.expiryTimes.Prefetch(queue, int(p.removedSlot))
		}
	}
	if p.insertedHash != 0 {
		dense.Prefetch(queue, &b.getNode(b.FindNewest(p.account, p.market)).inAccount)
	}
	if p.isLadder {
		list := b.accounts.getList(p.account, p.market)
		b.PrefetchOrders(queue, []Slot{list.oldest, list.newest})
	}
	if p.hasLevel {
		dense.Prefetch(queue, &b.getNode(b.levels.get(p.level).newest).inLevel)
	}
}

// PrefetchCountMax is the number of orders whose cache misses one flush of a dense.PrefetchQueue overlaps.
const PrefetchCountMax = 32

// PrefetchQuotes loads what the insertion of up to PrefetchCountMax quotes modifies, except the lists of account. They have
// the market and the side of first, and consecutive ids from its id on. It flushes queue.
func (b *Book) PrefetchQuotes(queue *dense.PrefetchQueue, account AccountID, first *protocol.PlaceOrder, quotes []protocol.Quote) {
	b.PrefetchQuoteEntries(queue, account, first, quotes)
	for count, slot := 0, b.allocator.lowestEmpty; count < len(quotes) && int(slot) < len(b.sizes); count++ {
		dense.Prefetch(queue, b.getNode(slot))
		dense.Prefetch(queue, &b.sizes[slot])
		slot = b.allocator.findEmpty(slot + 1)
	}
	queue.Flush()
	ids := make([]levelID, 0, PrefetchCountMax)
	for _, quote := range quotes {
		if id, found := b.levels.idByKey.Predict(newLevelKey(first.Market, first.Side, quote.Price).computeHash()); found {
			ids = append(ids, levelID(id))
		}
	}
	b.prefetchNewest(queue, ids)
}

// PrefetchQuoteEntries is the first stage of PrefetchQuotes.
func (b *Book) PrefetchQuoteEntries(queue *dense.PrefetchQueue, account AccountID, first *protocol.PlaceOrder, quotes []protocol.Quote) {
	for index, quote := range quotes {
		b.levels.idByKey.Prefetch(queue, newLevelKey(first.Market, first.Side, quote.Price).computeHash())
		b.slotByID.Prefetch(queue, orderKey{uint64(account), first.ID + uint64(index)}.computeHash())
	}
}

// PrefetchOrders is the first stage of loading what the removal of slots modifies. PrefetchIndexEntries and PrefetchAccountLists follow.
func (b *Book) PrefetchOrders(queue *dense.PrefetchQueue, slots []Slot) {
	for _, slot := range slots {
		dense.Prefetch(queue, b.getNode(slot))
	}
}

// PrefetchIndexEntries loads the positions of the order in slot in the indexes.
func (b *Book) PrefetchIndexEntries(queue *dense.PrefetchQueue, slot Slot) {
	node := b.getNode(slot)
	b.slotByID.Prefetch(queue, node.getKey().computeHash())
	b.prefetchLevelOf(queue, node)
	b.prefetchLinkedNodes(queue, node)
	b.prefetchSlotRecords(queue, slot)
}

// prefetchSlotRecords loads what fillSlot and clearSlot modify besides the node.
func (b *Book) prefetchSlotRecords(queue *dense.PrefetchQueue, slot Slot) {
	b.allocator.prefetchSlot(queue, slot)
	dense.Prefetch(queue, &b.sizes[slot])
}

func (b *Book) prefetchLevelOf(queue *dense.PrefetchQueue, node *node) {
	if node.hasLevel() {
		dense.Prefetch(queue, b.levels.get(node.level))
	}
}

func (b *Book) prefetchLinkedNodes(queue *dense.PrefetchQueue, node *node) {
	for _, neighbour := range [...]Slot{node.inLevel.older, node.inLevel.newer, node.inAccount.older, node.inAccount.newer} {
		if neighbour != NoSlot {
			dense.Prefetch(queue, &b.getNode(neighbour).nodeLinks)
		}
	}
}

// PrefetchAccountHeader loads what PrefetchAccountLists reads.
func (b *Book) PrefetchAccountHeader(queue *dense.PrefetchQueue, account AccountID) {
	b.accounts.lists.PrefetchHeaders(queue, int(account), 1)
}

// PrefetchAccountLists loads the ends of the lists of account's orders.
func (b *Book) PrefetchAccountLists(queue *dense.PrefetchQueue, account AccountID) {
	b.accounts.lists.PrefetchValues(queue, int(account))
}

// AppendBest appends the orders of one side in priority order, until slots is full or has PrefetchCountMax more. It flushes queue.
// The result is only a prediction: before FinishModifications, it can lack new levels that are distant from the best one.
func (b *Book) AppendBest(queue *dense.PrefetchQueue, slots []Slot, market protocol.MarketID, side protocol.Side) []Slot {
	countMax := min(PrefetchCountMax, cap(slots)-len(slots))
	levels := &b.levels.ladders[market][side]
	levels.findFirst(math.MaxUint64)
	levels.near.applyTo(&levels.applied)
	ids := levels.applied.appendFirst(make([]levelID, 0, PrefetchCountMax), countMax)
	b.levels.prefetchLevels(queue, ids)
	orderCount := 0
	for index := 0; index < len(ids) && orderCount < countMax; index++ {
		level := b.levels.get(ids[index])
		dense.Prefetch(queue, b.getNode(level.oldest))
		orderCount += int(level.orderCount)
	}
	queue.Flush()
	for _, id := range ids {
		for slot := b.levels.get(id).oldest; slot != NoSlot; slot = b.getNode(slot).inLevel.newer {
			if slots, countMax = append(slots, slot), countMax-1; countMax == 0 {
				return slots
			}
		}
	}
	return slots
}

// prefetchNewest loads the newest order of each of ids, and flushes queue.
func (b *Book) prefetchNewest(queue *dense.PrefetchQueue, ids []levelID) {
	b.levels.prefetchLevels(queue, ids)
	for _, id := range ids {
		dense.Prefetch(queue, b.getNode(b.levels.get(id).newest))
	}
	queue.Flush()
}

// prefetchLevels loads ids, and flushes queue.
func (t *levelTable) prefetchLevels(queue *dense.PrefetchQueue, ids []levelID) {
	for _, id := range ids {
		dense.Prefetch(queue, t.get(id))
	}
	queue.Flush()
}

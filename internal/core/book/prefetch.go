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
// start loading one of them, so the caller runs each for a batch of operations before the next.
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
	p.account, p.removedHash = account, orderKey{uint64(account), id}.computeHash()
}

// AddInsertion predicts the insertion of account's request, which need not be valid.
func (p *Prediction) AddInsertion(account AccountID, request *protocol.PlaceOrder) {
	order := Order{Account: account, ID: request.ID, Market: request.Market, Side: request.Side, Price: request.Price}
	p.insertedHash = order.getKey().computeHash()
	p.levelHash = order.getLevelKey().computeHash()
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
		dense.Prefetch(&b.allocator.levels[0][slot/64])
	}
	if id, found := b.levels.idByKey.Predict(p.levelHash); found {
		p.level, p.hasLevel = levelID(id), true
		dense.Prefetch(b.levels.get(p.level))
	}
}

// PrefetchNeighbours loads the list elements that the removal and the insertion relink.
func (b *Book) PrefetchNeighbours(p *Prediction) {
	if removed := b.getNode(p.removedSlot); !removed.isEmpty() {
		b.prefetchLinkedNodes(removed)
		b.prefetchLevelOf(removed)
		if removed.ExpiryHeight != 0 && p.insertedHash != 0 { // The inserted order usually takes this slot.
			b.expiries.Prefetch(int(p.removedSlot))
			b.expiryTimes.Prefetch(int(p.removedSlot))
		}
	}
	if p.insertedHash != 0 {
		dense.Prefetch(&b.getNode(b.FindNewest(p.account, p.market)).inAccount)
	}
	if p.hasLevel {
		dense.Prefetch(&b.getNode(b.levels.get(p.level).newest).inLevel)
	}
}

// PrefetchCountMax is the number of orders whose cache misses one call of PrefetchRemovals overlaps.
const PrefetchCountMax = 32

// PrefetchRemovals loads everything that removing up to PrefetchCountMax orders modifies.
//
// A prefetch that misses the TLB blocks the processor until the page is found, unless others follow within a few instructions.
// So each structure has its own short loop (journal/mass-closures.md).
func (b *Book) PrefetchRemovals(slots []Slot) {
	for _, slot := range slots {
		dense.Prefetch(b.getNode(slot))
	}
	var hashes [PrefetchCountMax]dense.KeyHash
	for index, slot := range slots {
		hashes[index] = b.Get(slot).getKey().computeHash()
	}
	for _, hash := range hashes[:len(slots)] {
		b.slotByID.Prefetch(hash)
	}
	for _, slot := range slots {
		node := b.getNode(slot)
		b.accounts.lists.PrefetchHeaders(int(node.Account), 1)
		b.prefetchLevelOf(node)
	}
	for _, slot := range slots {
		b.prefetchLinkedNodes(b.getNode(slot))
	}
	for _, slot := range slots {
		b.PrefetchAccountLists(b.Get(slot).Account)
	}
}

func (b *Book) prefetchLevelOf(node *node) {
	if node.hasLevel() {
		dense.Prefetch(b.levels.get(node.level))
	}
}

func (b *Book) prefetchLinkedNodes(node *node) {
	for _, neighbour := range [...]Slot{node.inLevel.older, node.inLevel.newer, node.inAccount.older, node.inAccount.newer} {
		if neighbour != NoSlot {
			dense.Prefetch(&b.getNode(neighbour).nodeLinks)
		}
	}
}

// PrefetchAccountLists loads the ends of the lists of account's orders.
func (b *Book) PrefetchAccountLists(account AccountID) { b.accounts.lists.PrefetchValues(int(account)) }

// AppendBest appends the orders of one side in priority order, until slots is full or has PrefetchCountMax more.
func (b *Book) AppendBest(slots []Slot, market protocol.MarketID, side protocol.Side) []Slot {
	countMax := min(PrefetchCountMax, cap(slots)-len(slots))
	ids := b.levels.ladders[market][side].flush().appendFirst(make([]levelID, 0, PrefetchCountMax), countMax)
	for _, id := range ids {
		dense.Prefetch(b.levels.get(id))
	}
	orderCount := 0
	for index := 0; index < len(ids) && orderCount < countMax; index++ {
		level := b.levels.get(ids[index])
		dense.Prefetch(b.getNode(level.oldest))
		orderCount += int(level.orderCount)
	}
	for _, id := range ids {
		for slot := b.levels.get(id).oldest; slot != NoSlot; slot = b.getNode(slot).inLevel.newer {
			if slots, countMax = append(slots, slot), countMax-1; countMax == 0 {
				return slots
			}
		}
	}
	return slots
}

// prefetchNewest loads the newest order of each of ids.
func (b *Book) prefetchNewest(ids []levelID) {
	for _, id := range ids {
		dense.Prefetch(b.levels.get(id))
	}
	for _, id := range ids {
		dense.Prefetch(b.getNode(b.levels.get(id).newest))
	}
}

// prefetchLevels loads what FinishModifications reads for each of ids.
func (t *levelTable) prefetchLevels(ids []levelID) {
	for _, id := range ids {
		dense.Prefetch(t.get(id))
	}
	hashes := make([]dense.KeyHash, 0, levelsPerPrefetch)
	for _, id := range ids {
		if level := t.get(id); level.orderCount == 0 {
			hashes = append(hashes, level.computeHash())
		}
	}
	for _, hash := range hashes {
		t.idByKey.Prefetch(hash)
	}
}

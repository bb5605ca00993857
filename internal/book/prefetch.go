package book

import (
	"github.com/kaldera-market/kaldera/internal/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// The methods in this file only load memory into the CPU cache. Each one reads what the previous one
// loaded, so a caller runs one of them for many orders before it runs the next.

// PrefetchID loads the index entry of account's order id.
func (b *Book) PrefetchID(account AccountID, id uint64) dense.KeyHash {
	return b.slotByID.Prefetch(orderKey{uint64(account), id})
}

// PrefetchOrder loads the order for which PrefetchID returned hash, and returns its probable slot.
func (b *Book) PrefetchOrder(hash dense.KeyHash) Slot {
	slot, _ := b.slotByID.Predict(hash)
	dense.Prefetch(b.getNode(Slot(slot)))
	return Slot(slot)
}

// PrefetchNeighbours loads the links that removing the order in slot modifies.
func (b *Book) PrefetchNeighbours(slot Slot) {
	node := b.getNode(slot)
	dense.Prefetch(&b.getNode(node.inLevel.older).inLevel)
	dense.Prefetch(&b.getNode(node.inLevel.newer).inLevel)
	dense.Prefetch(&b.getNode(node.inAccount.older).inAccount)
	dense.Prefetch(&b.getNode(node.inAccount.newer).inAccount)
	dense.Prefetch(b.levels.get(node.level))
	b.PrefetchAccountList(node.Account, node.Market)
}

// PrefetchAccountList loads the head of the list of account's orders in market.
func (b *Book) PrefetchAccountList(account AccountID, market protocol.MarketID) {
	if index := b.accounts.computeListIndex(account, market); index < b.accounts.lists.Len() {
		dense.Prefetch(b.accounts.lists.At(index))
	}
}

// PrefetchInsertion loads the links that inserting order modifies.
func (b *Book) PrefetchInsertion(order *Order) {
	dense.Prefetch(&b.getNode(b.FindNewest(order.Account, order.Market)).inAccount)
	if id, found := b.levels.idByKey.Find(order.getLevelKey()); found {
		dense.Prefetch(&b.getNode(b.levels.get(levelID(id)).newest).inLevel)
	}
}

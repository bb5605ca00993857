package book

import (
	"iter"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Book holds the resting orders of all markets. Methods that do not modify it may run concurrently.
type Book struct {
	nodes     dense.Array[node]
	allocator slotAllocator
	slotByID  dense.Index[orderKey]
	levels    *levelTable
	accounts  accountIndex
	// expiries holds each slot's ExpiryHeight, and expiryTimes its ExpiryTimeMs.
	expiries, expiryTimes dense.Deadlines
	tree                  merkle.Tree
	undoLog               *UndoLog
	// priorityCaches is indexed by market and side.
	priorityCaches [protocol.MarketsMax][2]priorityCache
}

// node is the content of one slot and its position in the indexes.
type node struct {
	Order
	level levelID
	// inLevel links the orders at one price, and inAccount those of one account in one market.
	inLevel   links
	inAccount links
}

// links are the neighbours of a node in a doubly linked list that is sorted by Order.Sequence.
type links struct{ older, newer Slot }

type orderKey struct{ account, id uint64 }

func (o *Order) getKey() orderKey { return orderKey{uint64(o.Account), o.ID} }

// New returns an empty book for marketCount markets.
func New(marketCount int) *Book {
	book := &Book{
		levels:   newLevelTable(marketCount),
		accounts: newAccountIndex(marketCount),
	}
	book.slotByID = dense.NewIndex(func(slot uint32) orderKey { return book.Get(Slot(slot)).getKey() })
	book.tree.PrefetchLeaves = book.nodes.PrefetchRange
	book.nodes.Extend(int(NoSlot) + 1)
	book.allocator.markOccupied(NoSlot)
	return book
}

// Len returns the number of resting orders.
func (b *Book) Len() int { return b.slotByID.Len() }

// Get returns the order in slot. The caller must not modify it, and Remove clears it.
func (b *Book) Get(slot Slot) *Order { return &b.getNode(slot).Order }

func (b *Book) getNode(slot Slot) *node { return b.nodes.At(int(slot)) }

// Find returns the slot of account's order id, or NoSlot.
func (b *Book) Find(account AccountID, id uint64) Slot {
	slot, _ := b.slotByID.Find(orderKey{uint64(account), id})
	return Slot(slot)
}

// FindExpired returns the first order, by expiry height and then by age, that cannot trade after
// block height, or NoSlot.
func (b *Book) FindExpired(height uint64) Slot {
	slot, _ := b.expiries.FindDue(height)
	return Slot(slot)
}

// FindExpiredByTime returns the first order, by expiry time and then by age, that cannot trade in a block with
// timestampMs, or NoSlot.
func (b *Book) FindExpiredByTime(timestampMs uint64) Slot {
	slot, _ := b.expiryTimes.FindDue(timestampMs)
	return Slot(slot)
}

// All iterates over the resting orders in slot order. The caller may remove orders meanwhile.
func (b *Book) All() iter.Seq2[Slot, *Order] {
	return func(yield func(Slot, *Order) bool) {
		for slot := range Slot(b.nodes.Len()) {
			if order := b.Get(slot); !order.isEmpty() && !yield(slot, order) {
				return
			}
		}
	}
}

// Insert adds order, whose Sequence must exceed that of every resting order.
func (b *Book) Insert(order *Order) {
	slot := b.allocator.findLowestEmpty()
	b.undoLog.record(slot, &node{})
	b.attachNewest(slot, order)
	b.nodes.PrefetchRange(int(b.allocator.findLowestEmpty()), 1)
}

// Reduce subtracts quantity, which must be less than the remainder, from the order in slot.
func (b *Book) Reduce(slot Slot, quantity uint64) {
	b.undoLog.record(slot, b.getNode(slot))
	b.setRemaining(slot, b.Get(slot).Remaining-quantity)
}

// CancelPart is Reduce for a quantity that did not trade, so it also lowers the order's Quantity.
func (b *Book) CancelPart(slot Slot, quantity uint64) {
	b.Reduce(slot, quantity)
	b.Get(slot).Quantity -= quantity
}

// Remove deletes the order in slot.
func (b *Book) Remove(slot Slot) {
	b.undoLog.record(slot, b.getNode(slot))
	b.detach(slot)
}

func (b *Book) attachNewest(slot Slot, order *Order) {
	level := b.levels.findOrCreate(order)
	b.nodes.Extend(int(slot) + 1)
	attached := b.getNode(slot)
	attached.Order = *order
	attached.level = level
	attached.inLevel = links{older: b.levels.get(level).newest}
	attached.inAccount = links{older: b.FindNewest(order.Account, order.Market)}
	b.attach(slot)
}

// attach adds the node in slot to every index, between the neighbours that its links name.
func (b *Book) attach(slot Slot) {
	node := b.getNode(slot)
	b.slotByID.Insert(node.getKey(), uint32(slot))
	b.linkToLevel(slot, node)
	b.linkToAccount(slot, node)
	b.updatePriorityCache(slot, &node.Order, node.Remaining)
	if node.ExpiryHeight != 0 {
		b.expiries.Set(int(slot), dense.Deadline{Due: node.ExpiryHeight, Sequence: node.Sequence})
	}
	if node.ExpiryTimeMs != 0 {
		b.expiryTimes.Set(int(slot), dense.Deadline{Due: node.ExpiryTimeMs, Sequence: node.Sequence})
	}
	b.allocator.markOccupied(slot)
	b.tree.MarkDirty(int(slot))
}

func (b *Book) detach(slot Slot) {
	detached := b.getNode(slot)
	b.slotByID.Delete(detached.getKey(), uint32(slot))
	b.unlinkFromLevel(detached)
	b.unlinkFromAccount(detached)
	b.updatePriorityCache(slot, &detached.Order, 0)
	if detached.ExpiryHeight != 0 {
		b.expiries.Set(int(slot), dense.Deadline{})
	}
	if detached.ExpiryTimeMs != 0 {
		b.expiryTimes.Set(int(slot), dense.Deadline{})
	}
	b.allocator.markEmpty(slot)
	b.tree.MarkDirty(int(slot))
	*detached = node{}
}

func (b *Book) setRemaining(slot Slot, remaining uint64) {
	node := b.getNode(slot)
	b.levels.adjustQuantity(node, remaining, node.Remaining)
	node.Remaining = remaining
	b.updatePriorityCache(slot, &node.Order, remaining)
	b.tree.MarkDirty(int(slot))
}

// ComputeRoot returns the Merkle root of the slots.
func (b *Book) ComputeRoot() ledger.Hash {
	return b.tree.ComputeRoot(b.nodes.Len(), func(buffer []byte, index int) []byte {
		if order := b.Get(Slot(index)); !order.isEmpty() {
			return order.appendTo(buffer)
		}
		return buffer
	})
}

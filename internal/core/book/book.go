package book

import (
	"iter"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Book holds the resting orders of all markets. After FinishModifications, methods that do not modify it may run
// concurrently, unless they say otherwise.
type Book struct {
	nodes dense.Array[node]
	// sizes is indexed by slot, and can be shorter than nodes.
	sizes []Size
	// sizeMarks has one bit for each element of sizes.
	sizeMarks []uint64
	allocator slotAllocator
	slotByID  dense.Index[orderKey]
	levels    *levelTable
	accounts  accountIndex
	stops     stopIndex
	// expiries indexes each slot's ExpiryHeight, and expiryTimes its ExpiryTimeMs.
	expiries, expiryTimes dense.Deadlines
	tree                  merkle.Tree
	undoLog               *UndoLog
	// priorityCaches is indexed by market and side. All are empty unless hasPriorityCache.
	priorityCaches   [protocol.MarketsMax][2]priorityCache
	hasPriorityCache bool
	// sideOrderCounts is indexed by market and side.
	sideOrderCounts [protocol.MarketsMax][2]int32
}

// node is the content of one slot and its position in the indexes. That position is undefined for an empty slot.
type node struct {
	Order
	nodeLinks
}

type nodeLinks struct {
	// level and inLevel are undefined for an order without a level.
	level levelID
	// inLevel links the orders at one price, and inAccount those of one account in one market.
	inLevel   links
	inAccount links
}

// links are the neighbours of a node in a doubly linked list that is sorted by Order.Sequence.
type links struct{ older, newer Slot }

type orderKey struct{ account, id uint64 }

func (k orderKey) computeHash() dense.KeyHash { return dense.HashWords(k.account, k.id) }

func (o *Order) getKey() orderKey { return orderKey{uint64(o.Account), o.ID} }

// New returns an empty book for marketCount markets.
func New(marketCount int) *Book {
	book := &Book{
		levels:   newLevelTable(marketCount),
		accounts: newAccountIndex(),
		stops:    stopIndex{byTrigger: newTriggerTree()},
	}
	book.slotByID = dense.NewIndex(func(slot uint32) orderKey { return book.Get(Slot(slot)).getKey() }, orderKey.computeHash)
	book.expiries = book.newExpiryIndex(func(order *Order) uint64 { return order.ExpiryHeight })
	book.expiryTimes = book.newExpiryIndex(func(order *Order) uint64 { return order.ExpiryTimeMs })
	book.tree.PrefetchLeaves = book.nodes.PrefetchRange
	book.nodes.Extend(int(NoSlot) + 1)
	book.allocator.markOccupied(NoSlot)
	return book
}

// Len returns the number of resting orders.
func (b *Book) Len() int { return b.slotByID.Len() }

// CountSideOrders returns the number of resting orders on one side of market, stop orders included.
func (b *Book) CountSideOrders(market protocol.MarketID, side protocol.Side) int {
	return int(b.sideOrderCounts[market][side])
}

// CountSlots returns a number above every occupied slot. Get accepts every slot below it.
func (b *Book) CountSlots() int { return b.nodes.Len() }

// Get returns the order in slot. The caller must not modify it, and Remove clears it.
func (b *Book) Get(slot Slot) *Order { return &b.getNode(slot).Order }

func (b *Book) getNode(slot Slot) *node { return b.nodes.At(int(slot)) }

// Find returns the slot of account's order id, or NoSlot.
func (b *Book) Find(account AccountID, id uint64) Slot {
	slot, _ := b.slotByID.Find(orderKey{uint64(account), id})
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
	slot := b.allocator.lowestEmpty
	b.nodes.Extend(int(slot) + 1)
	entry := b.undoLog.entries.Append()
	entry.Order, entry.slot, entry.kind = *order, slot, insertion
	entry.inLevel, entry.inAccount, entry.reducedQuantity = links{}, links{}, 0
	b.slotByID.Insert(order.getKey(), uint32(slot))
	b.appendToLevel(slot, order)
	b.appendToAccount(slot, order)
	b.fillSlot(slot, order)
	if next := b.allocator.lowestEmpty; int(next) < b.nodes.Len() {
		dense.PrefetchNow(b.getNode(next))
	}
}

// Reduce subtracts quantity, which must be less than the remainder, from the order in slot.
func (b *Book) Reduce(slot Slot, quantity uint64) {
	node, entry := b.getNode(slot), b.undoLog.entries.Append()
	entry.set(reduction, slot, node)
	entry.reducedQuantity = quantity
	if node.hasLevel() {
		b.levels.adjustQuantity(node.level, &node.Order, 0, quantity)
	}
	node.Remaining -= quantity
	b.setSize(slot, &node.Order)
	b.updatePriorityCache(slot, &node.Order, node.Remaining)
	b.tree.MarkDirty(int(slot))
}

// CancelPart is Reduce for a quantity that did not trade, so it also lowers the order's Quantity.
func (b *Book) CancelPart(slot Slot, quantity uint64) {
	b.Reduce(slot, quantity)
	b.Get(slot).Quantity -= quantity
}

// Remove deletes the order in slot.
func (b *Book) Remove(slot Slot) {
	node := b.getNode(slot)
	b.undoLog.entries.Append().set(removal, slot, node)
	b.slotByID.Delete(node.getKey(), uint32(slot))
	b.unlinkFromLevel(slot, &node.Order)
	b.unlinkFromAccount(slot, &node.Order)
	b.clearSlot(slot)
}

// fillSlot stores order in slot, and updates everything but the id index, the levels and the account lists.
func (b *Book) fillSlot(slot Slot, order *Order) {
	if b.Get(slot).isEmpty() { // The undo of a reduction fills an occupied slot.
		b.sideOrderCounts[order.Market][order.Side]++
		if order.HasStop() {
			b.stops.recordChange(slot, order, false)
		}
	}
	*b.Get(slot) = *order
	b.setSize(slot, order)
	b.updatePriorityCache(slot, order, order.Remaining)
	b.expiries.Add(int(slot), order.ExpiryHeight)
	b.expiryTimes.Add(int(slot), order.ExpiryTimeMs)
	b.allocator.markOccupied(slot)
	b.tree.MarkDirty(int(slot))
}

// clearSlot is the inverse of fillSlot.
func (b *Book) clearSlot(slot Slot) {
	order := b.Get(slot)
	b.sideOrderCounts[order.Market][order.Side]--
	b.updatePriorityCache(slot, order, 0)
	if order.HasStop() {
		b.stops.recordChange(slot, order, true)
	}
	b.allocator.markEmpty(slot)
	b.tree.MarkDirty(int(slot))
	*order, b.sizes[slot] = Order{}, Size{}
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

package book

import "github.com/tidwall/btree"

// expiryIndex sorts the orders that have an expiry height by that height and then by age.
type expiryIndex struct {
	entries *btree.BTreeG[expiryEntry]
}

type expiryEntry struct {
	height, sequence uint64
	slot             Slot
}

func newExpiryIndex() expiryIndex {
	isLess := func(a, b expiryEntry) bool {
		return a.height < b.height || (a.height == b.height && a.sequence < b.sequence)
	}
	return expiryIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

func (x expiryIndex) insert(slot Slot, order *Order) {
	if order.ExpiryHeight != 0 {
		x.entries.Set(expiryEntry{order.ExpiryHeight, order.Sequence, slot})
	}
}

func (x expiryIndex) remove(order *Order) {
	if order.ExpiryHeight != 0 {
		x.entries.Delete(expiryEntry{height: order.ExpiryHeight, sequence: order.Sequence})
	}
}

// FindExpired returns the first order, by expiry height and then by age, that cannot trade after
// block height, or NoSlot.
func (b *Book) FindExpired(height uint64) Slot {
	if first, found := b.expiries.entries.Min(); found && first.height <= height {
		return first.slot
	}
	return NoSlot
}

package book

import (
	"hash/maphash"

	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// ordersPerSample is the mean number of list nodes that seeking to a page visits.
const ordersPerSample = 128

// accountIndex lists the orders of each account in each market, newest first.
//
// A linked list is cheap to update but cannot seek. As in a two-level skip list, a random sample
// of the orders is therefore also kept in a B-tree. The seed is private to the process, so no
// trader can build a long list without samples, and no result depends on it.
type accountIndex struct {
	marketCount int
	lists       dense.Array[accountList]
	samples     *btree.BTreeG[sample]
	seed        maphash.Seed
}

type accountList struct {
	oldest, newest Slot
	orderCount     uint32
}

type sample struct {
	listIndex int
	sequence  uint64
	slot      Slot
}

func newAccountIndex(marketCount int) accountIndex {
	isLess := func(a, b sample) bool {
		return a.listIndex < b.listIndex || (a.listIndex == b.listIndex && a.sequence < b.sequence)
	}
	samples := btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	return accountIndex{marketCount: marketCount, samples: samples, seed: maphash.MakeSeed()}
}

func (x *accountIndex) computeListIndex(account AccountID, market protocol.MarketID) int {
	return int(account)*x.marketCount + int(market)
}

func (x *accountIndex) getList(account AccountID, market protocol.MarketID) accountList {
	if index := x.computeListIndex(account, market); index < x.lists.Len() {
		return *x.lists.At(index)
	}
	return accountList{}
}

func (x *accountIndex) isSampled(sequence uint64) bool {
	return maphash.Comparable(x.seed, sequence)%ordersPerSample == 0
}

func (b *Book) linkToAccount(slot Slot, node *node) {
	listIndex := b.accounts.computeListIndex(node.Account, node.Market)
	b.accounts.lists.Extend(listIndex + 1)
	b.setAccountNeighbours(listIndex, node, slot, slot).orderCount++
	if b.accounts.isSampled(node.Sequence) {
		b.accounts.samples.Set(sample{listIndex, node.Sequence, slot})
	}
}

func (b *Book) unlinkFromAccount(node *node) {
	listIndex := b.accounts.computeListIndex(node.Account, node.Market)
	b.setAccountNeighbours(listIndex, node, node.inAccount.newer, node.inAccount.older).orderCount--
	if b.accounts.isSampled(node.Sequence) {
		b.accounts.samples.Delete(sample{listIndex: listIndex, sequence: node.Sequence})
	}
}

// setAccountNeighbours is setLevelNeighbours for the account's list.
func (b *Book) setAccountNeighbours(listIndex int, node *node, successor, predecessor Slot) *accountList {
	list := b.accounts.lists.At(listIndex)
	if older := node.inAccount.older; older != NoSlot {
		b.getNode(older).inAccount.newer = successor
	} else {
		list.oldest = successor
	}
	if newer := node.inAccount.newer; newer != NoSlot {
		b.getNode(newer).inAccount.older = predecessor
	} else {
		list.newest = predecessor
	}
	return list
}

// FindNewest returns account's newest order in market, or NoSlot.
func (b *Book) FindNewest(account AccountID, market protocol.MarketID) Slot {
	return b.accounts.getList(account, market).newest
}

// FindOldest returns account's oldest order in market, or NoSlot.
func (b *Book) FindOldest(account AccountID, market protocol.MarketID) Slot {
	return b.accounts.getList(account, market).oldest
}

// CountByAccount returns the number of account's orders in all markets.
func (b *Book) CountByAccount(account AccountID) int {
	count := 0
	for market := range protocol.MarketID(b.accounts.marketCount) {
		count += int(b.accounts.getList(account, market).orderCount)
	}
	return count
}

// ListByAccount returns, newest first, at most countMax of account's orders in market or in
// protocol.AllMarkets whose Sequence is less than beforeSequence.
func (b *Book) ListByAccount(account AccountID, market protocol.MarketID, beforeSequence uint64, countMax int) []Slot {
	cursors := make([]Slot, 0, protocol.MarketsMax)
	for current := range protocol.MarketID(b.accounts.marketCount) {
		if market == current || market == protocol.AllMarkets {
			cursors = append(cursors, b.seekInAccount(account, current, beforeSequence))
		}
	}
	var slots []Slot
	for len(slots) < countMax {
		newest := &cursors[0]
		for index, cursor := range cursors {
			if b.Get(cursor).Sequence > b.Get(*newest).Sequence { // NoSlot is empty and has sequence 0.
				newest = &cursors[index]
			}
		}
		if *newest == NoSlot {
			break
		}
		slots = append(slots, *newest)
		*newest = b.getNode(*newest).inAccount.older
	}
	return slots
}

// seekInAccount returns account's newest order in market whose Sequence is less than beforeSequence.
func (b *Book) seekInAccount(account AccountID, market protocol.MarketID, beforeSequence uint64) Slot {
	slot := b.FindNewest(account, market)
	if b.Get(slot).Sequence < beforeSequence {
		return slot
	}
	listIndex := b.accounts.computeListIndex(account, market)
	b.accounts.samples.Ascend(sample{listIndex: listIndex, sequence: beforeSequence}, func(nearest sample) bool {
		if nearest.listIndex == listIndex {
			slot = nearest.slot
		}
		return false
	})
	for slot != NoSlot && b.Get(slot).Sequence >= beforeSequence {
		slot = b.getNode(slot).inAccount.older
	}
	return slot
}

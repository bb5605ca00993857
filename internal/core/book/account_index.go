package book

import (
	"slices"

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
	// lists has, for each account, the markets in which it has an order, in ascending order. A single one, which is
	// the common case, is in the header instead.
	lists   dense.Lists[[1]accountList, accountList]
	samples *btree.BTreeG[sample]
	// recent is nil, or the list of recentKey. A ladder modifies one list hundreds of times in a row.
	recent    *accountList
	recentKey uint64
}

type accountList struct {
	oldest, newest Slot
	orderCount     uint32
	market         protocol.MarketID
}

type sample struct {
	listKey  uint64
	sequence uint64
	slot     Slot
}

func newAccountIndex() accountIndex {
	isLess := func(a, b sample) bool {
		return a.listKey < b.listKey || (a.listKey == b.listKey && a.sequence < b.sequence)
	}
	samples := btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	return accountIndex{samples: samples}
}

func computeListKey(account AccountID, market protocol.MarketID) uint64 {
	return uint64(account)<<32 | uint64(market)
}

// searchMarket returns where the list of market is or belongs in lists.
func searchMarket(lists []accountList, market protocol.MarketID) (offset int, found bool) {
	// The markets are distinct and ascending, so none is at an offset above its id.
	offset = min(len(lists), int(market)+1)
	for offset > 0 && lists[offset-1].market >= market {
		offset--
	}
	return offset, offset < len(lists) && lists[offset].market == market
}

func (x *accountIndex) getLists(account AccountID) []accountList {
	if int(account) >= x.lists.CountOwners() {
		return nil
	}
	if header := x.lists.GetHeader(int(account)); header[0].orderCount > 0 {
		return header[:]
	}
	return x.lists.Get(int(account))
}

// selectLists returns the lists of account in market or in protocol.AllMarkets. None is empty.
func (x *accountIndex) selectLists(account AccountID, market protocol.MarketID) []accountList {
	lists := x.getLists(account)
	if market == protocol.AllMarkets {
		return lists
	}
	if offset, found := searchMarket(lists, market); found {
		return lists[offset : offset+1]
	}
	return nil
}

func (x *accountIndex) getList(account AccountID, market protocol.MarketID) accountList {
	lists := x.getLists(account)
	if offset, found := searchMarket(lists, market); found {
		return lists[offset]
	}
	return accountList{}
}

// findOrCreateList returns the list for order. The caller must link order to a new one.
func (x *accountIndex) findOrCreateList(order *Order) *accountList {
	if key := computeListKey(order.Account, order.Market); x.recent == nil || x.recentKey != key {
		x.recent, x.recentKey = x.searchOrCreateList(order), key
	}
	return x.recent
}

func (x *accountIndex) searchOrCreateList(order *Order) *accountList {
	lists := x.getLists(order.Account)
	offset, found := searchMarket(lists, order.Market)
	if found {
		return &lists[offset]
	}
	owner, created := int(order.Account), accountList{market: order.Market}
	x.lists.Extend(owner + 1)
	switch header := x.lists.GetHeader(owner); len(lists) {
	case 0:
		header[0] = created
		return &header[0]
	case 1:
		x.lists.Set(owner, header[:])
		header[0] = accountList{}
	}
	return x.lists.Insert(owner, offset, created)
}

// deleteList removes an existing list, which can move others.
func (x *accountIndex) deleteList(account AccountID, market protocol.MarketID) {
	lists := x.getLists(account)
	offset, _ := searchMarket(lists, market)
	x.recent = nil
	switch header := x.lists.GetHeader(int(account)); len(lists) {
	case 1:
		header[0] = accountList{}
	case 2:
		header[0] = lists[1-offset]
		x.lists.Set(int(account), nil)
	default:
		x.lists.Delete(int(account), offset)
	}
}

func isSampled(sequence uint64) bool {
	return dense.HashWords(sequence, 0)%ordersPerSample == 0
}

// appendToAccount makes the order in slot the newest of its list.
func (b *Book) appendToAccount(slot Slot, order *Order) {
	list := b.accounts.findOrCreateList(order)
	b.linkToAccount(slot, order, list, links{older: list.newest})
}

func (b *Book) linkToAccount(slot Slot, order *Order, list *accountList, neighbours links) {
	b.getNode(slot).inAccount = neighbours
	b.setAccountNeighbours(list, neighbours, slot, slot)
	list.orderCount++
	if isSampled(order.Sequence) {
		b.accounts.samples.Set(sample{computeListKey(order.Account, order.Market), order.Sequence, slot})
	}
}

func (b *Book) unlinkFromAccount(slot Slot, order *Order) {
	if list := b.accounts.findOrCreateList(order); list.orderCount == 1 {
		b.accounts.deleteList(order.Account, order.Market)
	} else {
		neighbours := b.getNode(slot).inAccount
		b.setAccountNeighbours(list, neighbours, neighbours.newer, neighbours.older)
		list.orderCount--
	}
	if isSampled(order.Sequence) {
		b.accounts.samples.Delete(sample{listKey: computeListKey(order.Account, order.Market), sequence: order.Sequence})
	}
}

// setAccountNeighbours is setLevelNeighbours for an account's list.
func (b *Book) setAccountNeighbours(list *accountList, neighbours links, successor, predecessor Slot) {
	if older := neighbours.older; older != NoSlot {
		b.getNode(older).inAccount.newer = successor
	} else {
		list.oldest = successor
	}
	if newer := neighbours.newer; newer != NoSlot {
		b.getNode(newer).inAccount.older = predecessor
	} else {
		list.newest = predecessor
	}
}

// FindNewest returns account's newest order in market, or NoSlot.
func (b *Book) FindNewest(account AccountID, market protocol.MarketID) Slot {
	return b.accounts.getList(account, market).newest
}

// FindOldest returns account's oldest order in market, or NoSlot.
func (b *Book) FindOldest(account AccountID, market protocol.MarketID) Slot {
	return b.accounts.getList(account, market).oldest
}

// CountInMarket returns the number of account's orders in market or in protocol.AllMarkets.
func (b *Book) CountInMarket(account AccountID, market protocol.MarketID) int {
	count := 0
	for _, list := range b.accounts.selectLists(account, market) {
		count += int(list.orderCount)
	}
	return count
}

// HasOrders reports whether account has an order.
func (b *Book) HasOrders(account AccountID) bool { return len(b.accounts.getLists(account)) > 0 }

// AppendByAccount appends account's orders in market or in protocol.AllMarkets, by market and then newest first.
func (b *Book) AppendByAccount(slots []Slot, account AccountID, market protocol.MarketID) []Slot {
	for _, list := range b.accounts.selectLists(account, market) {
		first, last := len(slots), len(slots)+int(list.orderCount)-1
		slots = slices.Grow(slots, int(list.orderCount))[:last+1]
		// Each link is a cache miss, and walking from both ends overlaps two of them.
		for slots[first], slots[last] = list.newest, list.oldest; last-first > 1; first, last = first+1, last-1 {
			slots[first+1], slots[last-1] = b.getNode(slots[first]).inAccount.older, b.getNode(slots[last]).inAccount.newer
		}
	}
	return slots
}

// ListByAccount returns, newest first, at most countMax of account's orders in market or in
// protocol.AllMarkets whose Sequence is less than beforeSequence.
func (b *Book) ListByAccount(account AccountID, market protocol.MarketID, beforeSequence uint64, countMax int) []Slot {
	var cursors, slots []Slot
	for _, list := range b.accounts.selectLists(account, market) {
		cursors = append(cursors, b.seekInAccount(account, list.market, beforeSequence))
	}
	for len(cursors) > 0 && len(slots) < countMax {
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
	listKey := computeListKey(account, market)
	b.accounts.samples.Ascend(sample{listKey: listKey, sequence: beforeSequence}, func(nearest sample) bool {
		if nearest.listKey == listKey {
			slot = nearest.slot
		}
		return false
	})
	for slot != NoSlot && b.Get(slot).Sequence >= beforeSequence {
		slot = b.getNode(slot).inAccount.older
	}
	return slot
}

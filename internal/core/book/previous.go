package book

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// Previous reads a Book as it was when its current undo log started. Each query scans that log.
type Previous struct {
	Book *Book
	// SequenceMax is the highest sequence number that had been assigned by then.
	SequenceMax uint64
}

// listModified iterates over the versions that the log has overwritten of account's earlier orders. An order's
// first version is the one that p describes.
func (p Previous) listModified(account AccountID, market protocol.MarketID) iter.Seq2[Slot, *Order] {
	return func(yield func(Slot, *Order) bool) {
		for entry := range p.Book.undoLog.entries.All() {
			isSelected := entry.Account == account && entry.kind != insertion && entry.Sequence <= p.SequenceMax &&
				(market == protocol.AllMarkets || market == entry.Market)
			if isSelected && !yield(entry.slot, &entry.Order) {
				return
			}
		}
	}
}

// Find returns account's order id, or nil.
func (p Previous) Find(account AccountID, id uint64) *Order {
	for _, order := range p.listModified(account, protocol.AllMarkets) {
		if order.ID == id {
			return order
		}
	}
	if order := p.Book.Get(p.Book.Find(account, id)); !order.isEmpty() && order.Sequence <= p.SequenceMax {
		return order
	}
	return nil
}

// ListByAccount is Book.ListByAccount for a positive countMax.
func (p Previous) ListByAccount(account AccountID, market protocol.MarketID, beforeSequence uint64, countMax int) []*Order {
	slots := p.Book.ListByAccount(account, market, min(beforeSequence, p.SequenceMax+1), countMax)
	var sequenceMin uint64
	if len(slots) == countMax {
		sequenceMin = p.Book.Get(slots[countMax-1]).Sequence
	}
	var orders []*Order
	for _, order := range p.listModified(account, market) {
		if sequenceMin <= order.Sequence && order.Sequence < beforeSequence {
			orders = append(orders, order)
		}
	}
	for _, slot := range slots {
		orders = append(orders, p.Book.Get(slot))
	}
	// A remainder only falls, so the first version of an order has the largest.
	slices.SortFunc(orders, func(a, b *Order) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(b.Remaining, a.Remaining))
	})
	orders = slices.CompactFunc(orders, func(a, b *Order) bool { return a.Sequence == b.Sequence })
	return orders[:min(len(orders), countMax)]
}

// CountInMarket is Book.CountInMarket.
func (p Previous) CountInMarket(account AccountID, market protocol.MarketID) int {
	var removed []Slot
	for slot, order := range p.listModified(account, market) {
		if p.Book.Get(slot).Sequence != order.Sequence {
			removed = append(removed, slot)
		}
	}
	slices.Sort(removed)
	count := p.Book.CountInMarket(account, market) + len(slices.Compact(removed))
	for _, list := range p.Book.accounts.selectLists(account, market) {
		for added := p.Book.getNode(list.newest); added.Sequence > p.SequenceMax; added = p.Book.getNode(added.inAccount.older) {
			count--
		}
	}
	return count
}

package book

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// stopIndex lists the orders that wait for a trigger.
type stopIndex struct {
	// byTrigger sorts the stops of each market and side from the one that a moving price reaches first.
	byTrigger *btree.BTreeG[stopEntry]
	// buysBySequence has the buy stops of all markets.
	buysBySequence *btree.Map[uint64, Slot]
}

type stopEntry struct {
	rank, sequence uint64
	// group identifies the market and the side.
	group uint32
	slot  Slot
}

func newStopIndex() stopIndex {
	isLess := func(a, b stopEntry) bool {
		if a.group != b.group {
			return a.group < b.group
		}
		return a.rank < b.rank || (a.rank == b.rank && a.sequence < b.sequence)
	}
	return stopIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), new(btree.Map[uint64, Slot])}
}

// newStopEntry returns the position before every stop with these terms.
func newStopEntry(market protocol.MarketID, side protocol.Side, triggerPrice uint64) stopEntry {
	return stopEntry{group: uint32(market)<<1 | uint32(side), rank: computeRank(side.Opposite(), triggerPrice)}
}

// add has no effect if x has order.
func (x *stopIndex) add(slot Slot, order *Order) {
	entry := newStopEntry(order.Market, order.Side, order.TriggerPrice)
	entry.sequence, entry.slot = order.Sequence, slot
	if x.byTrigger.Set(entry); order.Side == protocol.Buy {
		x.buysBySequence.Set(order.Sequence, slot)
	}
}

func (x *stopIndex) remove(order *Order) {
	entry := newStopEntry(order.Market, order.Side, order.TriggerPrice)
	entry.sequence = order.Sequence
	if x.byTrigger.Delete(entry); order.Side == protocol.Buy {
		x.buysBySequence.Delete(order.Sequence)
	}
}

// CountStops returns the number of orders that wait for a trigger.
func (b *Book) CountStops() int { return b.stops.byTrigger.Len() }

// visitReached calls visit, until it returns false, with the stops of side whose trigger a quote of that side at price reaches.
func (x *stopIndex) visitReached(market protocol.MarketID, side protocol.Side, price uint64, visit func(stopEntry) bool) {
	last := newStopEntry(market, side, price)
	x.byTrigger.Ascend(stopEntry{group: last.group}, func(entry stopEntry) bool {
		return entry.group == last.group && entry.rank <= last.rank && visit(entry)
	})
}

// HasReachedStop reports whether a quote of side at price reaches the trigger of a stop of that side.
func (b *Book) HasReachedStop(market protocol.MarketID, side protocol.Side, price uint64) (found bool) {
	b.stops.visitReached(market, side, price, func(stopEntry) bool {
		found = true
		return false
	})
	return found
}

// AppendReachedStops appends the stops of HasReachedStop up to sequenceMax, with the sequence in Minor and the slot in Value.
func (b *Book) AppendReachedStops(stops []dense.SortEntry, market protocol.MarketID, side protocol.Side, price, sequenceMax uint64) []dense.SortEntry {
	b.stops.visitReached(market, side, price, func(entry stopEntry) bool {
		if entry.sequence <= sequenceMax {
			stops = append(dense.Reserve(stops), dense.SortEntry{Minor: entry.sequence, Value: uint32(entry.slot)})
		}
		return true
	})
	return stops
}

// AppendStops appends at most countMax of the orders of market that FindBest and FindWorst cannot reach.
func (b *Book) AppendStops(slots []Slot, market protocol.MarketID, countMax int) []Slot {
	lengthMax := len(slots) + countMax
	b.stops.byTrigger.Ascend(stopEntry{group: uint32(market) << 1}, func(entry stopEntry) bool {
		if entry.group>>1 != uint32(market) || len(slots) >= lengthMax {
			return false
		}
		if !b.Get(entry.slot).hasLevel() {
			slots = append(slots, entry.slot)
		}
		return true
	})
	return slots
}

// ScanBuyStops iterates over the bids that wait for a trigger, newest first. The book must not be modified meanwhile.
func (b *Book) ScanBuyStops() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		b.stops.buysBySequence.Reverse(func(_ uint64, slot Slot) bool { return yield(slot) })
	}
}

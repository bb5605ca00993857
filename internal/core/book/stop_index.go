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
	// changes wait until a query or FinishModifications, as the toggles of a deferredLadder do.
	changes []stopChange
	// count includes the changes.
	count int
}

type stopChange struct {
	stopEntry
	isRemoval bool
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
	return stopIndex{byTrigger: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), buysBySequence: new(btree.Map[uint64, Slot])}
}

// newStopEntry returns the position before every stop with these terms.
func newStopEntry(market protocol.MarketID, side protocol.Side, triggerPrice uint64) stopEntry {
	return stopEntry{group: uint32(market)<<1 | uint32(side), rank: computeRank(side.Opposite(), triggerPrice)}
}

// recordChange adds or removes order.
func (x *stopIndex) recordChange(slot Slot, order *Order, isRemoval bool) {
	entry := newStopEntry(order.Market, order.Side, order.TriggerPrice)
	entry.sequence, entry.slot = order.Sequence, slot
	x.changes = append(dense.Reserve(x.changes), stopChange{entry, isRemoval})
	if isRemoval {
		x.count--
	} else {
		x.count++
	}
}

// flush returns x with every change applied. It writes nothing if there is none.
func (x *stopIndex) flush() *stopIndex {
	if len(x.changes) == 0 {
		return x
	}
	dense.RunTasks(len(x.changes), x.updateTriggerTree, x.updateSequenceTree)
	x.changes = nil
	return x
}

func (x *stopIndex) updateTriggerTree() {
	keys := make([]dense.SortEntry, len(x.changes))
	for index, change := range x.changes {
		keys[index] = dense.SortEntry{Major: uint64(change.group), Minor: change.rank, Value: uint32(index)}
	}
	x.visitChanges(keys, func(change *stopChange) {
		if change.isRemoval {
			x.byTrigger.Delete(change.stopEntry)
		} else {
			x.byTrigger.Set(change.stopEntry)
		}
	})
}

func (x *stopIndex) updateSequenceTree() {
	keys := make([]dense.SortEntry, 0, len(x.changes))
	for index, change := range x.changes {
		if protocol.Side(change.group&1) == protocol.Buy {
			keys = append(keys, dense.SortEntry{Minor: change.sequence, Value: uint32(index)})
		}
	}
	x.visitChanges(keys, func(change *stopChange) {
		if change.isRemoval {
			x.buysBySequence.Delete(change.sequence)
		} else {
			x.buysBySequence.Set(change.sequence, change.slot)
		}
	})
}

// visitChanges calls visit with the change at each Value of keys. In ascending order of keys, most steps find a tree's nodes in
// the CPU cache. Equal keys keep the order of recordChange.
func (x *stopIndex) visitChanges(keys []dense.SortEntry, visit func(*stopChange)) {
	dense.SortEntries(keys)
	dense.ProcessInStages(0, len(keys),
		func(index int) { dense.Prefetch(&x.changes[keys[index].Value]) },
		func(index int) { visit(&x.changes[keys[index].Value]) })
}

// CountStops returns the number of orders that wait for a trigger.
func (b *Book) CountStops() int { return b.stops.count }

// HasReachedStop reports whether a quote of side at price reaches the trigger of a stop of that side.
func (b *Book) HasReachedStop(market protocol.MarketID, side protocol.Side, price uint64) (found bool) {
	last := newStopEntry(market, side, price)
	b.stops.flush().byTrigger.Ascend(stopEntry{group: last.group}, func(first stopEntry) bool {
		found = first.group == last.group && first.rank <= last.rank
		return false
	})
	return found
}

// StopRange selects the stops of one side up to SequenceMax whose trigger a quote of that side at Price reaches.
type StopRange struct{ Price, SequenceMax uint64 }

// AppendStopsInRanges appends each stop that one of ranges selects, with its sequence in Minor and its slot in Value. ranges
// must be in ascending order of SequenceMax.
func (b *Book) AppendStopsInRanges(stops []dense.SortEntry, market protocol.MarketID, side protocol.Side, ranges []StopRange) []dense.SortEntry {
	group := newStopEntry(market, side, 0).group
	b.stops.flush().byTrigger.Ascend(stopEntry{group: group}, func(entry stopEntry) bool {
		for len(ranges) > 0 && entry.rank > computeRank(side.Opposite(), ranges[len(ranges)-1].Price) {
			ranges = ranges[:len(ranges)-1]
		}
		if entry.group != group || len(ranges) == 0 {
			return false
		}
		if entry.sequence <= ranges[len(ranges)-1].SequenceMax {
			stops = append(dense.Reserve(stops), dense.SortEntry{Minor: entry.sequence, Value: uint32(entry.slot)})
		}
		return true
	})
	return stops
}

// ScanBuyStops iterates over the bids that wait for a trigger, newest first. The book must not be modified meanwhile.
func (b *Book) ScanBuyStops() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		b.stops.flush().buysBySequence.Reverse(func(_ uint64, slot Slot) bool { return yield(slot) })
	}
}

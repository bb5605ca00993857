package book

import (
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// stopIndex lists the orders that wait for a trigger.
type stopIndex struct {
	// byTrigger sorts the stops of each market and side from the one that a moving price reaches first.
	byTrigger *btree.BTreeG[stopEntry]
	// changes wait until a query of byTrigger or FinishModifications. No operation makes such a query, so each block applies them in
	// a few large batches.
	changes dense.Log[stopChange]
	// buys has the buy stops of all markets, newest first. A rank is the complement of a sequence, and an id is a Slot.
	buys deferredLadder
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

func isStopBefore(a, b stopEntry) bool {
	if a.group != b.group {
		return a.group < b.group
	}
	return a.rank < b.rank || (a.rank == b.rank && a.sequence < b.sequence)
}

func newTriggerTree() *btree.BTreeG[stopEntry] {
	return btree.NewBTreeGOptions(isStopBefore, btree.Options{NoLocks: true})
}

// newStopEntry returns the position before every stop with these terms.
func newStopEntry(market protocol.MarketID, side protocol.Side, triggerPrice uint64) stopEntry {
	return stopEntry{group: uint32(market)<<1 | uint32(side), rank: computeRank(side.Opposite(), triggerPrice)}
}

// recordChange adds or removes order.
func (x *stopIndex) recordChange(slot Slot, order *Order, isRemoval bool) {
	change, position := x.changes.Append(), newStopEntry(order.Market, order.Side, order.TriggerPrice)
	change.group, change.rank, change.sequence = position.group, position.rank, order.Sequence
	change.slot, change.isRemoval = slot, isRemoval
	if order.Side == protocol.Buy {
		x.buys.toggle(^order.Sequence, levelID(slot))
	}
	if isRemoval {
		x.count--
	} else {
		x.count++
	}
}

// flushTriggers returns byTrigger with every change applied. It writes nothing if there is none.
func (x *stopIndex) flushTriggers() *btree.BTreeG[stopEntry] {
	// Copying this many entries to a new tree costs about as much as one deletion.
	const copiesPerChange = 4
	switch count := x.changes.Len(); {
	case count == 0:
		return x.byTrigger
	case count*copiesPerChange > x.byTrigger.Len():
		x.rebuildTriggerTree()
	default:
		x.updateTriggerTree()
	}
	x.changes.Reset()
	return x.byTrigger
}

func (x *stopIndex) newSortKey(changeIndex int) dense.SortEntry {
	change := x.changes.At(changeIndex)
	return dense.SortEntry{Major: uint64(change.group), Minor: change.rank, Value: uint32(changeIndex)}
}

// listSortedChanges returns the changes that keys refer to, in ascending order. Equal keys keep their order.
func (x *stopIndex) listSortedChanges(keys []dense.SortEntry) []stopChange {
	dense.SortEntries(keys)
	sorted := make([]stopChange, len(keys))
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, len(keys),
		func(index int) { dense.Prefetch(&queue, x.changes.At(int(keys[index].Value))) },
		func(index int) { sorted[index] = *x.changes.At(int(keys[index].Value)) })
	return sorted
}

// updateTriggerTree applies the changes in ascending order, in which most steps find the tree's nodes in the CPU cache.
func (x *stopIndex) updateTriggerTree() {
	keys := make([]dense.SortEntry, x.changes.Len())
	for index := range keys {
		keys[index] = x.newSortKey(index)
	}
	for _, change := range x.listSortedChanges(keys) {
		if change.isRemoval {
			x.byTrigger.Delete(change.stopEntry)
		} else {
			x.byTrigger.Set(change.stopEntry)
		}
	}
}

// rebuildTriggerTree has the result of updateTriggerTree, and neither sorts nor searches for a removal. Only the last change of
// each slot counts.
func (x *stopIndex) rebuildTriggerTree() {
	var changedSlots dense.Bitmap
	var keys []dense.SortEntry
	for index := x.changes.Len() - 1; index >= 0; index-- {
		if change := x.changes.At(index); !changedSlots.Has(int(change.slot)) {
			if changedSlots.Add(int(change.slot)); !change.isRemoval {
				keys = append(dense.Reserve(keys), x.newSortKey(index))
			}
		}
	}
	slices.Reverse(keys)
	insertions, rebuilt := x.listSortedChanges(keys), newTriggerTree()
	loadInsertionsBefore := func(end stopEntry) {
		for ; len(insertions) > 0 && isStopBefore(insertions[0].stopEntry, end); insertions = insertions[1:] {
			rebuilt.Load(insertions[0].stopEntry)
		}
	}
	x.byTrigger.Scan(func(entry stopEntry) bool {
		if !changedSlots.Has(int(entry.slot)) {
			loadInsertionsBefore(entry)
			rebuilt.Load(entry) // Load also accepts an entry that is out of order, as those of one trigger price can be.
		}
		return true
	})
	loadInsertionsBefore(stopEntry{group: math.MaxUint32})
	x.byTrigger = rebuilt
}

// CountStops returns the number of orders that wait for a trigger.
func (b *Book) CountStops() int { return b.stops.count }

// HasReachedStop reports whether a quote of side at price reaches the trigger of a stop of that side.
func (b *Book) HasReachedStop(market protocol.MarketID, side protocol.Side, price uint64) (found bool) {
	last := newStopEntry(market, side, price)
	b.stops.flushTriggers().Ascend(stopEntry{group: last.group}, func(first stopEntry) bool {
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
	b.stops.flushTriggers().Ascend(stopEntry{group: group}, func(entry stopEntry) bool {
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
		for id := range b.stops.buys.flush().all() {
			if !yield(Slot(id)) {
				return
			}
		}
	}
}

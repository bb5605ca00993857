package exchange

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// bidsPerRead bids of one market are read from the book at once, so that their cache misses overlap.
const bidsPerRead = 128

// evictionQueue merges the bids of all markets in eviction order: the buy stops from the newest, then the bids that exceed
// the limit of a listed market, then the others. Within each of the last two groups, the lowest fraction of the market's base price
// goes first, and the newest on a tie. It is a heap of the markets that have a bid left.
type evictionQueue struct {
	*State
	buyStops []book.Slot
	markets  []*marketBids
}

// marketBids is the remaining bids of one market. slots has the lowest of them, and is not empty.
type marketBids struct {
	basePrice uint64
	// excess is the coins by which they exceed the limit of a listed market.
	excess uint64
	slots  []book.Slot
	buffer [bidsPerRead]book.Slot
}

func (x *executor) newEvictionQueue() evictionQueue {
	queue := evictionQueue{State: x.State, buyStops: slices.Collect(x.book.ScanBuyStops())}
	for market := range protocol.MarketID(len(x.markets)) {
		if slot := x.book.FindWorst(market, protocol.Buy); slot != book.NoSlot {
			heap.Push(&queue, &marketBids{basePrice: x.computeEvictionBase(market), excess: x.computeMarketExcess(market, 0), slots: []book.Slot{slot}})
		}
	}
	return queue
}

// takeNext removes the first bid of a queue that is not empty.
func (q *evictionQueue) takeNext() (slot book.Slot) {
	if len(q.buyStops) > 0 {
		slot, q.buyStops = q.buyStops[0], q.buyStops[1:]
		return slot
	}
	for slot = q.takeLowest(); q.book.Get(slot).HasStop(); { // buyStops had it.
		slot = q.takeLowest()
	}
	return slot
}

func (q *evictionQueue) takeLowest() book.Slot {
	bids := q.markets[0]
	slot := bids.slots[0]
	bids.excess = q.lowerExcess(bids.excess, q.book.Get(slot))
	if bids.slots = bids.slots[1:]; len(bids.slots) == 0 {
		bids.slots = q.book.AppendNextBetter(bids.buffer[:0], q.book.FindNextBetter(slot))
	}
	if len(bids.slots) == 0 {
		heap.Pop(q)
	} else {
		heap.Fix(q, 0)
	}
	return slot
}

func (q *evictionQueue) Len() int      { return len(q.markets) }
func (q *evictionQueue) Swap(i, j int) { q.markets[i], q.markets[j] = q.markets[j], q.markets[i] }
func (q *evictionQueue) Push(bids any) { q.markets = append(q.markets, bids.(*marketBids)) }

func (q *evictionQueue) Less(i, j int) bool {
	if hasExcess := q.markets[i].excess > 0; hasExcess != (q.markets[j].excess > 0) {
		return hasExcess
	}
	a, b := q.book.Get(q.markets[i].slots[0]), q.book.Get(q.markets[j].slots[0])
	byFraction := compareFractions(a.Price, q.markets[i].basePrice, b.Price, q.markets[j].basePrice)
	return cmp.Or(byFraction, cmp.Compare(b.Sequence, a.Sequence)) < 0
}

func (q *evictionQueue) Pop() any {
	last := q.markets[len(q.markets)-1]
	q.markets = q.markets[:len(q.markets)-1]
	return last
}

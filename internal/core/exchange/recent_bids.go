package exchange

import (
	"container/heap"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// recentBid refers to a bid that is not aged and has no stop. It is outdated while its slot holds no order with its sequence.
type recentBid struct {
	price, sequence uint64
	slot            book.Slot
}

func (b recentBid) tradesAfter(other recentBid) bool {
	return b.price < other.price || (b.price == other.price && b.sequence > other.sequence)
}

// recentBidHeap has the bid that trades last on top.
type recentBidHeap struct{ bids []recentBid }

func (h *recentBidHeap) Len() int           { return len(h.bids) }
func (h *recentBidHeap) Less(i, j int) bool { return h.bids[i].tradesAfter(h.bids[j]) }
func (h *recentBidHeap) Swap(i, j int)      { h.bids[i], h.bids[j] = h.bids[j], h.bids[i] }
func (h *recentBidHeap) Push(bid any)       { h.bids = append(h.bids, bid.(recentBid)) }

func (h *recentBidHeap) Pop() any {
	last := h.bids[len(h.bids)-1]
	h.bids = h.bids[:len(h.bids)-1]
	return last
}

// recentBidIndex lets a displacement reach the bids that are not aged without visiting the aged ones. It lasts for one block.
type recentBidIndex struct {
	// heaps is indexed by market. Each is nil until its first use.
	heaps [protocol.MarketsMax]*recentBidHeap
	// popped holds the entries that the last displacement took from the heaps. Its operation may have failed, and restored their bids.
	popped []recentBid
}

func (x *executor) newRecentBid(slot book.Slot) recentBid {
	bid := x.book.Get(slot)
	return recentBid{price: bid.Price, sequence: bid.Sequence, slot: slot}
}

// indexRecentOrder must follow each insertion of order into the book, including a rollback's.
func (x *executor) indexRecentOrder(order *book.Order) {
	if bids := x.recentBids.heaps[order.Market]; bids != nil && order.Side == protocol.Buy && !order.HasStop() {
		heap.Push(bids, x.newRecentBid(x.book.Find(order.Account, order.ID)))
	}
}

// loadRecentBids returns a heap with every bid of market that is not aged, and possibly outdated or duplicate entries. An operation may call it once for each market.
func (x *executor) loadRecentBids(market protocol.MarketID) *recentBidHeap {
	for _, entry := range x.recentBids.popped {
		if x.newRecentBid(entry.slot) == entry {
			x.indexRecentOrder(x.book.Get(entry.slot))
		}
	}
	x.recentBids.popped = x.recentBids.popped[:0]
	if x.recentBids.heaps[market] == nil {
		sorted := new(recentBidHeap)
		for slot := x.book.FindWorst(market, protocol.Buy); slot != book.NoSlot; slot = x.book.FindNextBetter(slot) {
			if bid := x.book.Get(slot); !x.agedBids.containsOrder(bid) && !bid.HasStop() {
				sorted.bids = append(sorted.bids, x.newRecentBid(slot))
			}
		}
		x.recentBids.heaps[market] = sorted
	}
	return x.recentBids.heaps[market]
}

// addRecentBids continues addBidsBelow once the block cannot pay for more skips. It cannot tell which unvisited aged bids
// are above a recent one, so the recent bids alone keep valueMin. skippedAgedAmount is the coins of the aged bids that were skipped.
func (d *displacement) addRecentBids(market protocol.MarketID, valueMin, skippedAgedAmount uint64) {
	totals := &d.bidIndex.entries[market]
	totals.amount -= min(totals.amount, totals.agedAmount-min(totals.agedAmount, skippedAgedAmount))
	bids, cursor := d.loadRecentBids(market), d.newRecentBid(totals.cursor)
	for bids.Len() > 0 && !d.isSufficient() {
		entry := heap.Pop(bids).(recentBid)
		for bids.Len() > 0 && bids.bids[0] == entry {
			heap.Pop(bids)
		}
		d.recentBids.popped = append(d.recentBids.popped, entry)
		if d.newRecentBid(entry.slot) != entry || entry.tradesAfter(cursor) {
			continue
		}
		bid := d.book.Get(entry.slot)
		quantity := d.computeDisplacedQuantity(bid, valueMin)
		if quantity == 0 || !d.tryAddBid(entry.slot, quantity) || quantity < bid.Remaining {
			return
		}
		_, amount := d.computeOrderHold(bid)
		totals.amount -= min(totals.amount, amount)
	}
}

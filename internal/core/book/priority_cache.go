package book

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// priorityCacheSpareCount is the number of removals between two rebuilds of a priorityCache.
const priorityCacheSpareCount = 512

// priorityCache copies the best orders of one side into an array, which is much faster to scan than the linked nodes. It exists from
// the first ListOffers of a block to the next StartUndoLog. The zero value is empty, and no result depends on its length.
type priorityCache struct {
	// entries is a prefix of ScanByPriority. It starts in buffer, and leaves the start of that as the best orders are removed.
	entries, buffer []Offer
	// isComplete is set if entries holds the whole side.
	isComplete bool
	lengthMax  int
}

// Offer is what a taker needs to know of a resting order.
type Offer struct {
	Price, Remaining uint64
	Account          AccountID
	slot             Slot
}

// ListOffers returns the first countMax orders of ScanByPriority. It needs exclusive access, like a modification, which
// invalidates the result.
func (b *Book) ListOffers(market protocol.MarketID, side protocol.Side, countMax int) []Offer {
	cache := &b.priorityCaches[market][side]
	if !cache.isComplete && len(cache.entries) < countMax {
		b.hasPriorityCache = true
		lengthMax := countMax + priorityCacheSpareCount
		buffer := slices.Grow(cache.buffer, lengthMax)
		*cache = priorityCache{entries: buffer, buffer: buffer, lengthMax: lengthMax}
		b.fillPriorityCache(cache, b.levels.ladders[market][side].flush())
	}
	return cache.entries[:min(len(cache.entries), countMax)]
}

// FindFillingOrder scans at most visitedCountMax resting orders within the price of taker, and skips those of its account. It returns the
// first at which their remainders cover that of taker, or NoSlot, and the quantity that the orders before it leave unfilled.
// It needs exclusive access, like a modification.
func (b *Book) FindFillingOrder(taker *Order, visitedCountMax int) (slot Slot, unfilledQuantity uint64, visitedCount int) {
	side := taker.Side.Opposite()
	offers := b.ListOffers(taker.Market, side, visitedCountMax)
	visitedCount = sort.Search(len(offers), func(index int) bool { return computeRank(side, offers[index].Price) > computeRank(side, taker.Price) })
	unfilledQuantity, account := taker.Remaining, taker.Account
	for index, entry := range offers[:visitedCount] {
		if entry.Account == account {
			continue
		}
		if entry.Remaining >= unfilledQuantity {
			return entry.slot, unfilledQuantity, index + 1
		}
		unfilledQuantity -= entry.Remaining
	}
	return NoSlot, unfilledQuantity, visitedCount
}

func (b *Book) fillPriorityCache(cache *priorityCache, levels *ladder) {
	var queue dense.PrefetchQueue
	for _, page := range levels.pages {
		ids := page.ids[:page.length]
		b.levels.prefetchLevels(&queue, ids)
		for _, id := range ids {
			dense.Prefetch(&queue, b.getNode(b.levels.get(id).oldest))
		}
		queue.Flush()
		for _, id := range ids {
			for slot := b.levels.get(id).oldest; slot != NoSlot; slot = b.getNode(slot).inLevel.newer {
				if len(cache.entries) == cache.lengthMax {
					return
				}
				order := b.Get(slot)
				cache.entries = append(cache.entries, Offer{order.Price, order.Remaining, order.Account, slot})
			}
		}
	}
	cache.isComplete = true
}

// updatePriorityCache records the new remainder of the order in slot, which is 0 for a removal.
func (b *Book) updatePriorityCache(slot Slot, order *Order, remaining uint64) {
	cache := &b.priorityCaches[order.Market][order.Side]
	if cache.lengthMax == 0 || !order.hasLevel() {
		return
	}
	index, found := b.searchOffers(cache.entries, slot, order)
	switch {
	case found && remaining == 0 && index < len(cache.entries)/2: // A sweep moves no entry.
		copy(cache.entries[1:], cache.entries[:index])
		cache.entries = cache.entries[1:]
	case found && remaining == 0:
		cache.entries = slices.Delete(cache.entries, index, index+1)
	case found:
		cache.entries[index].Remaining = remaining
	case index < len(cache.entries) || cache.isComplete:
		cache.entries = slices.Insert(cache.entries, index, Offer{order.Price, remaining, order.Account, slot})
		if len(cache.entries) > cache.lengthMax {
			cache.entries, cache.isComplete = cache.entries[:cache.lengthMax], false
		}
	}
}

// searchOffers returns where order, which is in slot, is or belongs in offers.
func (b *Book) searchOffers(offers []Offer, slot Slot, order *Order) (index int, found bool) {
	if len(offers) > 0 && offers[0].slot == slot {
		return 0, true
	}
	rank := computeRank(order.Side, order.Price)
	return sort.Find(len(offers), func(index int) int {
		if offer := &offers[index]; offer.Price != order.Price {
			return cmp.Compare(rank, computeRank(order.Side, offer.Price))
		}
		return cmp.Compare(order.Sequence, b.Get(offers[index].slot).Sequence)
	})
}

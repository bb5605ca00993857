package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// closeOrder cancels the remainder of a resting order and returns the funds that became available.
func (x *executor) closeOrder(slot book.Slot, cancelReason protocol.Reason) (asset protocol.AssetID, released uint64) {
	order := x.book.Get(slot)
	asset, released = x.computeOrderHold(order)
	x.releaseOrderFunds(order, asset, released)
	x.lowerRemainingPriorHeld(order, asset, released)
	x.emitOrder(order, cancelReason)
	x.book.Remove(slot)
	return asset, released
}

// prefetchAndClose is closeOrder for each of many orders, whose memory no prediction has loaded.
func (x *executor) prefetchAndClose(slot book.Slot, cancelReason protocol.Reason) (asset protocol.AssetID, released uint64) {
	// Doubling the lists up to the size of the book would take more time than the closures.
	const massClosureCountMin, reservedCountMax = 1 << 14, 1 << 18
	if x.bulkClosureCount++; x.bulkClosureCount == massClosureCountMin {
		x.reserveClosures(min(x.book.Len(), reservedCountMax))
	}
	x.prefetchRemoval(slot)
	return x.closeOrder(slot, cancelReason)
}

// reserveClosures adds the memory for count closures to what is reserved for the block's operations.
func (x *executor) reserveClosures(count int) {
	x.events.Orders = slices.Grow(x.events.Orders, cap(x.events.Orders)-len(x.events.Orders)+count)
	x.undo.orders.Grow(count)
}

func (x *executor) isOfThisBlock(order *book.Order) bool {
	return order.Sequence > x.undo.summary.orderCount
}

func (x *executor) lowerRemainingPriorHeld(order *book.Order, asset protocol.AssetID, released uint64) {
	if !x.isOfThisBlock(order) {
		x.remainingPriorHeld[asset] -= released
	}
}

func (x *executor) releaseOrderFunds(order *book.Order, asset protocol.AssetID, amount uint64) {
	x.accounts.releaseFunds(order.Account, asset, amount)
	x.agedBids.recordRelease(order, amount)
	x.restrictions.earlierBids.recordRelease(order, amount)
}

func (x *executor) cancelOrder(id uint64) protocol.Reason {
	slot := x.book.Find(x.sender.account, id)
	if slot == book.NoSlot {
		return protocol.ReasonUnknownOrder
	}
	x.closeOrder(slot, protocol.ReasonCancelled)
	return protocol.ReasonNone
}

func (x *executor) findReplacedOrder(id uint64) book.Slot { return x.book.Find(x.sender.account, id) }

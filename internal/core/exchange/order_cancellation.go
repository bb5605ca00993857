package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// closeOrder cancels the remainder of a resting order.
func (x *executor) closeOrder(slot book.Slot, cancelReason protocol.Reason) {
	order := x.book.Get(slot)
	x.releaseRemainder(order)
	x.emitOrder(order, cancelReason)
	x.book.Remove(slot)
}

// closeOrders has the result of closeOrder for each of slots. The balances, the events and each index of the book depend only
// on the list of orders, so many orders are closed in concurrent passes (journal/mass-closures.md).
func (x *executor) closeOrders(slots []book.Slot, cancelReason protocol.Reason) {
	const eventsPerTask = 4096
	if len(slots) < x.workLimits.concurrentClosureCountMin {
		var pending fundsRelease
		for batch := range slices.Chunk(slots, book.PrefetchCountMax) {
			x.prefetchRemovals(batch)
			for _, slot := range batch {
				order := x.book.Get(slot)
				x.addRelease(&pending, order)
				x.emitOrder(order, cancelReason)
				x.book.Remove(slot)
			}
		}
		x.flushRelease(&pending)
		return
	}
	x.book.RemoveAll(slots, func(removed *book.RemovedOrders) {
		x.reserveOrderEvents(removed.Len())
		emitted := x.events.Orders[len(x.events.Orders):][:removed.Len()]
		x.events.Orders = x.events.Orders[:len(x.events.Orders)+len(emitted)]
		dense.ProcessInParallel(len(emitted), eventsPerTask, func(first, end int) {
			var queue dense.PrefetchQueue
			queue.ProcessInStages(first, end,
				func(index int) { x.accounts.balances.PrefetchHeaders(&queue, int(removed.At(index).Account), 1) },
				func(index int) { x.describeOrderEvent(&emitted[index], removed.At(index), cancelReason) })
		})
	}, func(removed *book.RemovedOrders) {
		var queue dense.PrefetchQueue
		queue.ProcessInStages(0, removed.Len(),
			func(index int) { x.accounts.balances.PrefetchHeaders(&queue, int(removed.At(index).Account), 1) },
			func(index int) { x.accounts.balances.PrefetchValues(&queue, int(removed.At(index).Account)) },
			func(index int) { x.releaseRemainder(removed.At(index)) })
	})
}

// releaseRemainder makes available the funds that order holds.
func (x *executor) releaseRemainder(order *book.Order) {
	var pending fundsRelease
	x.addRelease(&pending, order)
	x.flushRelease(&pending)
}

// fundsRelease sums the funds that consecutive orders release from one balance. The zero value is empty.
type fundsRelease struct {
	account book.AccountID
	asset   protocol.AssetID
	amount  uint64
}

// addRelease is releaseRemainder, except that the balance changes only at the next flushRelease.
func (x *executor) addRelease(pending *fundsRelease, order *book.Order) {
	asset, released := x.computeOrderHold(order)
	if pending.account != order.Account || pending.asset != asset {
		x.flushRelease(pending)
		pending.account, pending.asset = order.Account, asset
	}
	pending.amount += released
	x.recordBidRelease(order, released)
	x.lowerRemainingPriorHeld(order, asset, released)
}

func (x *executor) flushRelease(pending *fundsRelease) {
	if pending.amount > 0 {
		x.accounts.releaseFunds(pending.account, pending.asset, pending.amount)
		pending.amount = 0
	}
}

func (x *executor) isOfThisBlock(order *book.Order) bool {
	return order.Sequence > x.undo.summary.orderCount
}

func (x *executor) lowerRemainingPriorHeld(order *book.Order, asset protocol.AssetID, released uint64) {
	if order.Side == protocol.Buy && !x.isOfThisBlock(order) {
		x.remainingPriorHeld[asset] -= released
	}
}

func (x *executor) releaseOrderFunds(order *book.Order, asset protocol.AssetID, amount uint64) {
	x.accounts.releaseFunds(order.Account, asset, amount)
	x.recordBidRelease(order, amount)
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

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// closeOrder cancels the remainder of a resting order and returns the funds that became available.
func (x *executor) closeOrder(slot book.Slot, cancelReason protocol.Reason) (asset protocol.AssetID, released uint64) {
	order := x.book.Get(slot)
	asset, released = x.computeOrderHold(order)
	x.releaseOrderFunds(order, asset, released)
	if !x.isOfThisBlock(order) {
		x.standingHeld[asset] -= released
	}
	x.emitOrder(order, cancelReason)
	x.book.Remove(slot)
	return asset, released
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

func (x *executor) replaceOrder(request *protocol.ReplaceOrder) protocol.Reason {
	slot := x.book.Find(x.sender.account, request.ID)
	replaced := x.book.Get(slot)
	if slot == book.NoSlot || x.checkVoid(replaced) != protocol.ReasonNone {
		return protocol.ReasonUnknownOrder
	}
	order := &request.Order
	var replacedQuantity uint64
	if order.Market == replaced.Market && order.Side == replaced.Side {
		replacedQuantity = replaced.Remaining
	}
	if order.Quantity == protocol.RemainingQuantity {
		order.Quantity = replacedQuantity
	}
	return x.runAtomically(func() protocol.Reason {
		x.closeOrder(slot, protocol.ReasonReplaced)
		return x.placeOrder(order, replacedQuantity)
	})
}

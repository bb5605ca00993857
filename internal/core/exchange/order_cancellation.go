package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// closeOrder cancels the remainder of a resting order and returns the funds that became available.
func (x *executor) closeOrder(slot book.Slot, cancelReason protocol.Reason) (asset protocol.AssetID, released uint64) {
	order := x.book.Get(slot)
	asset, released = x.computeOrderHold(order)
	x.accounts.releaseFunds(order.Account, asset, released)
	x.emitOrder(order, cancelReason)
	x.book.Remove(slot)
	return asset, released
}

func (x *executor) cancelOrder(id uint64, cancelReason protocol.Reason) protocol.Reason {
	if x.sender.account == noAccount {
		return protocol.ReasonUnknownOrder
	}
	slot := x.book.Find(x.sender.account, id)
	if slot == book.NoSlot {
		return protocol.ReasonUnknownOrder
	}
	x.closeOrder(slot, cancelReason)
	return protocol.ReasonNone
}

// cancelAllOrders cancels market by market, newest first. It visits only the orders that it cancels.
func (x *executor) cancelAllOrders(selected protocol.MarketID) protocol.Reason {
	if selected != protocol.AllMarkets && int(selected) >= len(x.markets) {
		return protocol.ReasonUnknownMarket
	}
	reason := protocol.ReasonUnknownOrder
	account := x.sender.account
	for market := range protocol.MarketID(len(x.markets)) {
		if account == noAccount || (selected != protocol.AllMarkets && selected != market) {
			continue
		}
		for slot := x.book.FindNewest(account, market); slot != book.NoSlot; slot = x.book.FindNewest(account, market) {
			x.closeOrder(slot, protocol.ReasonCancelled)
			reason = protocol.ReasonNone
		}
	}
	return reason
}

func (x *executor) replaceOrder(request *protocol.ReplaceOrder) protocol.Reason {
	return x.runAtomically(func() protocol.Reason {
		if reason := x.cancelOrder(request.ID, protocol.ReasonReplaced); reason != protocol.ReasonNone {
			return reason
		}
		order, replaced := &request.Order, &x.events.Orders[len(x.events.Orders)-1]
		if order.Quantity == protocol.RemainingQuantity && order.Market == replaced.Market && order.Side == replaced.Side {
			order.Quantity = replaced.Remaining
		}
		return x.placeOrder(order)
	})
}

func (x *executor) expireOrders() {
	height := x.checkpoint.Height
	for slot := x.book.FindExpired(height); slot != book.NoSlot; slot = x.book.FindExpired(height) {
		x.closeOrder(slot, protocol.ReasonExpired)
	}
}

package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// Under rules version 2, cancel-all, the dead-man switch and expiry can end more orders than one block can remove.
// They take effect at once all the same: the excess orders become void. A void order never trades, and stays in
// the book, holding its funds, until a taker reaches it or removeVoidOrders does.

// findVoidReason returns why order cannot trade in block height, or ReasonNone.
func (s *State) findVoidReason(order *book.Order, height uint64) protocol.Reason {
	if order.ExpiryHeight != 0 && order.ExpiryHeight < height {
		return protocol.ReasonExpired
	}
	record := s.controls.getPacked(order.Account)
	for _, cancel := range record.unpackV2().deferred {
		if cancel.market == order.Market && order.Sequence <= cancel.lastSequence {
			return cancel.reason
		}
	}
	if record.isSwitchDue(height, s.timestampMs) {
		return protocol.ReasonScheduledCancel
	}
	return protocol.ReasonNone
}

// checkVoid is findVoidReason for the current block. It reads no memory unless there is a backlog.
func (x *executorV2) checkVoid(order *book.Order) protocol.Reason {
	if !x.hasBacklog {
		return protocol.ReasonNone
	}
	return x.findVoidReason(order, x.checkpoint.Height)
}

// mayHaveVoidOrders returns false only if no order is void in block height.
func (s *State) mayHaveVoidOrders(height uint64) bool {
	_, hasDueSwitch := s.controls.findDueSwitch(height, s.timestampMs)
	_, hasDeferredCancel := s.controls.findDeferring()
	return hasDueSwitch || hasDeferredCancel || s.book.HasExpired(height-1)
}

func (x *executorV2) triggerDueSwitches() {
	x.triggerEarliestSwitches(func(account book.AccountID) {
		x.cancelAccountOrders(account, protocol.AllMarkets, protocol.ReasonScheduledCancel)
	})
	x.hasBacklog = x.mayHaveVoidOrders(x.checkpoint.Height)
}

// cancelAccountOrders closes or voids the orders of account in the selected markets, and reports whether
// there were any.
func (x *executorV2) cancelAccountOrders(
	account book.AccountID, selected protocol.MarketID, reason protocol.Reason,
) (hasCancelled bool) {
	var deferred []deferredCancel
	for market := range protocol.MarketID(len(x.markets)) {
		if (selected != protocol.AllMarkets && selected != market) || x.book.FindNewest(account, market) == book.NoSlot {
			continue
		}
		hasCancelled = true
		isComplete := x.closeNewestOrders(account, market, reason)
		if !isComplete {
			deferred = append(deferred, deferredCancel{lastSequence: x.orderCount, market: market, reason: reason})
		}
	}
	if len(deferred) > 0 {
		x.deferCancels(account, deferred)
	}
	return hasCancelled
}

// closeNewestOrders closes the orders of account in market while the budget lasts, and reports whether
// none remains.
func (x *executorV2) closeNewestOrders(account book.AccountID, market protocol.MarketID, reason protocol.Reason) bool {
	for slot := x.book.FindNewest(account, market); slot != book.NoSlot; slot = x.book.FindNewest(account, market) {
		if !x.tryCloseOrder(&x.work.closures, slot, reason) {
			return false
		}
	}
	return true
}

// deferCancels stores deferred, which supersedes the account's earlier cancels of the same markets.
func (x *executorV2) deferCancels(account book.AccountID, deferred []deferredCancel) {
	record := x.controls.get(account)
	for _, earlier := range record.deferred {
		if !slices.ContainsFunc(deferred, func(cancel deferredCancel) bool { return cancel.market == earlier.market }) {
			deferred = append(deferred, earlier)
		}
	}
	record.deferred = deferred
	x.controls.set(account, record)
	x.hasBacklog = true
}

// removeVoidOrders ends the trading of a block. While the budget lasts, it closes the orders that have
// expired and then those of deferred cancels.
func (x *executorV2) removeVoidOrders() {
	x.work.poolCleanups()
	height := x.checkpoint.Height
	for _, slot := range x.book.ListExpired(height) {
		if !x.tryCloseOrder(&x.work.cleanup, slot, protocol.ReasonExpired) {
			return
		}
	}
	for range x.workLimits.cleanupCount {
		account, found := x.controls.findDeferring()
		if !found || !x.tryCompleteCancels(account) {
			return
		}
	}
}

// tryCompleteCancels closes the orders of the deferred cancels of account, and reports whether the budget lasted.
func (x *executorV2) tryCompleteCancels(account book.AccountID) bool {
	record := x.controls.get(account)
	for _, cancel := range record.deferred {
		slot := x.book.FindOldest(account, cancel.market)
		for slot != book.NoSlot && x.book.Get(slot).Sequence <= cancel.lastSequence {
			if !x.tryCloseOrder(&x.work.cleanup, slot, cancel.reason) {
				return false
			}
			slot = x.book.FindOldest(account, cancel.market)
		}
	}
	record.deferred = nil
	x.controls.set(account, record)
	return true
}

// tryCloseOrder closes the order in slot if source pays for it.
func (x *executorV2) tryCloseOrder(source *budget, slot book.Slot, reason protocol.Reason) bool {
	isReserved := x.reserveRemoval(source, x.book.Get(slot))
	if isReserved {
		x.closeOrders([]book.Slot{slot}, reason)
	}
	return isReserved
}

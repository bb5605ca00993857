package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

func (c *Controls) isSwitchDue(height, timestampMs uint64) bool {
	return isReached(c.CancelAllHeight, height) || isReached(c.CancelAllTimeMs, timestampMs)
}

func (x *executor) scheduleCancelAll(request *protocol.ScheduleCancelAll) protocol.Reason {
	switch deadlineReason := request.Deadline.Validate(x.timestampMs); {
	case isReached(request.Height, x.checkpoint.Height):
		return protocol.ReasonExpired
	case deadlineReason != protocol.ReasonNone:
		return deadlineReason
	case x.sender.account == noAccount:
		return protocol.ReasonInsufficientBalance
	}
	height, timeMs := x.resolveDeadline(request.Deadline, request.Height)
	x.setSwitch(x.sender.account, height, timeMs)
	return protocol.ReasonNone
}

func (x *executor) setSwitch(account book.AccountID, height, timeMs uint64) {
	record := x.controls.get(account)
	record.CancelAllHeight, record.CancelAllTimeMs = height, timeMs
	x.controls.set(account, record)
}

// triggerDueSwitches precedes the operations of the block. Afterwards no account with a due switch has an order.
//
// Every account can have a switch for the same block, and there are far more accounts than orders. So beyond
// switchCount the switches are found through the book, and those that would cancel nothing wait.
func (x *executor) triggerDueSwitches() {
	x.triggerEarliestSwitches()
	if !x.hasDueSwitches {
		return
	}
	owners := make([]book.AccountID, 0, x.book.Len())
	for _, order := range x.book.All() {
		owners = append(owners, order.Account)
	}
	slices.Sort(owners) // The tables by account are far larger than the book, so they are the ones to read in sequence.
	for index, account := range owners {
		x.prefetchControlRecord(owners[min(index+prefetchDistance, len(owners)-1)])
		x.triggerSwitchIfDue(account)
	}
}

func (x *executor) triggerEarliestSwitches() {
	for range x.workLimits.switchCount {
		account, isDue := x.controls.findDueSwitch(x.checkpoint.Height, x.timestampMs)
		if !isDue {
			break
		}
		x.triggerSwitch(account)
	}
	_, x.hasDueSwitches = x.controls.findDueSwitch(x.checkpoint.Height, x.timestampMs)
}

// triggerSwitchIfDue precedes each operation of account. A switch that triggerDueSwitches has not reached
// would otherwise cancel orders that were placed after its deadline.
func (x *executor) triggerSwitchIfDue(account book.AccountID) {
	if !x.hasDueSwitches {
		return
	}
	if record := x.controls.get(account); record.isSwitchDue(x.checkpoint.Height, x.timestampMs) {
		x.triggerSwitch(account)
	}
}

func (x *executor) triggerSwitch(account book.AccountID) {
	x.setSwitch(account, 0, 0)
	x.matcher.cancelAccountOrders(account, protocol.AllMarkets, protocol.ReasonScheduledCancel)
}

func (x *executor) cancelAllOrders(selected protocol.MarketID) protocol.Reason {
	if selected != protocol.AllMarkets && int(selected) >= len(x.markets) {
		return protocol.ReasonUnknownMarket
	}
	hasCancelled := x.matcher.cancelAccountOrders(x.sender.account, selected, protocol.ReasonCancelled)
	if !hasCancelled {
		return protocol.ReasonUnknownOrder
	}
	return protocol.ReasonNone
}

// cancelAccountOrders closes the orders of account in the selected markets, and reports whether there were any.
func (x *executor) cancelAccountOrders(account book.AccountID, selected protocol.MarketID, reason protocol.Reason) bool {
	initialCount := x.book.Len()
	for market := range protocol.MarketID(len(x.markets)) {
		if selected != protocol.AllMarkets && selected != market {
			continue
		}
		for slot := x.book.FindNewest(account, market); slot != book.NoSlot; slot = x.book.FindNewest(account, market) {
			x.prefetchAndClose(slot, reason)
		}
	}
	return x.book.Len() < initialCount
}

// closeExpiredOrders closes the orders that cannot trade after block height.
func (x *executor) closeExpiredOrders(height uint64) {
	for slot := x.book.FindExpired(height); slot != book.NoSlot; slot = x.book.FindExpired(height) {
		x.prefetchAndClose(slot, protocol.ReasonExpired)
	}
}

// closeOrdersExpiredByTime precedes the operations of the block, whose timestamp no earlier block knew.
func (x *executor) closeOrdersExpiredByTime() {
	for slot := x.book.FindExpiredByTime(x.timestampMs); slot != book.NoSlot; slot = x.book.FindExpiredByTime(x.timestampMs) {
		x.prefetchAndClose(slot, protocol.ReasonExpired)
	}
}

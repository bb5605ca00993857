package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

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
	x.controls.setSwitch(x.sender.account, height, timeMs)
	x.events.Switches = append(dense.Reserve(x.events.Switches),
		event.Switch{Cause: x.cause, OrderCount: x.book.CountInMarket(x.sender.account, protocol.AllMarkets)})
	return protocol.ReasonNone
}

// triggerDueSwitches precedes the operations of the block. Afterwards no account with a due switch has an order.
//
// Every account can have a switch for the same block, and there are far more accounts than orders. So beyond
// switchCount the switches trigger in account order, and those that would cancel nothing wait.
func (x *executor) triggerDueSwitches() {
	var accounts []book.AccountID
	x.triggerEarliestSwitches(func(account book.AccountID) { accounts = append(accounts, account) })
	for index := 0; x.hasDueSwitches && index < x.controls.records.Len(); index++ {
		if account := book.AccountID(index); x.book.HasOrders(account) && x.isSwitchDue(account) {
			x.controls.setSwitch(account, 0, 0)
			accounts = append(dense.Reserve(accounts), account)
		}
	}
	x.closeOrders(x.listOrdersOfAccounts(accounts), protocol.ReasonScheduledCancel)
}

// listOrdersOfAccounts concatenates the results of AppendByAccount.
func (x *executor) listOrdersOfAccounts(accounts []book.AccountID) []book.Slot {
	const accountsPerTask = 1024
	parts := make([][]book.Slot, len(accounts)/accountsPerTask+1)
	dense.ProcessInParallel(len(accounts), accountsPerTask, func(first, end int) {
		slots := make([]book.Slot, 0, end-first)
		var queue dense.PrefetchQueue
		queue.ProcessInStages(first, end,
			func(index int) { x.book.PrefetchAccountLists(&queue, accounts[index]) },
			func(index int) { slots = x.book.AppendByAccount(slots, accounts[index], protocol.AllMarkets) })
		parts[first/accountsPerTask] = slots
	})
	return slices.Concat(parts...)
}

// triggerEarliestSwitches clears up to switchCount due switches, and calls cancelOrders for each.
func (x *executor) triggerEarliestSwitches(cancelOrders func(book.AccountID)) {
	for range x.workLimits.switchCount {
		account, isDue := x.controls.findDueSwitch(x.checkpoint.Height, x.timestampMs)
		if !isDue {
			break
		}
		x.controls.setSwitch(account, 0, 0)
		cancelOrders(account)
	}
	_, x.hasDueSwitches = x.controls.findDueSwitch(x.checkpoint.Height, x.timestampMs)
}

func (x *executor) isSwitchDue(account book.AccountID) bool {
	return x.controls.getPacked(account).isSwitchDue(x.checkpoint.Height, x.timestampMs)
}

// triggerSwitchIfDue precedes each operation of account. A switch that triggerDueSwitches has not reached
// would otherwise cancel orders that were placed after its deadline.
func (x *executor) triggerSwitchIfDue(account book.AccountID) {
	if x.hasDueSwitches && x.isSwitchDue(account) {
		x.controls.setSwitch(account, 0, 0)
		x.matcher.cancelAccountOrders(account, protocol.AllMarkets, protocol.ReasonScheduledCancel)
	}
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
	x.cancelledSlots = x.book.AppendByAccount(x.cancelledSlots[:0], account, selected)
	x.closeOrders(x.cancelledSlots, reason)
	return len(x.cancelledSlots) > 0
}

// closeExpiredOrders closes the orders that cannot trade after block height.
func (x *executor) closeExpiredOrders(height uint64) {
	x.closeOrders(x.book.ListExpired(height), protocol.ReasonExpired)
}

// closeOrdersExpiredByTime precedes the operations of the block, whose timestamp no earlier block knew.
func (x *executor) closeOrdersExpiredByTime() {
	x.closeOrders(x.book.ListExpiredByTime(x.timestampMs), protocol.ReasonExpired)
}

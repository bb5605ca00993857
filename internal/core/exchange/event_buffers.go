package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
)

// Consumers read a block's events as slices, so those cannot grow in chunks. They are sized for an ordinary block, and
// grow in few steps toward what closing the whole book would need.

// reserveEvents sizes the two long event lists for somewhat more events than the previous block had.
func (x *executor) reserveEvents(operationCount int) {
	previousTradeCount := x.tradeCount - x.getUndoRecord(x.checkpoint.Height-1).summary.tradeCount
	tradeCount := max(operationCount/16, int(min(uint64(operationCount), previousTradeCount+previousTradeCount/2)))
	x.expectedEventCount = max(operationCount+operationCount/16+tradeCount, min(3*operationCount, x.previousOrderEventCount*9/8))
	x.events.Orders = make([]event.Order, 0, x.expectedEventCount)
	x.events.Trades = make([]event.Trade, 0, tradeCount)
}

// estimateEventCountMax returns how far a list with length events is likely to grow. Up to twice the expected length,
// the block probably does not close the whole book.
func (x *executor) estimateEventCountMax(length int) int {
	if length < 2*x.expectedEventCount {
		return 2 * x.expectedEventCount
	}
	return x.initialOrderCount + x.expectedEventCount
}

// reserveOrderEvents makes room for count more order events.
func (x *executor) reserveOrderEvents(count int) {
	if count > cap(x.events.Orders)-len(x.events.Orders) {
		x.events.Orders = dense.Grow(x.events.Orders, count+max(0, x.expectedEventCount-len(x.events.Orders)), x.estimateEventCountMax(len(x.events.Orders)))
	}
}

// reserveTradeEvent makes room for one more trade.
func (x *executor) reserveTradeEvent() {
	if len(x.events.Trades) == cap(x.events.Trades) {
		x.events.Trades = dense.Grow(x.events.Trades, 1, x.estimateEventCountMax(len(x.events.Trades)))
	}
}

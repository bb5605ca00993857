package exchange

import (
	"sync"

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
	x.events.Orders = takeBuffer(&x.spareEvents.orders, x.expectedEventCount)
	x.events.Trades = takeBuffer(&x.spareEvents.trades, tradeCount)
	x.expectedTradeCount = tradeCount
}

// eventBuffers holds empty event lists whose memory is already mapped.
type eventBuffers struct {
	orders []event.Order
	trades []event.Trade
}

// takeBuffer returns an empty list with a capacity from count to a quarter more, and sets spare to nil.
func takeBuffer[T any](spare *[]T, count int) []T {
	buffer := *spare
	if *spare = nil; cap(buffer) < count || cap(buffer) > count+count/4 {
		return make([]T, 0, count)
	}
	return buffer
}

// allocateBuffer returns an empty list for somewhat more than count elements, and takes its page faults.
func allocateBuffer[T any](count int) []T {
	buffer := make([]T, count+count/16)
	clear(buffer)
	return buffer[:0]
}

// startBufferAllocation sets spareEvents on another core if the block is large, because the next one is probably as large.
// The caller must call wait before the block ends.
func (x *executor) startBufferAllocation() (wait func()) {
	const eventCountMin = 1 << 16
	var allocation sync.WaitGroup
	if spare, orderCount, tradeCount := &x.spareEvents, x.expectedEventCount, x.expectedTradeCount; orderCount >= eventCountMin {
		allocation.Go(func() {
			*spare = eventBuffers{allocateBuffer[event.Order](orderCount), allocateBuffer[event.Trade](tradeCount)}
		})
	}
	return allocation.Wait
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

package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// A stop is due once a standing quote of its own side has reached its trigger in each block of a window, which begins after
// the stop's own block. A trade or a quote of the other side would not do: in an empty book, anyone can make one at any price
// for nothing (journal/stop-orders.md).

// stopWatches lists, in ascending order, the sides whose best quote reaches a trigger. Only those cost time in a block that
// has no event in their market. The list and its readings are immutable between blocks.
type stopWatches []stopWatch

type stopWatch struct {
	market protocol.MarketID
	side   protocol.Side
	// readings has one entry for each of the latest consecutive blocks with a standing quote, and fewer than a window.
	readings []stopReading
}

type stopReading struct {
	standingPrice uint64
	// priorOrderCount is the last sequence number before the block.
	priorOrderCount uint64
}

func (s *summary) countWindowBlocks() int {
	return int(s.registry.Profile().CountBlocks(protocol.StopWindowMs))
}

// advanceStopWatches adds the block to each watch, and returns the due stops as book.AppendReachedStops does.
func (x *executor) advanceStopWatches() (due []dense.SortEntry) {
	x.stopWatches = slices.Clone(x.stopWatches)
	for index := range x.stopWatches {
		watch := &x.stopWatches[index]
		price := x.standingQuotes.prices[watch.market][watch.side]
		if price == 0 || x.isMatchingStopped || x.marketRules[watch.market].IsHalted {
			watch.readings = nil
			continue
		}
		watch.readings = append(slices.Clip(watch.readings), stopReading{price, x.undo.summary.orderCount})
		if len(watch.readings) < x.countWindowBlocks() {
			continue
		}
		for _, reading := range watch.readings {
			if isWithinLimitPrice(watch.side, price, reading.standingPrice) {
				price = reading.standingPrice
			}
		}
		due = x.book.AppendReachedStops(due, watch.market, watch.side, price, watch.readings[0].priorOrderCount)
		watch.readings = watch.readings[1:]
	}
	return due
}

// selectStopWatches follows advanceStopWatches and the block's last new order. Only a new order improves a quote or adds a trigger.
func (x *executor) selectStopWatches() {
	var isListed [protocol.MarketsMax][2]bool
	for _, watch := range x.stopWatches {
		isListed[watch.market][watch.side] = true
	}
	for index := range x.events.Orders {
		if order := &x.events.Orders[index]; order.IsNew && !isListed[order.Market][order.Side] {
			isListed[order.Market][order.Side] = true
			x.stopWatches = append(x.stopWatches, stopWatch{market: order.Market, side: order.Side})
		}
	}
	x.stopWatches = slices.DeleteFunc(x.stopWatches, func(watch stopWatch) bool {
		bestPrice := x.book.Get(x.book.FindBest(watch.market, watch.side)).Price
		return bestPrice == 0 || !x.book.HasReachedStop(watch.market, watch.side, bestPrice)
	})
	slices.SortFunc(x.stopWatches, func(a, b stopWatch) int { return cmp.Or(cmp.Compare(a.market, b.market), cmp.Compare(a.side, b.side)) })
}

func (w stopWatches) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(w))
	for _, watch := range w {
		buffer = codec.AppendCount(append(buffer, byte(watch.market), byte(watch.side)), len(watch.readings))
		for _, reading := range watch.readings {
			buffer = codec.AppendUint(codec.AppendUint(buffer, reading.standingPrice), reading.priorOrderCount)
		}
	}
	return buffer
}

func readStopWatches(reader *codec.Reader, windowBlockCount int) (watches stopWatches) {
	for range reader.ReadCount("stop watches", 2*protocol.MarketsMax) {
		watch := stopWatch{market: protocol.MarketID(reader.ReadUint8()), side: protocol.Side(reader.ReadUint8())}
		if int(watch.market) >= protocol.MarketsMax || watch.side > protocol.Sell {
			reader.Failf("stop watch has market %d and side %d", watch.market, watch.side)
		}
		for range reader.ReadCount("stop readings", windowBlockCount-1) {
			watch.readings = append(watch.readings, stopReading{reader.ReadUint(), reader.ReadUint()})
		}
		watches = append(watches, watch)
	}
	return watches
}

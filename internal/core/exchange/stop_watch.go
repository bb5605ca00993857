package exchange

import (
	"cmp"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// A stop is due once a standing quote of its own side has reached its trigger in each block of a window, which begins after
// the stop's own block. A trade or a quote of the other side would not do: in an empty book, anyone can make one at any price
// for nothing (journal/stop-orders.md).

// stopWatches lists, in ascending order, the sides that have a due stop or whose best quote reaches a trigger. Only those cost
// time in a block that has no event in their market. The list and its parts are immutable between blocks.
type stopWatches []stopWatch

type stopWatch struct {
	market protocol.MarketID
	side   protocol.Side
	// readings has the stops that each of the latest consecutive blocks has counted for, and is shorter than a window.
	readings []book.StopRange
	// dueRanges has the stops that are due and have not executed.
	dueRanges []book.StopRange
}

func (s *summary) countWindowBlocks() int {
	return int(s.registry.Profile().CountBlocks(protocol.StopWindowMs))
}

func (x *executor) canTrade(market protocol.MarketID) bool {
	return !x.isMatchingStopped && !x.marketRules[market].IsHalted
}

// advanceStopWatches adds the block to each watch.
func (x *executor) advanceStopWatches() {
	x.stopWatches = slices.Clone(x.stopWatches)
	for index := range x.stopWatches {
		watch := &x.stopWatches[index]
		price := x.standingQuotes.prices[watch.market][watch.side]
		if price == 0 || !x.canTrade(watch.market) {
			watch.readings = nil
			continue
		}
		watch.readings = append(slices.Clip(watch.readings), book.StopRange{Price: price, SequenceMax: x.undo.summary.orderCount})
		if len(watch.readings) < x.countWindowBlocks() {
			continue
		}
		intersection := watch.readings[0]
		for _, reading := range watch.readings {
			if isWithinLimitPrice(watch.side, intersection.Price, reading.Price) {
				intersection.Price = reading.Price
			}
		}
		watch.readings, watch.dueRanges = watch.readings[1:], append(slices.Clip(watch.dueRanges), intersection)
	}
}

// takeDueStops returns the stops that the block executes, oldest first and as book.AppendStopsInRanges does. It drops the ranges
// that have no other stop.
func (x *executor) takeDueStops() (due []dense.SortEntry) {
	for _, watch := range x.stopWatches {
		if x.canTrade(watch.market) {
			due = x.book.AppendStopsInRanges(due, watch.market, watch.side, watch.dueRanges)
		}
	}
	dense.SortEntries(due)
	firstWaitingSequence := uint64(math.MaxUint64)
	if countMax := x.workLimits.triggerCount; len(due) > countMax {
		due, firstWaitingSequence = due[:countMax], due[countMax].Minor
	}
	for index := range x.stopWatches {
		watch := &x.stopWatches[index]
		watch.dueRanges = slices.DeleteFunc(slices.Clone(watch.dueRanges), func(stops book.StopRange) bool {
			return (x.canTrade(watch.market) && stops.SequenceMax < firstWaitingSequence) || !x.book.HasReachedStop(watch.market, watch.side, stops.Price)
		})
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
		return len(watch.dueRanges) == 0 && (bestPrice == 0 || !x.book.HasReachedStop(watch.market, watch.side, bestPrice))
	})
	slices.SortFunc(x.stopWatches, func(a, b stopWatch) int { return cmp.Or(cmp.Compare(a.market, b.market), cmp.Compare(a.side, b.side)) })
}

func (w stopWatches) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(w))
	for _, watch := range w {
		buffer = append(buffer, byte(watch.market), byte(watch.side))
		for _, ranges := range [][]book.StopRange{watch.readings, watch.dueRanges} {
			buffer = codec.AppendCount(buffer, len(ranges))
			for _, stops := range ranges {
				buffer = codec.AppendUint(codec.AppendUint(buffer, stops.Price), stops.SequenceMax)
			}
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
		watch.readings, watch.dueRanges = readStopRanges(reader, windowBlockCount-1), readStopRanges(reader, reader.Len()/2)
		watches = append(watches, watch)
	}
	return watches
}

func readStopRanges(reader *codec.Reader, countMax int) (ranges []book.StopRange) {
	for count := reader.ReadCount("stop ranges", countMax); len(ranges) < count && reader.Err() == nil; {
		ranges = append(ranges, book.StopRange{Price: reader.ReadUint(), SequenceMax: reader.ReadUint()})
	}
	return ranges
}

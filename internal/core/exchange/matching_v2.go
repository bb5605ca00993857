package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

func (x *executorV2) findReplacedOrder(id uint64) book.Slot {
	slot := x.executor.findReplacedOrder(id)
	if slot == book.NoSlot || x.checkVoid(x.book.Get(slot)) != protocol.ReasonNone {
		return book.NoSlot
	}
	return slot
}

func (x *executorV2) wouldTrade(taker *book.Order) bool {
	slot := x.findMaker(taker)
	return slot != book.NoSlot && x.checkVoid(x.book.Get(slot)) == protocol.ReasonNone
}

// matchOrder also removes the void orders that taker reaches, and stops when a budget is exhausted.
func (x *executorV2) matchOrder(taker *book.Order) protocol.Reason {
	for slot := x.findMaker(taker); slot != book.NoSlot && taker.Remaining > 0; slot = x.findMaker(taker) {
		if taker.TimeInForce == protocol.PostOnly && x.wouldTrade(taker) { // Void orders preceded this maker.
			return protocol.ReasonWouldTrade
		}
		closeReason, isReserved := x.reserveMaker(taker, x.book.Get(slot))
		if !isReserved {
			return protocol.ReasonWorkLimit
		}
		if closeReason != protocol.ReasonNone {
			x.prefetchMakers(taker.Market, taker.Side.Opposite())
			x.closeOrder(slot, closeReason)
		} else if !x.tryMatchMaker(taker, slot) {
			break
		}
	}
	return x.restRemainder(taker)
}

// reserveMaker charges the meeting of taker and maker to its budget. closeReason is ReasonNone if they
// trade, and otherwise says why maker is closed.
func (x *executorV2) reserveMaker(taker, maker *book.Order) (closeReason protocol.Reason, isReserved bool) {
	if reason := x.checkVoid(maker); reason != protocol.ReasonNone {
		reserved := &x.work.cleanupBySide[maker.Market][maker.Side]
		return reason, x.reserveRemoval(reserved, maker) || x.reserveRemoval(&x.work.cleanup, maker)
	}
	if maker.Account == taker.Account {
		return protocol.ReasonSelfTrade, x.reserveRemoval(&x.work.closures, maker)
	}
	return protocol.ReasonNone, x.work.fills.spend(1)
}

func (x *executorV2) simulateMatching(taker *book.Order, visitedCountMax int) (isFilled bool, visitedCount int) {
	remainder, dryRun := *taker, *x
	for maker := range x.book.ScanByPriority(taker.Market, taker.Side.Opposite()) {
		if visitedCount == visitedCountMax || !isWithinLimitPrice(taker.Side, taker.Price, maker.Price) {
			break
		}
		visitedCount++
		closeReason, isReserved := dryRun.reserveMaker(taker, maker)
		if !isReserved || (closeReason == protocol.ReasonNone && x.simulateFill(&remainder, maker)) {
			break
		}
	}
	return remainder.Remaining == 0, visitedCount
}

// admitOrder also applies the doubling minimum. A displacement that closes no bid gets its reservations back.
func (x *executorV2) admitOrder(order *book.Order, asset protocol.AssetID, amount uint64) protocol.Reason {
	if !x.hasOrderCapacity(order) {
		return protocol.ReasonStateFull
	}
	initialWork, initialCount := x.work, x.book.Len()
	reason := x.executor.admitOrder(order, asset, amount)
	if reason != protocol.ReasonNone && x.book.Len() == initialCount {
		x.work = initialWork
	}
	return reason
}

func (x *executorV2) reserveDisplacement(bid *book.Order) bool {
	return x.reserveRemoval(&x.work.displacements, bid) || x.reserveRemoval(&x.work.closures, bid)
}

func isRefusalV2(cancelReason protocol.Reason) bool {
	return cancelReason == protocol.ReasonStateFull || cancelReason == protocol.ReasonWorkLimit
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// matchOrder trades taker against the book in price-time priority and reports whether the book
// changed. Every iteration but the last removes a resting order.
//
// Matching stops early only if the remainder of an ask is worth nothing at the best bid. It is then
// worth nothing at its own, lower price too and does not rest, so the book is never crossed.
func (x *executor) matchOrder(taker *book.Order) (hasMatched bool) {
	market := &x.markets[taker.Market]
	for ; taker.Remaining > 0; hasMatched = true {
		slot := x.findMaker(taker)
		if slot == book.NoSlot {
			break
		}
		maker := *x.book.Get(slot)
		if maker.Account == taker.Account {
			x.closeOrder(slot, protocol.ReasonSelfTrade)
			continue
		}
		quantity, value := market.computeFill(maker.Price, taker.Side, taker.Remaining, maker.Remaining)
		if value == 0 {
			break
		}
		taker.Remaining -= quantity
		x.reduceMaker(slot, quantity)
		x.settleTrade(taker, &maker, quantity, value)
	}
	return hasMatched
}

// findMaker returns the best resting order whose price taker accepts, or NoSlot.
func (x *executor) findMaker(taker *book.Order) book.Slot {
	slot := x.book.FindBest(taker.Market, taker.Side.Opposite())
	if slot != book.NoSlot && isWithinLimitPrice(taker.Side, taker.Price, x.book.Get(slot).Price) {
		return slot
	}
	return book.NoSlot
}

// reduceMaker subtracts a filled quantity from a resting order and releases the funds that the
// order no longer needs, which cover its side of the fill.
func (x *executor) reduceMaker(slot book.Slot, quantity uint64) {
	maker := *x.book.Get(slot)
	asset, released := x.computeOrderHold(&maker)
	maker.Remaining -= quantity
	cancelReason := protocol.ReasonNone
	switch {
	case maker.Remaining == 0:
		x.book.Remove(slot)
	case x.markets[maker.Market].isUnfillable(maker.Side, maker.Price, maker.Remaining):
		x.book.Remove(slot)
		cancelReason = protocol.ReasonBelowMinimum
	default:
		x.book.Reduce(slot, quantity)
		_, stillHeld := x.computeOrderHold(&maker)
		released -= stillHeld
	}
	x.accounts.releaseFunds(maker.Account, asset, released)
	x.emitOrder(&maker, cancelReason)
}

// settleTrade exchanges quantity tokens for value coins between the available balances of two accounts.
func (x *executor) settleTrade(taker, maker *book.Order, quantity, value uint64) {
	x.tradeCount++
	x.events.Trades = append(x.events.Trades, event.Trade{
		Cause: x.cause, Market: taker.Market, TakerSide: taker.Side, Sequence: x.tradeCount,
		Price: maker.Price, Quantity: quantity, Value: value,
		Maker: x.settleParty(maker, quantity, value, x.parameters[protocol.MakerFeeBasisPoints]),
		Taker: x.settleParty(taker, quantity, value, x.parameters[protocol.TakerFeeBasisPoints]),
	})
}

// settleParty applies one side of a trade. The fee is rounded down, so that the party receives
// something from every fill and no counterparty can raise its fees by splitting an order.
func (x *executor) settleParty(order *book.Order, quantity, value, feeBasisPoints uint64) event.TradeParty {
	market := &x.markets[order.Market]
	paidAsset, paid, receivedAsset, received := market.Coin, value, market.Token, quantity
	if order.Side == protocol.Sell {
		paidAsset, paid, receivedAsset, received = receivedAsset, received, paidAsset, paid
	}
	fee := protocol.MulDivFloor(received, feeBasisPoints, protocol.BasisPointsPerUnit)
	x.accounts.subtractAvailable(order.Account, paidAsset, paid)
	x.accounts.addAvailable(order.Account, receivedAsset, received-fee)
	x.fees[receivedAsset] += fee
	return event.TradeParty{Owner: x.getOwner(order.Account), OrderID: order.ID, OrderSequence: order.Sequence, Fee: fee}
}

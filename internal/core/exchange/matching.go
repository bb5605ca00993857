package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// matchOrder trades taker against the book in price-time priority. It rests the remainder, or returns why
// that is cancelled. Every iteration but the last removes a resting order.
func (x *executor) matchOrder(taker *book.Order) protocol.Reason {
	for taker.Remaining > 0 {
		slot := x.findMaker(taker)
		if slot == book.NoSlot || !x.tryMatchMaker(taker, slot) {
			break
		}
	}
	return x.restRemainder(taker)
}

// matchMarketBuy is matchOrder up to the edge of the price band, or until the balance of taker ends. Its last fill then
// rounds as if it completed taker.
func (x *executor) matchMarketBuy(taker *book.Order) protocol.Reason {
	market := &x.markets[taker.Market]
	taker.Price = x.computeBandEdge(protocol.Buy, x.findMarketPrice(taker.Market, protocol.Buy))
	for slot := x.findMaker(taker); slot != book.NoSlot && taker.Remaining > 0; slot = x.findMaker(taker) {
		maker := x.book.Get(slot)
		affordable := protocol.MulDivFloor(x.accounts.getBalance(taker.Account, market.Coin).Available, market.tokenScale, maker.Price)
		if maker.Account != taker.Account && affordable < min(taker.Remaining, maker.Remaining) {
			unaffordable := taker.Remaining - (affordable - affordable%x.marketRules[taker.Market].LotSize)
			if taker.Remaining -= unaffordable; taker.Remaining > 0 {
				x.tryMatchMaker(taker, slot)
			}
			taker.Remaining += unaffordable
			return protocol.ReasonInsufficientBalance
		}
		if !x.tryMatchMaker(taker, slot) {
			break
		}
	}
	return x.restRemainder(taker)
}

// tryMatchMaker trades taker with the order in slot, or closes that order if both have the same account.
//
// It returns false if the remainder of an ask is worth nothing at the best bid. The ask is then worth
// nothing at its own, lower price too and does not rest, so the book is never crossed.
func (x *executor) tryMatchMaker(taker *book.Order, slot book.Slot) bool {
	maker := *x.book.Get(slot)
	isSelfTrade := maker.Account == taker.Account
	if isSelfTrade || taker.Remaining >= maker.Remaining {
		x.prefetchMakers(maker.Market, maker.Side)
	}
	if isSelfTrade {
		x.closeOrder(slot, protocol.ReasonSelfTrade)
		return true
	}
	quantity, value := x.markets[taker.Market].computeFill(maker.Price, taker.Side, taker.Remaining, maker.Remaining)
	if value == 0 {
		return false
	}
	x.reduceMaker(slot, quantity)
	x.settleTrade(taker, &maker, quantity, value)
	taker.Remaining -= quantity
	return true
}

// findMaker returns the best resting order whose price taker accepts, or NoSlot.
func (x *executor) findMaker(taker *book.Order) book.Slot {
	return x.book.FindBestWithin(taker.Market, taker.Side.Opposite(), taker.Price)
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
	x.releaseOrderFunds(&maker, asset, released)
	if x.rules.FillsLowerRemainingPriorHeld {
		x.lowerRemainingPriorHeld(&maker, asset, released)
	}
	x.emitOrder(&maker, cancelReason)
}

// settleTrade exchanges quantity tokens for value coins between the available balances of two accounts.
func (x *executor) settleTrade(taker, maker *book.Order, quantity, value uint64) {
	x.tradeCount++
	x.reserveTradeEvent()
	trade := dense.AppendElement(&x.events.Trades)
	trade.Cause, trade.Market, trade.TakerSide, trade.Sequence = x.cause, taker.Market, taker.Side, x.tradeCount
	trade.Price, trade.Quantity, trade.Value = maker.Price, quantity, value
	x.settleParty(&trade.Maker, maker, quantity, value, x.parameters[protocol.MakerFeeBasisPoints])
	x.settleParty(&trade.Taker, taker, quantity, value, x.parameters[protocol.TakerFeeBasisPoints])
}

// settleParty applies one side of a trade, and describes it in party. The party pays its fee out of what it receives.
func (x *executor) settleParty(party *event.TradeParty, order *book.Order, quantity, value, feeBasisPoints uint64) {
	market := &x.markets[order.Market]
	paidAsset, receivedAsset := market.Coin, market.Token
	paid, received := value, quantity
	if order.Side == protocol.Sell {
		paidAsset, receivedAsset = receivedAsset, paidAsset
		paid, received = received, paid
	}
	x.accounts.subtractAvailable(order.Account, paidAsset, paid)
	party.Fee = x.accounts.creditProceeds(order.Account, receivedAsset, received, feeBasisPoints, x.rules.CarriesFeeRemainders)
	party.Owner, party.OrderID, party.OrderSequence = x.getOwner(order.Account), order.ID, order.Sequence
	x.fees[receivedAsset] += party.Fee
}

// computeFee carries the fraction of a base unit from one fill of an account to its next. The sum of the
// fees is then the exact fee rounded down once, however anyone splits the orders (journal/rounding.md).
func computeFee(received, feeBasisPoints, carried uint64) (fee, remainder uint64) {
	const denominator = protocol.BasisPointsPerUnit
	owed := received%denominator*feeBasisPoints + carried
	return received/denominator*feeBasisPoints + owed/denominator, owed % denominator
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// applySwap plans every leg before the first fill, because no fill can be reverted. Nothing rests, so the limit does not apply.
func (x *executor) applySwap(request *protocol.Swap) protocol.Reason {
	route, reason := x.catalog.ResolveRoute(make([]protocol.SwapLeg, 0, protocol.SwapMarketsMax), request.Asset, request.Markets)
	if reason == protocol.ReasonNone {
		reason = x.validateSwap(request)
	}
	if reason != protocol.ReasonNone {
		return reason
	}
	planner := swapPlanner{State: x.State, account: x.sender.account, visitedCountMax: min(SwapOrdersMax, x.countAllowedVisits(x.sender.account))}
	planner.usesCache = x.failedVisits.countAvailable() < planner.visitedCountMax
	legs, reason := planner.planLegs(make([]PlannedLeg, 0, protocol.SwapMarketsMax), route, request.Amount)
	if reason == protocol.ReasonNone && legs[len(legs)-1].Received < request.Minimum {
		reason = protocol.ReasonMinimumNotMet
	}
	if reason != protocol.ReasonNone {
		x.chargeFailedVisits(x.sender.account, planner.visitedCount)
		return reason
	}
	var result event.SwapResult
	for index := range legs {
		if spent := x.executeLeg(&legs[index], request.ID+uint64(index)); index == 0 {
			result.Spent = spent
		} else {
			result.Remainder = result.Received - spent
		}
		result.Received = legs[index].Received
	}
	x.events.Swaps = append(dense.Reserve(x.events.Swaps), event.Swap{Cause: x.cause, Owner: x.sender.owner, SwapResult: result})
	return protocol.ReasonNone
}

func (x *executor) validateSwap(request *protocol.Swap) protocol.Reason {
	if reason := x.checkPlacementConditions(); reason != protocol.ReasonNone {
		return reason
	}
	if !isValidAmount(request.Amount) || !isValidAmount(request.Minimum) {
		return protocol.ReasonInvalidAmount
	}
	if x.sender.account == noAccount || x.accounts.getBalance(x.sender.account, request.Asset).Available < request.Amount {
		return protocol.ReasonInsufficientBalance
	}
	for index := range request.Markets {
		if x.book.Find(x.sender.account, request.ID+uint64(index)) != book.NoSlot {
			return protocol.ReasonDuplicateOrderID
		}
	}
	return protocol.ReasonNone
}

// executeLeg places the order of leg, and returns what it spent.
func (x *executor) executeLeg(leg *PlannedLeg, id uint64) (spent uint64) {
	x.orderCount++
	x.taker = book.Order{
		ID: id, Sequence: x.orderCount, Account: x.sender.account, Market: leg.Market, Side: leg.Side, Type: protocol.MarketOrder,
		TimeInForce: protocol.ImmediateOrCancel, Price: leg.worstPrice, Quantity: leg.Quantity, Remaining: leg.Quantity,
	}
	tradeCount := len(x.events.Trades)
	placed := x.emitOrder(&x.taker, x.matchOrder(&x.taker))
	placed.IsNew, placed.Price = true, 0
	x.chargeHolderFee(leg.Output, leg.holderFee)
	if leg.Side == protocol.Sell {
		return leg.Quantity
	}
	for index := tradeCount; index < len(x.events.Trades); index++ {
		spent += x.events.Trades[index].Value
	}
	return spent
}

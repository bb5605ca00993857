package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A FOK order that fails consumes nothing, so without these bounds its cost would grow with the
// book, and a block full of them would take minutes.
const (
	// FillOrKillOrdersMax is the number of resting orders that a FOK order may reach, less those that
	// the same trader's failed FOK orders have reached in this block.
	FillOrKillOrdersMax = 1000
	// FillOrKillOrdersMin is the number that it may reach in any case.
	FillOrKillOrdersMin = 16
)

// sizeExemptions let a replace keep a remainder that a vote or a fill has made invalid for a new order. Only an order
// that is already below the minimum is exempt from it, so that a replace cannot create dust.
type sizeExemptions struct {
	fromLotSize, fromMinimum bool
	// keptPrices are the prices of the replaced order, which are exempt from the tick size.
	keptPrices [3]uint64
}

// isValidPrice reports whether an order in market may have price.
func (x *executor) isValidPrice(market protocol.MarketID, price uint64, exemptions sizeExemptions) bool {
	return isValidAmount(price) && (price%x.marketRules[market].TickSize == 0 || slices.Contains(exemptions.keptPrices[:], price))
}

// placeOrder matches request against the book and rests or cancels its remainder.
func (x *executor) placeOrder(request *protocol.PlaceOrder, inherited inheritedTerms) protocol.Reason {
	if reason := x.checkPlacementConditions(); reason != protocol.ReasonNone {
		return reason
	}
	exemptions := inherited.exemptions
	if reason := x.validateOrder(request, exemptions); reason != protocol.ReasonNone {
		return reason
	}
	if x.sender.account == noAccount {
		return protocol.ReasonInsufficientBalance
	}
	order := x.initializeTaker(request)
	if request.Type == protocol.MarketOrder {
		if reason := x.convertMarketOrder(order, exemptions); reason != protocol.ReasonNone {
			return reason
		}
	}
	order.Quantity += inherited.filledQuantity
	order.ExpiryTimeMs = cmp.Or(order.ExpiryTimeMs, inherited.expiryTimeMs)
	if reason := x.checkPreconditions(order); reason != protocol.ReasonNone {
		return reason
	}
	holderFee, reason := x.checkNewHolder(order)
	if reason != protocol.ReasonNone {
		return reason
	}
	if order.HasStop() {
		return x.placeStop(order)
	}

	eventCount := len(x.events.Orders)
	var cancelReason protocol.Reason
	if request.Type == protocol.MarketOrder && order.Side == protocol.Buy && x.rules.MarketBuysSpendBalance {
		cancelReason = x.matchMarketBuy(order)
	} else {
		cancelReason = x.matcher.matchOrder(order)
	}
	if hasEffect := len(x.events.Orders) > eventCount; !hasEffect && isRefusal(cancelReason) {
		return cancelReason
	}
	x.chargeHolderFee(x.markets[order.Market].Token, holderFee)
	x.orderCount++
	accepted := x.emitOrder(order, cancelReason)
	accepted.IsNew, accepted.Price = true, request.Price
	return protocol.ReasonNone
}

// initializeTaker returns x.taker as the sender's next order.
func (x *executor) initializeTaker(request *protocol.PlaceOrder) *book.Order {
	order := &x.taker
	order.ID, order.Sequence, order.Account = request.ID, x.orderCount+1, x.sender.account
	order.Market, order.Side, order.TimeInForce, order.Type, order.Stop = request.Market, request.Side, request.TimeInForce, request.Type, request.Stop
	order.Price, order.Quantity, order.Remaining = request.Price, request.Quantity, request.Quantity
	order.ExpiryHeight, order.ExpiryTimeMs = x.resolveExpiry(request.Deadline, request.ExpiryHeight)
	return order
}

// isRefusal reports whether a bound of the exchange, and not the order's own terms, cancelled a remainder.
func isRefusal(cancelReason protocol.Reason) bool {
	return cancelReason == protocol.ReasonCustodyLimit || cancelReason == protocol.ReasonAccountLimit ||
		cancelReason == protocol.ReasonPriceStale || cancelReason == protocol.ReasonMarketLimit || isRefusalV2(cancelReason)
}

// validateOrder makes the checks that depend on neither the account nor the book.
func (x *executor) validateOrder(request *protocol.PlaceOrder, exemptions sizeExemptions) protocol.Reason {
	if int(request.Market) >= len(x.markets) {
		return protocol.ReasonUnknownMarket
	}
	market := &x.marketRules[request.Market]
	isMarketOrder := request.Type == protocol.MarketOrder
	expiryReason := x.validateExpiry(request.Deadline, request.ExpiryHeight)
	switch {
	case market.IsHalted:
		return x.explainHalt(request.Market)
	case !isValidAmount(request.Quantity) || (request.Quantity%market.LotSize != 0 && !exemptions.fromLotSize):
		return protocol.ReasonInvalidQuantity
	case expiryReason != protocol.ReasonNone:
		return expiryReason
	case isMarketOrder && request.TimeInForce == protocol.PostOnly:
		return protocol.ReasonInvalidTimeInForce
	case isMarketOrder && request.Price == 0:
		return protocol.ReasonNone
	case isMarketOrder || !x.isValidPrice(request.Market, request.Price, exemptions):
		return protocol.ReasonInvalidPrice
	case request.Type.HasStop():
		return x.validateStop(request, exemptions)
	default:
		return x.validateOrderValue(request.Market, request.Price, request.Quantity, exemptions)
	}
}

func (x *executor) validateOrderValue(market protocol.MarketID, price, quantity uint64, exemptions sizeExemptions) protocol.Reason {
	switch value := x.markets[market].computeValueFloor(price, quantity); {
	case value > protocol.AmountMax:
		return protocol.ReasonInvalidAmount
	case value < x.marketRules[market].OrderValueMin && (value == 0 || !exemptions.fromMinimum):
		return protocol.ReasonBelowMinimum
	default:
		return protocol.ReasonNone
	}
}

// convertMarketOrder turns a market order into a limit order that never rests. Its price is the
// edge of the price band or, for a bid, the highest price that the account can pay if that is lower.
func (x *executor) convertMarketOrder(order *book.Order, exemptions sizeExemptions) protocol.Reason {
	best := x.book.FindBest(order.Market, order.Side.Opposite())
	if best == book.NoSlot {
		return protocol.ReasonNoLiquidity
	}
	market := &x.markets[order.Market]
	bestPrice := x.book.Get(best).Price
	order.Price = x.computeBandEdge(order.Side, bestPrice)
	if order.Side == protocol.Buy {
		available := x.accounts.getBalance(order.Account, market.Coin).Available
		affordablePrice := protocol.MulDivFloor(available, market.tokenScale, order.Quantity)
		order.Price = max(bestPrice, min(order.Price, affordablePrice))
	}
	if order.TimeInForce == protocol.GoodTillCancelled {
		order.TimeInForce = protocol.ImmediateOrCancel
	}
	return x.validateOrderValue(order.Market, bestPrice, order.Quantity, exemptions)
}

// computeBandEdge returns the worst price for side that is within the price band around price.
func (x *executor) computeBandEdge(side protocol.Side, price uint64) uint64 {
	width := protocol.MulDivFloor(price, x.parameters[protocol.PriceBandBasisPoints], protocol.BasisPointsPerUnit)
	if side == protocol.Buy {
		return price + width
	}
	return price - width
}

// checkPreconditions makes the checks against the account and the book, and modifies neither.
func (x *executor) checkPreconditions(order *book.Order) protocol.Reason {
	asset, amount := x.computeOrderHold(order)
	switch {
	case x.book.Find(order.Account, order.ID) != book.NoSlot:
		return protocol.ReasonDuplicateOrderID
	case x.accounts.getBalance(order.Account, asset).Available < amount:
		return protocol.ReasonInsufficientBalance
	case order.Type == protocol.StopOrder:
		return protocol.ReasonNone
	case (order.TimeInForce == protocol.PostOnly || order.Type == protocol.OCOOrder) && x.matcher.wouldTrade(order):
		return protocol.ReasonWouldTrade
	case x.isMatchingStopped && x.findMaker(order) != book.NoSlot:
		return x.explainStoppedMatching()
	case order.TimeInForce == protocol.FillOrKill && !x.canFillCompletely(order):
		return protocol.ReasonNotFilled
	default:
		return protocol.ReasonNone
	}
}

func (x *executor) wouldTrade(taker *book.Order) bool { return x.findMaker(taker) != book.NoSlot }

// canFillCompletely reports whether matchOrder would complete taker within the bound for FOK orders.
func (x *executor) canFillCompletely(taker *book.Order) bool {
	visitedCountMax, availableCount := x.countAllowedVisits(taker.Account), x.failedVisits.countAvailable()
	var isFilled bool
	var visitedCount int
	if x.rules.FillOrKillIgnoresSharedBudget && availableCount < visitedCountMax {
		isFilled, visitedCount = x.simulateCachedMatching(taker, visitedCountMax)
	} else {
		isFilled, visitedCount = x.matcher.simulateMatching(taker, min(visitedCountMax, availableCount))
	}
	if !isFilled {
		x.chargeFailedVisits(taker.Account, visitedCount)
	}
	return isFilled
}

// countAllowedVisits returns the number of resting orders that a FOK order or a swap of account may reach.
func (x *executor) countAllowedVisits(account book.AccountID) int {
	return max(FillOrKillOrdersMin, FillOrKillOrdersMax-x.failedVisitCounts[account])
}

func (x *executor) chargeFailedVisits(account book.AccountID, visitedCount int) {
	x.failedVisitCounts[account] += visitedCount
	x.failedVisits.spend(min(visitedCount, x.failedVisits.countAvailable()))
}

// simulateCachedMatching has the result of simulateMatching. Its visits are cheap enough to need no shared budget, but it slows
// the block's later modifications of that side.
func (x *executor) simulateCachedMatching(taker *book.Order, visitedCountMax int) (isFilled bool, visitedCount int) {
	slot, unfilledQuantity, visitedCount := x.book.FindFillingOrder(taker, visitedCountMax)
	remainder := book.Order{Market: taker.Market, Side: taker.Side, Remaining: unfilledQuantity}
	if slot != book.NoSlot {
		x.simulateFill(&remainder, x.book.Get(slot))
	}
	return remainder.Remaining == 0, visitedCount
}

// simulateMatching is matchOrder for at most visitedCountMax resting orders. It modifies nothing.
func (x *executor) simulateMatching(taker *book.Order, visitedCountMax int) (isFilled bool, visitedCount int) {
	remainder := *taker
	for maker := range x.book.ScanByPriority(taker.Market, taker.Side.Opposite()) {
		if visitedCount == visitedCountMax || !isWithinLimitPrice(taker.Side, taker.Price, maker.Price) {
			break
		}
		visitedCount++
		if maker.Account != taker.Account && x.simulateFill(&remainder, maker) {
			break
		}
	}
	return remainder.Remaining == 0, visitedCount
}

// simulateFill subtracts from taker what it would trade with maker, and reports whether matching ends there.
func (x *executor) simulateFill(taker, maker *book.Order) (isLast bool) {
	if maker.Remaining < taker.Remaining {
		taker.Remaining -= maker.Remaining
		return false
	}
	if _, value := x.markets[taker.Market].computeFill(maker.Price, taker.Side, taker.Remaining, maker.Remaining); value > 0 {
		taker.Remaining = 0
	}
	return true
}

// restRemainder inserts what is left of order after matching, or returns why that is cancelled.
func (x *executor) restRemainder(order *book.Order) protocol.Reason {
	switch {
	case order.Remaining == 0:
		return protocol.ReasonNone
	case order.TimeInForce == protocol.ImmediateOrCancel:
		return protocol.ReasonNotFilled
	case x.markets[order.Market].isUnfillable(order.Side, order.Price, order.Remaining):
		return protocol.ReasonBelowMinimum
	default:
		return x.insertOrder(order)
	}
}

// insertOrder holds the funds of order and adds it to the book, or returns why it is not admitted.
func (x *executor) insertOrder(order *book.Order) protocol.Reason {
	asset, amount := x.computeOrderHold(order)
	if reason := x.matcher.admitOrder(order, asset, amount); reason != protocol.ReasonNone {
		return reason
	}
	x.accounts.holdFunds(order.Account, asset, amount)
	x.book.Insert(order)
	x.indexRecentOrder(order)
	return protocol.ReasonNone
}

// admitOrder returns why order, which holds amount of asset, cannot rest. Only bids count toward the limit.
func (x *executor) admitOrder(order *book.Order, asset protocol.AssetID, amount uint64) protocol.Reason {
	if order.Side == protocol.Sell {
		return protocol.ReasonNone
	}
	return x.admitBid(order, asset, amount)
}

func (s *State) computeOrderHold(order *book.Order) (protocol.AssetID, uint64) {
	return s.markets[order.Market].computeHold(order.Side, order.GetHoldPrice(), order.Remaining)
}

// emitOrder records the state of order. cancelReason is ReasonNone unless its remainder is cancelled.
// The result is valid until the next call.
func (x *executor) emitOrder(order *book.Order, cancelReason protocol.Reason) *event.Order {
	x.reserveOrderEvents(1)
	emitted := dense.AppendElement(&x.events.Orders)
	x.describeOrderEvent(emitted, order, cancelReason)
	return emitted
}

func (x *executor) describeOrderEvent(emitted *event.Order, order *book.Order, cancelReason protocol.Reason) {
	status := event.OrderOpen
	if order.Remaining == 0 {
		status = event.OrderFilled
	} else if cancelReason != protocol.ReasonNone {
		status = event.OrderCancelled
	}
	*emitted = event.Order{Status: status, Reason: cancelReason}
	emitted.Cause = x.cause
	emitted.Owner = *x.locateOwner(order.Account)
	emitted.ID, emitted.Sequence = order.ID, order.Sequence
	emitted.Market, emitted.Side, emitted.Price = order.Market, order.Side, order.Price
	emitted.Quantity, emitted.Remaining = order.Quantity, order.Remaining
	emitted.TimeInForce, emitted.ExpiryHeight, emitted.ExpiryTimeMs = order.TimeInForce, order.ExpiryHeight, order.ExpiryTimeMs
	emitted.Type, emitted.Stop = order.Type, order.Stop
}

func (x *executor) getOwner(account book.AccountID) ledger.Address { return *x.locateOwner(account) }

// locateOwner avoids a cache miss for the sender's account. A copy of an address through the stack would wait for every
// earlier store that misses the cache.
func (x *executor) locateOwner(account book.AccountID) *ledger.Address {
	if account == x.sender.account {
		return &x.sender.owner
	}
	return x.accounts.balances.GetHeader(int(account))
}

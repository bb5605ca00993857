package exchange

import (
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// replaceLadder makes the quotes of request the sender's only orders in its market.
//
// The result depends on no order id of an earlier operation, so a sender that has missed a fill or a fork can neither
// leave an order behind nor double one. For the same reason, no invalid quote keeps the other orders from closing.
func (x *executor) replaceLadder(request *protocol.ReplaceLadder) protocol.Reason {
	if int(request.Market) >= len(x.markets) {
		return protocol.ReasonUnknownMarket
	}
	result := event.Ladder{Cause: x.cause, Owner: x.sender.owner, Market: request.Market}
	result.FirstID, result.Outcomes = request.FirstID, make([]protocol.QuoteOutcome, request.CountQuotes())
	// Each visited order closes or takes a quote, so the visits need no budget.
	x.cancelledSlots = x.book.AppendByAccount(x.cancelledSlots[:0], x.sender.account, request.Market)
	slices.Reverse(x.cancelledSlots) // The oldest order at a price takes its quote.
	closed, sides := x.cancelledSlots[:0], newLadderSides(request, result.Outcomes)
	for _, slot := range x.cancelledSlots {
		if order := x.book.Get(slot); !x.tryKeepQuote(slot, order, &sides[order.Side]) {
			closed = append(closed, slot)
		}
	}
	x.closeOrders(closed, protocol.ReasonReplaced)
	result.ClosedCount = len(closed)
	for side := range sides {
		x.placeQuotes(&sides[side])
	}
	x.events.Ladders = append(dense.Reserve(x.events.Ladders), result)
	return protocol.ReasonNone
}

// ladderSide is the bids or the asks of a ladder, best first.
type ladderSide struct {
	quotes []protocol.Quote
	// outcomes has the status protocol.QuotePlaced for each quote that still needs an order.
	outcomes []protocol.QuoteOutcome
	firstID  uint64
	// order is the latest result of selectOrder.
	order protocol.PlaceOrder
	// searchIndex is where the latest findQuote ended.
	searchIndex int
}

func newLadderSides(request *protocol.ReplaceLadder, outcomes []protocol.QuoteOutcome) (sides [2]ladderSide) {
	firstIndex := 0
	for side, quotes := range [...][]protocol.Quote{protocol.Buy: request.Bids, protocol.Sell: request.Asks} {
		sides[side].order = protocol.PlaceOrder{Market: request.Market, Side: protocol.Side(side), TimeInForce: request.TimeInForce}
		sides[side].quotes, sides[side].outcomes, sides[side].firstID = quotes, outcomes[firstIndex:][:len(quotes)], request.FirstID+uint64(firstIndex)
		firstIndex += len(quotes)
	}
	return sides
}

// selectOrder returns the order that the quote at index places. The result is valid until the next call.
func (s *ladderSide) selectOrder(index int) *protocol.PlaceOrder {
	s.order.ID, s.order.Price, s.order.Quantity = s.firstID+uint64(index), s.quotes[index].Price, s.quotes[index].Quantity
	return &s.order
}

// findQuote returns the index of the quote at price. The orders of the previous ladder rest best first, so the
// result is usually just after the previous one.
func (s *ladderSide) findQuote(price uint64) (index int, found bool) {
	isAtOrAfterPrice := func(index int) bool {
		return index == len(s.quotes) || isWithinLimitPrice(s.order.Side, price, s.quotes[index].Price)
	}
	if index = s.searchIndex; !isAtOrAfterPrice(index) {
		index++
	}
	if !isAtOrAfterPrice(index) || (index > 0 && isAtOrAfterPrice(index-1)) {
		index = sort.Search(len(s.quotes), isAtOrAfterPrice)
	}
	s.searchIndex = index
	return index, index < len(s.quotes) && s.quotes[index].Price == price
}

// tryKeepQuote reports whether order, which is in slot, stays open for a quote of side. If so, it sets that quote's outcome.
func (x *executor) tryKeepQuote(slot book.Slot, order *book.Order, side *ladderSide) bool {
	index, found := side.findQuote(order.Price)
	if !found || side.outcomes[index].Status != protocol.QuotePlaced || order.HasStop() || order.ExpiryHeight != 0 { // A time implies a height.
		return false
	}
	switch quote := side.selectOrder(index); {
	case quote.Quantity == order.Remaining:
		side.outcomes[index] = protocol.QuoteOutcome{OrderID: order.ID, Status: protocol.QuoteKept}
	case quote.Quantity < order.Remaining && x.validateOrder(quote, x.listExemptions(quote, order)) == protocol.ReasonNone:
		side.outcomes[index] = protocol.QuoteOutcome{OrderID: order.ID, Status: protocol.QuoteReduced}
		x.reduceOrder(slot, order.Remaining-quote.Quantity).IsAmendedInPlace = true
	default:
		return false
	}
	return true
}

// placeQuotes has the result of placeQuote for each quote of side that needs an order. If those after the crossing ones
// can rest together, it checks and updates the balance and the limit once (journal/ladder-batches.md).
func (x *executor) placeQuotes(side *ladderSide) {
	isCrossing, canRestTogether := len(side.quotes) > 1 && x.sender.account != noAccount, false
	var heldAsset protocol.AssetID
	var heldAmount uint64
	for index := range side.quotes {
		if index%book.PrefetchCountMax == 0 {
			x.prefetchQuotes(side, index)
		}
		if side.outcomes[index].Status != protocol.QuotePlaced {
			continue
		}
		x.failedVisits.allowanceUsed = 0 // Each quote counts as one operation.
		if isCrossing {
			isCrossing = x.wouldTrade(x.initializeTaker(side.selectOrder(index)))
			canRestTogether = !isCrossing && x.canRestTogether(side, index)
		}
		quote := side.selectOrder(index)
		if !canRestTogether || x.validateOrder(quote, sizeExemptions{}) != protocol.ReasonNone || x.book.Find(x.sender.account, quote.ID) != book.NoSlot {
			side.outcomes[index] = x.placeQuote(quote)
			continue
		}
		order := x.initializeTaker(quote)
		asset, amount := x.computeOrderHold(order)
		heldAsset, heldAmount = asset, heldAmount+amount
		x.book.Insert(order)
		x.indexRecentOrder(order)
		x.orderCount++
		x.emitOrder(order, protocol.ReasonNone).IsNew = true
		side.outcomes[index].OrderID = quote.ID
	}
	if heldAmount > 0 {
		x.accounts.holdFunds(x.sender.account, heldAsset, heldAmount)
	}
}

// canRestTogether reports whether placeOrder would rest each valid quote of side with a free id from first on, and do nothing else.
// The quote at first must not cross. Each bound on the held funds is monotonic, so what admits their sum admits each in turn.
func (x *executor) canRestTogether(side *ladderSide, first int) bool {
	if len(side.quotes)-first < 2 || x.checkPlacementConditions() != protocol.ReasonNone {
		return false
	}
	best, market := x.initializeTaker(side.selectOrder(first)), &x.markets[side.order.Market]
	asset, _ := x.computeOrderHold(best)
	var sum uint64
	for offset, quote := range side.quotes[first:] {
		if side.outcomes[first+offset].Status == protocol.QuotePlaced {
			_, amount := market.computeHold(best.Side, quote.Price, quote.Quantity)
			sum = min(sum+amount, unaffordable)
		}
	}
	if sum > x.accounts.getBalance(best.Account, asset).Available {
		return false
	}
	return best.Side == protocol.Sell || (x.computeHolderFee(best.Account, market.Token) == 0 && x.assessBid(best, asset, sum).isAdmissible())
}

func (x *executor) placeQuote(quote *protocol.PlaceOrder) protocol.QuoteOutcome {
	if reason := x.placeOrder(quote, inheritedTerms{}); reason != protocol.ReasonNone {
		return protocol.QuoteOutcome{OrderID: quote.ID, Status: protocol.QuoteRejected, Reason: reason}
	}
	accepted := &x.events.Orders[len(x.events.Orders)-1]
	if accepted.Status == event.OrderOpen && accepted.Remaining == quote.Quantity {
		return protocol.QuoteOutcome{OrderID: quote.ID}
	}
	return protocol.QuoteOutcome{
		OrderID: quote.ID, Status: protocol.QuoteMatched, FilledQuantity: quote.Quantity - accepted.Remaining, Reason: accepted.Reason,
	}
}

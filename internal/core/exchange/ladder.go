package exchange

import (
	"cmp"
	"slices"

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
	closed := x.cancelledSlots[:0]
	for _, slot := range x.cancelledSlots {
		if !x.tryKeepQuote(slot, request, result.Outcomes) {
			closed = append(closed, slot)
		}
	}
	x.closeOrders(closed, protocol.ReasonReplaced)
	result.ClosedCount = len(closed)
	for index := range result.Outcomes {
		if index%book.PrefetchCountMax == 0 {
			x.prefetchQuotes(request, result.Outcomes, index)
		}
		if result.Outcomes[index].Status == protocol.QuotePlaced {
			result.Outcomes[index] = x.placeQuote(request.GetOrder(index))
		}
	}
	x.events.Ladders = append(dense.Reserve(x.events.Ladders), result)
	return protocol.ReasonNone
}

// findQuote returns the index of the quote of request with side and price.
func findQuote(request *protocol.ReplaceLadder, side protocol.Side, price uint64) (index int, found bool) {
	if side == protocol.Buy {
		return slices.BinarySearchFunc(request.Bids, price, func(bid protocol.Quote, price uint64) int { return cmp.Compare(price, bid.Price) })
	}
	index, found = slices.BinarySearchFunc(request.Asks, price, func(ask protocol.Quote, price uint64) int { return cmp.Compare(ask.Price, price) })
	return len(request.Bids) + index, found
}

// tryKeepQuote reports whether the order in slot stays open for a quote of request. If so, it sets that quote's outcome.
func (x *executor) tryKeepQuote(slot book.Slot, request *protocol.ReplaceLadder, outcomes []protocol.QuoteOutcome) bool {
	order := x.book.Get(slot)
	index, found := findQuote(request, order.Side, order.Price)
	if !found || outcomes[index].Status != protocol.QuotePlaced || order.HasStop() || order.ExpiryHeight != 0 { // A time implies a height.
		return false
	}
	switch quote := request.GetOrder(index); {
	case quote.Quantity == order.Remaining:
		outcomes[index] = protocol.QuoteOutcome{OrderID: order.ID, Status: protocol.QuoteKept}
	case quote.Quantity < order.Remaining && x.validateOrder(&quote, x.listExemptions(&quote, order)) == protocol.ReasonNone:
		outcomes[index] = protocol.QuoteOutcome{OrderID: order.ID, Status: protocol.QuoteReduced}
		x.reduceOrder(slot, order.Remaining-quote.Quantity).IsAmendedInPlace = true
	default:
		return false
	}
	return true
}

func (x *executor) placeQuote(quote protocol.PlaceOrder) protocol.QuoteOutcome {
	x.failedVisits.allowanceUsed = 0 // Each quote counts as one operation.
	if reason := x.placeOrder(&quote, inheritedTerms{}); reason != protocol.ReasonNone {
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

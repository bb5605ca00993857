package exchange_test

import (
	"slices"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// shrinkOrder lowers the remainder of order to remaining, and keeps its sequence number.
func (r *reference) shrinkOrder(order exchange.Order, remaining uint64) {
	stored := &r.orders[slices.Index(r.orders, order)]
	stored.Quantity, stored.Remaining = order.Quantity-order.Remaining+remaining, remaining
	from, held := r.computeHold(*stored)
	stored.Held = held
	r.available[from] += order.Held - held
	r.recordRelease(order, order.Held-held)
}

func (r *reference) replaceLadder(sender ledger.Address, ladder protocol.ReplaceLadder) {
	var quotes []protocol.PlaceOrder
	for index := range ladder.CountQuotes() {
		quotes = append(quotes, ladder.GetOrder(index))
	}
	for _, order := range r.selectOrders(func(order exchange.Order) bool { return order.Owner == sender && order.Market == ladder.Market }) {
		index := slices.IndexFunc(quotes, func(quote protocol.PlaceOrder) bool {
			isValidSize := quote.Quantity == order.Remaining || (quote.Quantity < order.Remaining && quote.Price*quote.Quantity >= unit)
			return quote.Side == order.Side && quote.Price == order.Price && isValidSize && order.ExpiryHeight+order.ExpiryTimeMs == 0 && !order.Type.HasStop()
		})
		if index < 0 {
			r.removeOrder(order)
			continue
		}
		r.shrinkOrder(order, quotes[index].Quantity)
		quotes = slices.Delete(quotes, index, index+1)
	}
	for _, quote := range quotes {
		if before := r.clone(); !r.placeOrder(sender, quote, exchange.Order{}) {
			*r = before
		}
	}
}

// drawLadder returns a sender and a ladder that tends to repeat the prices and the remainders of its open orders.
func (g operationGenerator) drawLadder(orders []exchange.Order) (ledger.Address, protocol.Operation) {
	sender, market := g.drawTrader(), drawFrom(g.T, "market", replaytest.KALCoin, replaytest.ORECoin)
	var candidates []exchange.Order
	for range rapid.IntRange(0, 4).Draw(g.T, "quote count") {
		candidates = append(candidates, exchange.Order{
			Side: drawFrom(g.T, "side", protocol.Buy, protocol.Sell), Price: g.prices.Draw(g.T, "price"), Remaining: g.quantities.Draw(g.T, "quantity"),
		})
	}
	for _, order := range orders {
		if order.Owner == sender && order.Market == market {
			order.Remaining = drawFrom(g.T, "quantity", order.Remaining, order.Remaining-1, order.Remaining/2, order.Remaining+1, 0)
			candidates = slices.Insert(candidates, 0, order)
		}
	}
	ladder := protocol.ReplaceLadder{Market: market, TimeInForce: drawFrom(g.T, "time in force", 0, protocol.PostOnly), FirstID: g.drawOrderID()}
	for _, candidate := range candidates {
		extended, quote := ladder, []protocol.Quote{{Price: candidate.Price, Quantity: candidate.Remaining}}
		if candidate.Side == protocol.Buy {
			extended.Bids = slices.SortedFunc(slices.Values(slices.Concat(ladder.Bids, quote)), func(a, b protocol.Quote) int { return int(b.Price - a.Price) })
		} else {
			extended.Asks = slices.SortedFunc(slices.Values(slices.Concat(ladder.Asks, quote)), func(a, b protocol.Quote) int { return int(a.Price - b.Price) })
		}
		if extended.Validate() == nil {
			ladder = extended
		}
	}
	return sender, ladder
}

package exchange_test

import (
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// applySwap executes the legs without a plan, because applyOperation reverts a failure. It assumes lots of one base unit.
func (r *reference) applySwap(sender ledger.Address, swap protocol.Swap) bool {
	asset, amount := swap.Asset, swap.Amount
	if r.pausedBlockCount > 0 || r.available[holding{sender, asset}] < amount || len(slices.Compact(slices.Clone(swap.Markets))) < len(swap.Markets) {
		return false
	}
	if slices.ContainsFunc(r.orders, func(order exchange.Order) bool {
		return order.Owner == sender && order.ID-swap.ID < uint64(len(swap.Markets))
	}) {
		return false
	}
	for _, market := range swap.Markets {
		r.lastSequence++
		taker, output := exchange.Order{Owner: sender, Sequence: r.lastSequence, Market: market}, r.genesis.Markets[market].Token
		if asset == output {
			taker.Side, output = protocol.Sell, r.genesis.Markets[market].Coin
		} else if asset != r.genesis.Markets[market].Coin {
			return false
		}
		if taker.Remaining = r.findLegQuantity(taker, amount); taker.Remaining == 0 {
			return false
		}
		to, proceeds := holding{sender, output}, taker.Remaining
		paidFee := r.exactFees[to] / protocol.BasisPointsPerUnit
		if value := r.sumTradedValue(&taker); taker.Side == protocol.Sell {
			amount, proceeds = value, value
		}
		if amount == 0 {
			return false
		}
		asset, amount = output, proceeds-(r.exactFees[to]/protocol.BasisPointsPerUnit-paidFee)
	}
	return amount >= swap.Minimum
}

// sumTradedValue matches taker at any price.
func (r *reference) sumTradedValue(taker *exchange.Order) (value uint64) {
	tradeCount := len(r.trades)
	r.matchOrder(taker, r.listMakers(*taker))
	for _, trade := range r.trades[tradeCount:] {
		value += trade.Value
	}
	return value
}

// findLegQuantity returns the quantity of the order that spends amount, or 0 if the book cannot take all of amount.
func (r *reference) findLegQuantity(taker exchange.Order, amount uint64) uint64 {
	var depth, depthValue uint64
	for _, maker := range r.listMakers(taker) {
		if maker.Owner == taker.Owner {
			continue
		}
		if taker.Side == protocol.Sell && depth < amount && depth+maker.Remaining > amount && (amount-depth)*maker.Price < unit {
			return depth // The rest is worth nothing.
		}
		if taker.Side == protocol.Buy && depthValue+maker.Price*maker.Remaining/unit >= amount {
			return depth + uint64(sort.Search(int(maker.Remaining), func(count int) bool {
				return depthValue+divideCeil(uint64(count+1)*maker.Price, unit) > amount
			}))
		}
		depth, depthValue = depth+maker.Remaining, depthValue+maker.Price*maker.Remaining/unit
	}
	if taker.Side == protocol.Sell && depth >= amount {
		return amount
	}
	return 0
}

// drawSwap returns a swap through the markets of drawOrder, whose route is usually valid.
func (g operationGenerator) drawSwap() protocol.Swap {
	const kalCoin, oreCoin = replaytest.KALCoin, replaytest.ORECoin
	swap := drawFrom(g.T, "route",
		protocol.Swap{Asset: replaytest.KAL, Markets: []protocol.MarketID{kalCoin, oreCoin}},
		protocol.Swap{Asset: replaytest.ORE, Markets: []protocol.MarketID{oreCoin, kalCoin}},
		protocol.Swap{Asset: replaytest.Coin, Markets: []protocol.MarketID{kalCoin}},
		protocol.Swap{Asset: replaytest.KAL, Markets: []protocol.MarketID{kalCoin}},
		protocol.Swap{Asset: replaytest.Coin, Markets: []protocol.MarketID{kalCoin, replaytest.KALUSD}},
		protocol.Swap{Asset: replaytest.Coin, Markets: []protocol.MarketID{kalCoin, drawFrom(g.T, "invalid market", kalCoin, oreCoin)}})
	swap.ID, swap.Amount = g.drawOrderID(), g.quantities.Draw(g.T, "amount")
	swap.Minimum = drawFrom(g.T, "minimum", 1, 1, g.quantities.Draw(g.T, "quantity"))
	return swap
}

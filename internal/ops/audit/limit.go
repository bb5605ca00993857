package audit

import (
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// bidBook is the coins that each open bid holds.
type bidBook struct {
	HeldBySequence map[uint64]uint64
	HeldTotals     amounts
	// Prices holds the reference price of each market.
	Prices []uint64
}

// computeHeldCoins returns price times quantity, rounded up to a base unit of the coin.
func (a *Auditor) computeHeldCoins(market protocol.MarketID, price, quantity uint64) uint64 {
	tokenScale := protocol.ComputeScale(a.genesis.Assets[a.genesis.Markets[market].Token].Decimals)
	held := multiplyExactly(price, quantity)
	held.Add(held, new(big.Int).SetUint64(tokenScale-1))
	return held.Quo(held, new(big.Int).SetUint64(tokenScale)).Uint64()
}

func multiplyExactly(a, b uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(a), new(big.Int).SetUint64(b))
}

// applyOrders updates the open bids, and owes each evicted bid's coins to its owner.
func (a *Auditor) applyOrders(orders []event.Order) {
	for index := range orders {
		order := &orders[index]
		if order.Side != protocol.Buy {
			continue
		}
		coin, heldBefore := a.genesis.Markets[order.Market].Coin, a.Bids.HeldBySequence[order.Sequence]
		a.Bids.HeldTotals[coin] -= heldBefore
		if order.Status == event.OrderOpen {
			held := a.computeHeldCoins(order.Market, order.Price, order.Remaining)
			a.Bids.HeldBySequence[order.Sequence] = held
			a.Bids.HeldTotals[coin] += held
			continue
		}
		delete(a.Bids.HeldBySequence, order.Sequence)
		if order.Reason == protocol.ReasonEvicted {
			a.getHead().EvictedOrderCount++
			a.Balances.debitAccount(order.Owner, coin, heldBefore)
			a.addLimitRefund(order.Owner, coin, heldBefore)
		}
	}
}

// checkLimit checks P1 in exact rational arithmetic.
func (a *Auditor) checkLimit() {
	bondScale := protocol.ComputeScale(a.genesis.Assets[a.genesis.BondAsset].Decimals)
	heldValue := new(big.Rat)
	for index, market := range a.genesis.Markets {
		if market.Token == a.genesis.BondAsset {
			price := new(big.Int).SetUint64(a.updatePrice(protocol.MarketID(index)))
			heldValue.Add(heldValue,
				new(big.Rat).SetFrac(multiplyExactly(a.Bids.HeldTotals[market.Coin], bondScale), price))
		}
	}
	collateral := a.Custody.computeCollateral()
	limit := new(big.Rat).SetUint64(collateral)
	if heldValue.Cmp(limit) > 0 {
		a.addViolation(PromiseLimit, "open bids hold coins worth %s base units of the bond asset, the limit is %d",
			heldValue.FloatString(3), collateral)
	}
	a.Evidence.P1.CheckedBlockCount++
	if collateral > 0 {
		ratio, _ := heldValue.Quo(heldValue, limit).Float64()
		a.Evidence.P1.HeldToLimitRatioMax = max(a.Evidence.P1.HeldToLimitRatioMax, ratio)
	}
}

// updatePrice returns a market's reference price: the lower median of the signers' fresh feeds if
// more than two thirds of them have one, and otherwise the previous price.
func (a *Auditor) updatePrice(market protocol.MarketID) uint64 {
	registry := a.chain.State().Signers()
	parameters := registry.Parameters()
	freshBlocks := max(parameters[protocol.FeedFreshBlocks], parameters[protocol.HeartbeatIntervalBlocks]*5/2)
	var prices []uint64
	for _, owner := range a.Custody.ActiveSet.Owners {
		operator, found := registry.FindOperator(owner)
		if found && len(operator.Feed) > 0 && operator.Feed[market] > 0 &&
			a.getHead().Height < operator.FeedHeight+freshBlocks {
			prices = append(prices, operator.Feed[market])
		}
	}
	if 3*len(prices) > 2*len(a.Custody.ActiveSet.Owners) {
		slices.Sort(prices)
		a.Bids.Prices[market] = prices[(len(prices)-1)/2]
	}
	return a.Bids.Prices[market]
}

// checkAllBids finds a bid that rests in the replayed book without an event, which checkLimit would miss.
func (a *Auditor) checkAllBids(log *violationLog) {
	var heldTotals amounts
	for order := range a.chain.State().Orders() {
		if order.Side == protocol.Buy {
			coin := a.genesis.Markets[order.Market].Coin
			heldTotals[coin] += a.computeHeldCoins(order.Market, order.Price, order.Remaining)
		}
	}
	if heldTotals != a.Bids.HeldTotals {
		log.addViolation(PromiseLimit, a.getHead().Height,
			"the book's bids hold %v base units by asset, but the order events sum to %v", heldTotals, a.Bids.HeldTotals)
	}
}

package audit

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// bidBook is the coins that each open bid holds.
type bidBook struct {
	HeldBySequence map[uint64]uint64
	HeldTotals     amounts
	// ValueWhenStale is the value of the bids when the price became stale, or nil while it is fresh.
	ValueWhenStale *big.Rat
}

// computeHeldCoins returns price times quantity, rounded up to a base unit of the coin.
func (a *Auditor) computeHeldCoins(market protocol.MarketID, price, quantity uint64) uint64 {
	tokenScale := protocol.ComputeScale(a.getCatalog().Assets[a.getCatalog().Markets[market].Token].Decimals)
	held := multiplyExactly(price, quantity)
	held.Add(held, new(big.Int).SetUint64(tokenScale-1))
	return held.Quo(held, new(big.Int).SetUint64(tokenScale)).Uint64()
}

func multiplyExactly(a, b uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(a), new(big.Int).SetUint64(b))
}

// applyOrders updates the open bids, and owes each evicted bid's coins to its owner.
func (a *Auditor) applyOrders(orders []event.Order, areRefundsCovered bool) {
	for index := range orders {
		order := &orders[index]
		if order.Side != protocol.Buy {
			continue
		}
		coin, heldBefore := a.getCatalog().Markets[order.Market].Coin, a.Bids.HeldBySequence[order.Sequence]
		a.Bids.HeldTotals[coin] -= heldBefore
		if order.Status == event.OrderOpen {
			held := a.computeHeldCoins(order.Market, max(order.Price, order.StopLimitPrice), order.Remaining)
			a.Bids.HeldBySequence[order.Sequence] = held
			a.Bids.HeldTotals[coin] += held
			continue
		}
		delete(a.Bids.HeldBySequence, order.Sequence)
		if order.Reason == protocol.ReasonEvicted {
			a.getHead().EvictedOrderCount++
			a.Balances.debitAccount(order.Owner, coin, heldBefore)
			refund := a.addLimitRefund(order.Owner, coin, heldBefore)
			if areRefundsCovered {
				a.Payouts.addCoveredValue(refund, protocol.MulDivFloor(heldBefore, a.getBondScale(), a.Prices.ByCoin[coin]))
			}
		}
	}
}

func (a *Auditor) getBondScale() uint64 {
	return protocol.ComputeScale(a.genesis.Assets[a.genesis.BondAsset].Decimals)
}

// computeValue returns the exact value of coins in base units of the bond asset.
func (a *Auditor) computeValue(coins *amounts, prices *bondPrices) *big.Rat {
	value := new(big.Rat)
	for coin, price := range prices.ByCoin {
		if price != 0 {
			value.Add(value, new(big.Rat).SetFrac(multiplyExactly(coins[coin], a.getBondScale()), new(big.Int).SetUint64(price)))
		}
	}
	return value
}

// checkStaleGrowth checks that the bids did not grow beyond their value when the price became stale, or beyond half of the
// limit while a majority confirms half of the price. The arguments describe the parent block.
// The state machine rounds the value of each coin to a base unit.
func (a *Auditor) checkStaleGrowth(prices *bondPrices, held *amounts, collateral uint64) {
	if !prices.IsStale {
		a.Bids.ValueWhenStale = nil
		return
	}
	valueMax := a.computeValue(held, prices)
	a.Bids.ValueWhenStale = cmp.Or(a.Bids.ValueWhenStale, valueMax)
	if a.getRules().admitsBidsWithoutQuorum {
		halfLimit := new(big.Rat).SetUint64(collateral / 2)
		admitted := slices.MinFunc([]*big.Rat{valueMax, halfLimit}, (*big.Rat).Cmp)
		a.Bids.ValueWhenStale = selectGreater(a.Bids.ValueWhenStale, admitted)
		if prices.IsHalfConfirmed {
			valueMax = selectGreater(valueMax, halfLimit)
		}
	}
	valueMax = selectGreater(valueMax, a.Bids.ValueWhenStale)
	growth := new(big.Rat).Sub(a.computeValue(&a.Bids.HeldTotals, prices), valueMax)
	if growth.Cmp(big.NewRat(protocol.PrimaryAssetsMax, 1)) > 0 {
		a.addViolation(PromiseLimit, "open bids grew by %s base units of the bond asset while the price was stale", growth.FloatString(0))
	}
}

func selectGreater(a, b *big.Rat) *big.Rat { return slices.MaxFunc([]*big.Rat{a, b}, (*big.Rat).Cmp) }

// checkLimit checks P1.
func (a *Auditor) checkLimit() {
	heldValue := a.computeValue(&a.Bids.HeldTotals, &a.Prices)
	collateral := a.Custody.computeCollateral()
	limit := new(big.Rat).SetUint64(collateral)
	if heldValue.Cmp(limit) > 0 {
		a.addViolation(PromiseLimit, "open bids hold coins worth %s base units of the bond asset, the limit is %d",
			heldValue.FloatString(3), collateral)
	}
	a.Evidence.P1.CheckedBlockCount++
	if collateral > 0 {
		ratio, _ := new(big.Rat).Quo(heldValue, limit).Float64()
		a.Evidence.P1.HeldToLimitRatioMax = max(a.Evidence.P1.HeldToLimitRatioMax, ratio)
	}
}

// checkNoEviction checks that new bids have displaced others, or were closed, in a block that kept the prices and the limit.
// A rotation can raise the limit for its block's bids before an election lowers it again.
func (a *Auditor) checkNoEviction(events *event.Block) {
	if count := a.getHead().EvictedOrderCount; count > 0 && a.getRegistry().Rules().CountsOnlyRemainingBids &&
		!slices.ContainsFunc(events.Executed, (*payout.Batch).IsRotation) {
		a.addViolation(PromiseLimit, "%d bids were evicted, although neither a price nor the limit fell", count)
	}
}

// checkAllBids finds a bid that rests in the replayed book without an event, which checkLimit would miss.
func (a *Auditor) checkAllBids(log *violationLog) {
	var heldTotals amounts
	for order := range a.chain.State().Orders() {
		if order.Side == protocol.Buy {
			coin := a.getCatalog().Markets[order.Market].Coin
			heldTotals[coin] += a.computeHeldCoins(order.Market, max(order.Price, order.StopLimitPrice), order.Remaining)
		}
	}
	if heldTotals != a.Bids.HeldTotals {
		log.addViolation(PromiseLimit, a.getHead().Height,
			"the book's bids hold %v base units by asset, but the order events sum to %v", heldTotals, a.Bids.HeldTotals)
	}
}

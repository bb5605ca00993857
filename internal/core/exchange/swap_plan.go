package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// SwapOrdersMax bounds the resting orders that the legs of a swap reach together. It is below FillOrKillOrdersMax because each
// visit takes a division (journal/swaps.md).
const SwapOrdersMax = 250

// PlannedLeg is the order that one leg of a swap would place, and its result.
type PlannedLeg struct {
	protocol.SwapLeg
	Quantity uint64
	// Spent is of the input. Received, which is net of Fee, is of the output.
	Spent, Received, Fee uint64
	// worstPrice is that of the last resting order that the leg reaches.
	worstPrice uint64
	// holderFee is the part of Fee that pays for a new balance.
	holderFee uint64
}

// swapPlanner predicts a swap without modifying the State. The legs have different markets and outputs, so neither changes
// what the other finds.
type swapPlanner struct {
	*State
	account                       book.AccountID
	visitedCount, visitedCountMax int
	// usesCache selects book.ListOffers, as simulateCachedMatching does.
	usesCache bool
}

// QuoteSwap returns what the next block would do with a swap of owner if the book stayed as it is. It ignores the balance.
func (s *State) QuoteSwap(owner ledger.Address, asset protocol.AssetID, amount uint64, markets []protocol.MarketID) ([]PlannedLeg, protocol.Reason) {
	route, reason := s.catalog.ResolveRoute(nil, asset, markets)
	if reason != protocol.ReasonNone {
		return nil, reason
	}
	planner := swapPlanner{State: s, account: s.accounts.find(owner), visitedCountMax: SwapOrdersMax}
	legs, reason := planner.planLegs(nil, route, amount)
	for index := range legs {
		if leg := &legs[index]; leg.Side == protocol.Buy {
			planner.visitedCount = 0
			_, leg.Spent, _ = planner.sumFills(leg, leg.Quantity)
		}
	}
	return legs, reason
}

// planLegs appends one entry for each of route, or returns why the swap fails. It leaves Spent unset for a buy.
func (p *swapPlanner) planLegs(legs []PlannedLeg, route []protocol.SwapLeg, amount uint64) ([]PlannedLeg, protocol.Reason) {
	if !isValidAmount(amount) {
		return nil, protocol.ReasonInvalidAmount
	}
	for _, direction := range route {
		leg := PlannedLeg{SwapLeg: direction}
		if reason := p.planLeg(&leg, amount); reason != protocol.ReasonNone {
			return nil, reason
		}
		legs, amount = append(legs, leg), leg.Received
	}
	return legs, protocol.ReasonNone
}

func (p *swapPlanner) planLeg(leg *PlannedLeg, amount uint64) protocol.Reason {
	rules := p.registry.GetMarketRules(leg.Market)
	switch {
	case rules.IsHalted:
		return p.explainHalt(leg.Market)
	case p.IsMatchingStopped():
		return p.explainStoppedMatching()
	case p.book.FindBest(leg.Market, leg.Side.Opposite()) == book.NoSlot:
		return protocol.ReasonNoLiquidity
	}
	var value, proceeds uint64
	var isComplete bool
	if leg.Side == protocol.Buy {
		leg.Quantity, isComplete = p.sumAffordable(leg, amount)
		leg.Quantity -= leg.Quantity % rules.LotSize
		value, proceeds = amount, leg.Quantity
	} else {
		leg.Quantity, value, isComplete = p.sumFills(leg, amount-amount%rules.LotSize)
		leg.Spent, proceeds = leg.Quantity, value
	}
	if !isComplete {
		return protocol.ReasonNotFilled
	}
	if leg.Quantity == 0 || value < rules.OrderValueMin {
		return protocol.ReasonBelowMinimum
	}
	var carried uint64
	if p.account != noAccount {
		carried = uint64(p.accounts.getBalance(p.account, leg.Output).feeRemainder)
	}
	leg.Fee, _ = computeFee(proceeds, p.registry.Parameters()[protocol.TakerFeeBasisPoints], carried)
	if leg.holderFee = p.computeHolderFee(p.account, leg.Output); !isHolderFeeAffordable(leg.holderFee, proceeds) {
		return protocol.ReasonHoldersFull
	}
	leg.Fee += leg.holderFee
	leg.Received = proceeds - leg.Fee
	return protocol.ReasonNone
}

// sumAffordable returns the tokens that amount of the coin buys. An order for those or fewer pays at most amount.
func (p *swapPlanner) sumAffordable(leg *PlannedLeg, amount uint64) (quantity uint64, isComplete bool) {
	market := &p.markets[leg.Market]
	isComplete = p.visitOffers(leg, func(price, remaining uint64) (isLast bool) {
		if value := market.computeValueFloor(price, remaining); value < amount {
			quantity, amount = quantity+remaining, amount-value
			return false
		}
		quantity += min(remaining, protocol.MulDivFloor(amount, market.tokenScale, price))
		return true
	})
	return quantity, isComplete
}

// sumFills returns what an order for quantity trades. It is complete also if only a worthless remainder is left.
func (p *swapPlanner) sumFills(leg *PlannedLeg, quantity uint64) (filled, value uint64, isComplete bool) {
	market := &p.markets[leg.Market]
	isComplete = p.visitOffers(leg, func(price, remaining uint64) (isLast bool) {
		fillQuantity, fillValue := market.computeFill(price, leg.Side, quantity-filled, remaining)
		if fillValue > 0 {
			filled, value = filled+fillQuantity, value+fillValue
		}
		return fillValue == 0 || filled == quantity
	})
	return filled, value, isComplete
}

// visitOffers calls visit with the resting orders of other accounts, best first, and reports whether it accepted one as the last.
func (p *swapPlanner) visitOffers(leg *PlannedLeg, visit func(price, remaining uint64) (isLast bool)) bool {
	if p.usesCache {
		offers := p.book.ListOffers(leg.Market, leg.Side.Opposite(), p.visitedCountMax-p.visitedCount)
		for index := range offers {
			if offer := &offers[index]; offer.Account != p.account && visit(offer.Price, offer.Remaining) {
				p.visitedCount, leg.worstPrice = p.visitedCount+index+1, offer.Price
				return true
			}
		}
		p.visitedCount += len(offers)
		return false
	}
	for maker := range p.book.ScanByPriority(leg.Market, leg.Side.Opposite()) {
		if p.visitedCount == p.visitedCountMax {
			break
		}
		if p.visitedCount++; maker.Account != p.account && visit(maker.Price, maker.Remaining) {
			leg.worstPrice = maker.Price
			return true
		}
	}
	return false
}

package audit

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stopBook holds the orders that wait for a trigger, and the quotes that could trigger them.
type stopBook struct {
	Stops map[orderKey]stopTerms
	// Sides has an entry for each side of a market that has a stop.
	Sides map[marketSide]*stopSide
}

type orderKey struct {
	Owner ledger.Address
	ID    uint64
}

type marketSide struct {
	Market protocol.MarketID
	Side   protocol.Side
}

// stopTerms is what the owner of a stop has signed. Height is the block that placed it.
type stopTerms struct {
	Side                             marketSide
	TriggerPrice, LimitPrice, Height uint64
	// MayBeDue is set if the quotes reached the trigger for a window that ended in a block without room for the stop.
	MayBeDue bool
}

type stopSide struct {
	StopCount int
	// BestPrices has the side's best price after each of the latest blocks, up to a window of them. It is 0 for an empty side.
	BestPrices []uint64
	// FirstTriggerPrice is reached no later than the trigger price of any stop.
	FirstTriggerPrice uint64
	// DisturbedHeight is the last block in which the side's best quote may not have stood, or matching may have been stopped.
	DisturbedHeight uint64
}

func newStopBook() stopBook {
	return stopBook{Stops: map[orderKey]stopTerms{}, Sides: map[marketSide]*stopSide{}}
}

// isAtOrBetter reports whether a quote of side at price is at least as good for a taker as one at bound.
func isAtOrBetter(side protocol.Side, price, bound uint64) bool {
	return price == bound || (price < bound) == (side == protocol.Sell)
}

// auditStops checks that a stop triggers only on quotes that began each block of its window, waits only for a full block, and trades within its signed limit price.
func (a *Auditor) auditStops(events *event.Block) {
	triggered := map[orderKey]stopTerms{}
	for index := range events.Orders {
		order := &events.Orders[index]
		key, side := orderKey{order.Owner, order.ID}, marketSide{order.Market, order.Side}
		isQuoteRemoved := order.Status != event.OrderOpen && !order.IsNew && order.Type != protocol.StopOrder && order.Reason != protocol.ReasonTriggered
		if len(a.Stops.Sides) > 0 && isQuoteRemoved && a.Stops.Sides[side] != nil {
			a.Stops.Sides[side].DisturbedHeight = events.Height
		}
		switch {
		case !order.Type.HasStop():
		case order.IsNew:
			a.Stops.Stops[key] = resolveSignedStop(events, order)
			a.Stops.Sides[side] = cmp.Or(a.Stops.Sides[side], &stopSide{DisturbedHeight: events.Height})
			a.Stops.Sides[side].StopCount++
			a.Stops.Sides[side].addTrigger(a.Stops.Stops[key])
		case order.Status != event.OrderOpen && a.Stops.Sides[side] != nil:
			if order.Reason == protocol.ReasonTriggered {
				triggered[key] = a.Stops.Stops[key]
				a.checkTrigger(order, triggered[key], a.Stops.Sides[side])
			}
			delete(a.Stops.Stops, key)
			a.Stops.Sides[side].StopCount--
		}
	}
	for index := range events.Trades {
		trade := &events.Trades[index]
		if trade.Cause != event.NoCause {
			continue
		}
		if terms, found := triggered[orderKey{trade.Taker.Owner, trade.Taker.OrderID}]; !found || !isAtOrBetter(trade.TakerSide.Opposite(), trade.Price, terms.LimitPrice) {
			a.addViolation(PromiseDeposits, "order %d of %s traded at price %d, which no triggered stop accepts", trade.Taker.OrderID, trade.Taker.Owner, trade.Price)
		}
	}
	isFull := len(triggered) >= exchange.TriggersPerBlockMax
	if isFull {
		a.markDelayedStops()
	}
	for key, side := range a.Stops.Sides {
		if state := a.chain.State(); state.IsMatchingStopped() || state.Signers().GetMarketRules(key.Market).IsHalted {
			side.DisturbedHeight = events.Height + 1 // The next block may begin in that state.
		}
		if !isFull {
			a.checkDueStops(key, side)
		}
		a.recordBestPrice(key, side)
	}
}

func (s *stopSide) addTrigger(terms stopTerms) {
	if s.FirstTriggerPrice == 0 || isAtOrBetter(terms.Side.Side, s.FirstTriggerPrice, terms.TriggerPrice) {
		s.FirstTriggerPrice = terms.TriggerPrice
	}
}

// reachesThroughout reports whether each of BestPrices reaches triggerPrice.
func (s *stopSide) reachesThroughout(side protocol.Side, triggerPrice uint64) bool {
	return !slices.ContainsFunc(s.BestPrices, func(price uint64) bool { return price == 0 || !isAtOrBetter(side, price, triggerPrice) })
}

func (a *Auditor) markDelayedStops() {
	windowStart := a.computeStopWindowStart()
	for key, terms := range a.Stops.Stops {
		if terms.Height < windowStart && a.Stops.Sides[terms.Side].reachesThroughout(terms.Side.Side, terms.TriggerPrice) {
			terms.MayBeDue = true
			a.Stops.Stops[key] = terms
		}
	}
}

// checkDueStops checks that no stop still waits although a quote at its trigger has stood for a window.
func (a *Auditor) checkDueStops(key marketSide, side *stopSide) {
	windowStart := a.computeStopWindowStart()
	if side.DisturbedHeight >= windowStart || !side.reachesThroughout(key.Side, side.FirstTriggerPrice) {
		return
	}
	side.FirstTriggerPrice = 0
	dueCount := 0
	for _, terms := range a.Stops.Stops {
		if terms.Side != key {
			continue
		}
		if side.addTrigger(terms); terms.Height < windowStart && side.reachesThroughout(key.Side, terms.TriggerPrice) {
			dueCount++
		}
	}
	if dueCount > 0 {
		a.addViolation(PromiseDeposits, "%d stops to %s in market %d did not trigger in the block in which they were due", dueCount, key.Side, key.Market)
	}
}

// resolveSignedStop takes each term that the operation names from the ledger. A replacement keeps the others.
func resolveSignedStop(events *event.Block, order *event.Order) stopTerms {
	operation := decodeCause(events, order.Cause)
	signed, _ := operation.(protocol.PlaceOrder)
	if replacement, isReplacement := operation.(protocol.ReplaceOrder); isReplacement {
		signed = replacement.Order
	}
	return stopTerms{
		Side: marketSide{order.Market, order.Side}, TriggerPrice: cmp.Or(signed.TriggerPrice, order.TriggerPrice), Height: events.Height,
		LimitPrice: cmp.Or(signed.StopLimitPrice, order.StopLimitPrice, signed.Price, order.Price),
	}
}

func (a *Auditor) countStopWindowBlocks() uint64 {
	return a.genesis.Profile().CountBlocks(3 * ledger.SecondMs)
}

// computeStopWindowStart returns the first block of the window that ends with the head.
func (a *Auditor) computeStopWindowStart() uint64 {
	return max(a.getHead().Height+1, a.countStopWindowBlocks()) - a.countStopWindowBlocks()
}

func (a *Auditor) checkTrigger(order *event.Order, terms stopTerms, side *stopSide) {
	if terms.MayBeDue && a.getHead().Height > a.Pause.LastHeight {
		return
	}
	if a.computeStopWindowStart() <= max(terms.Height, a.Pause.LastHeight) {
		a.addViolation(PromiseDeposits, "stop %d of %s triggered within 3 s of trading after its placement or a halt", order.ID, order.Owner)
	} else if !side.reachesThroughout(order.Side, terms.TriggerPrice) {
		a.addViolation(PromiseDeposits, "stop %d of %s triggered although the best quotes had prices %v, short of its trigger price %d",
			order.ID, order.Owner, side.BestPrices, terms.TriggerPrice)
	}
}

func (a *Auditor) recordBestPrice(key marketSide, side *stopSide) {
	var bestPrice uint64
	for _, level := range a.chain.State().GetDepth(key.Market, key.Side, 1) {
		bestPrice = level.Price
	}
	side.BestPrices = append(side.BestPrices, bestPrice)
	side.BestPrices = side.BestPrices[max(0, len(side.BestPrices)-int(a.countStopWindowBlocks())):]
	if side.StopCount == 0 {
		delete(a.Stops.Sides, key)
	}
}

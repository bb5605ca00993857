package simulation

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// sendLargeBids brings the bids to four fifths of the limit with near ones. It then bids almost a quarter of the limit a band above
// those, and may cancel, reprice or reduce that bid in the same block.
func (s *simulation) sendLargeBids(*node) {
	catalog, state := &s.network.Exchange.Catalog, s.checker.reference.State()
	market, exposure := protocol.MarketID(s.random.IntN(catalog.CountPrimaryMarkets())), state.GetExposure()
	bondMarket, _ := catalog.FindPair(catalog.BondAsset, catalog.Markets[market].Coin)
	newBid := func(pricePercent, value uint64) protocol.PlaceOrder {
		price := max(1, exposure.Prices[market]*pricePercent/100)
		return protocol.PlaceOrder{
			ID: s.random.Uint64(), Market: market, Price: price, Quantity: protocol.MulDivFloor(value, exposure.Prices[bondMarket], price),
			ExpiryHeight: s.ledger.Head().Height + 4 + s.random.Uint64N(4),
		}
	}
	standingValue := exposure.Collateral * 4 / 5
	for attacker := range attackerCount - 1 {
		s.traffic.sendFundedBid(attacker, newBid(92, (standingValue-min(standingValue, exposure.HeldValue))/(attackerCount-1)))
	}
	bid := newBid(115, exposure.Collateral*24/100)
	change := drawElement[protocol.Operation](s, nil, nil, protocol.CancelOrder{ID: bid.ID},
		protocol.ReplaceOrder{ID: bid.ID, Order: newBid(100, exposure.Collateral*24/100)},
		protocol.ReplaceOrder{ID: bid.ID, Keeps: protocol.KeepReductionTerms, Order: protocol.PlaceOrder{ID: bid.ID, Market: market, Quantity: 1 + bid.Quantity/4}})
	s.scheduleAfter(2*blockIntervalMs, func() {
		if s.traffic.sendFundedBid(attackerCount-1, bid); change != nil {
			s.traffic.sendAsAttacker(attackerCount-1, change)
		}
	})
}

// countLateDisplacements counts the bids that the head has displaced after its operations. The audit checks that none was evicted instead.
func (c *checker) countLateDisplacements() {
	for index := range c.head.Orders {
		if order := &c.head.Orders[index]; order.Reason == protocol.ReasonDisplaced && order.Cause == event.NoCause {
			c.result.Counts["bids_displaced_after_the_operations"]++
		}
	}
}

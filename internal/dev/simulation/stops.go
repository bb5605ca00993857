package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// stopAttacker is the attacker that sends stops and swaps. ladderAttacker supplies their liquidity.
const stopAttacker = 0

// sendStopsAndSwaps quotes both ASH markets around a price that moves, and sends stops near it and swaps through both. The audit
// checks when each stop triggers, its prices, and each swap's amounts.
func (s *simulation) sendStopsAndSwaps(*node) {
	const coin, usd, quantity = 0, 1, 10 * workload.Unit
	markets := []protocol.MarketID{requireValue(s.network.Exchange.FindMarket("ASH/COIN")), requireValue(s.network.Exchange.FindMarket("ASH/USD"))}
	drawPrice := func(market protocol.MarketID) uint64 {
		return max(10, s.getRegistry().Prices()[market]) - 4 + s.random.Uint64N(9)
	}
	drawStop := func(market protocol.MarketID) protocol.PlaceOrder {
		stop := protocol.PlaceOrder{
			ID: s.random.Uint64N(16), Market: market, Side: drawElement(s, protocol.Buy, protocol.Sell), Type: protocol.StopOrder,
			TimeInForce: drawElement(s, protocol.GoodTillCancelled, protocol.ImmediateOrCancel), Price: drawPrice(market), Quantity: quantity,
			ExpiryHeight: s.ledger.Head().Height + 2 + s.random.Uint64N(40), Stop: protocol.Stop{TriggerPrice: drawPrice(market)},
		}
		if s.drawPercent(50) {
			stop.Type, stop.StopLimitPrice = protocol.OCOOrder, drawPrice(market)
		}
		return stop
	}
	for offset := range s.random.Uint64N(10) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			for _, market := range markets {
				price := drawPrice(market)
				bid := protocol.PlaceOrder{ID: s.random.Uint64(), Market: market, Price: price - 1, Quantity: 4 * quantity, ExpiryHeight: s.ledger.Head().Height + 20}
				ask := bid
				ask.ID, ask.Side, ask.Price = bid.ID+1, protocol.Sell, price+1
				s.traffic.sendFundedBid(ladderAttacker, bid)
				s.traffic.sendAsAttacker(ladderAttacker, ask)
				s.traffic.sendFundedBid(stopAttacker, drawStop(market))
				replacement := protocol.ReplaceOrder{ID: s.random.Uint64N(16), Order: drawStop(market)}
				if s.isExtendedSeed() {
					replacement.Keeps = drawElement(s, 0, protocol.KeepMarketAndSide)
				}
				s.traffic.sendAsAttacker(stopAttacker, replacement)
			}
			swap := drawElement(s, protocol.Swap{Asset: coin, Markets: markets}, protocol.Swap{Asset: usd, Markets: []protocol.MarketID{markets[1], markets[0]}})
			swap.ID, swap.Amount, swap.Minimum = s.random.Uint64(), 1+s.random.Uint64N(quantity), 1+s.random.Uint64N(quantity/2)
			s.traffic.sendAsAttacker(stopAttacker, swap)
		})
	}
}

// countStopsAndSwaps counts those that the head has executed.
func (c *checker) countStopsAndSwaps() {
	c.result.Counts["swaps"] += uint64(len(c.head.Swaps))
	for _, rejection := range c.head.Rejections {
		if rejection.Reason == protocol.ReasonTriggered {
			c.result.Counts["amendments_after_a_trigger"]++
		}
	}
	for index := range c.head.Orders {
		if order := &c.head.Orders[index]; order.Reason == protocol.ReasonTriggered {
			c.result.Counts["triggered_"+order.Type.String()+"_orders"]++
		}
	}
}

package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// ladderAttacker is the attacker that quotes ladders.
const ladderAttacker = 1

// sendLadders sends two ladders a block without reading an outcome, while a trader takes part of the best ask. Most quotes
// repeat a price of the previous ladder. The audit checks that no order is left behind or doubled.
func (s *simulation) sendLadders(*node) {
	maker, taker := s.network.TraderKey(traderCount+ladderAttacker), s.network.TraderKey(0)
	market := requireValue(s.network.Exchange.FindMarket("ASH/USD"))
	drawLadder := func() protocol.ReplaceLadder {
		price := s.getRegistry().Prices()[market] + s.random.Uint64N(2)
		ladder := protocol.ReplaceLadder{Market: market, TimeInForce: drawElement(s, protocol.PostOnly, protocol.GoodTillCancelled), FirstID: s.random.Uint64() / 2}
		for level := range s.random.Uint64N(5) {
			ladder.Bids = append(ladder.Bids, protocol.Quote{Price: price - level - 1, Quantity: drawElement[uint64](s, 10, 20) * workload.Unit})
			ladder.Asks = append(ladder.Asks, protocol.Quote{Price: price + level, Quantity: drawElement[uint64](s, 10, 20) * workload.Unit})
		}
		return ladder
	}
	for offset := range s.random.Uint64N(10) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			s.traffic.addOperations(maker, drawLadder())
			s.traffic.addOperations(taker, protocol.PlaceOrder{
				Market: market, TimeInForce: protocol.ImmediateOrCancel, Price: s.getRegistry().Prices()[market], Quantity: 5 * workload.Unit,
			})
			s.traffic.addOperations(maker, drawLadder())
		})
	}
}

// countQuotes counts the outcomes of the head's quotes by status.
func (c *checker) countQuotes() {
	for _, ladder := range c.head.Ladders {
		for _, outcome := range ladder.Outcomes {
			c.result.Counts["quotes_"+outcome.Status.String()]++
		}
	}
}

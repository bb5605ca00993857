package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// sendMarketBuys sends, in some blocks, a market buy that its sender's balance pays only at about the best ask, behind a large ask
// at a higher price in the band. The audit checks that no balance becomes negative.
func (s *simulation) sendMarketBuys(*node) {
	const coin = 0
	market := requireValue(s.network.Exchange.FindMarket("ASH/COIN"))
	for offset := range s.random.Uint64N(4) {
		s.scheduleAfter(2*offset*blockIntervalMs, func() {
			state, price, deposit := s.checker.reference.State(), s.getRegistry().Prices()[market], (10+s.random.Uint64N(50))*workload.Unit
			if asks := state.GetDepth(market, protocol.Sell, 1); len(asks) > 0 {
				price = asks[0].Price
			}
			balance := state.GetBalances(s.network.Traders[traderCount+conditionAttacker])[coin].Available + deposit
			quantity := protocol.MulDivFloor(balance, workload.Unit, price+s.random.Uint64N(1+price/20))
			quantity -= quantity % s.getRegistry().GetMarketRules(market).LotSize
			best := protocol.PlaceOrder{
				ID: s.random.Uint64() / 2, Market: market, Side: protocol.Sell, Price: price, Quantity: 5 * workload.Unit, ExpiryHeight: s.ledger.Head().Height + 3,
			}
			worse := best
			worse.ID, worse.Price, worse.Quantity = best.ID+1, price+price/20, quantity
			s.traffic.sendAsAttacker(ladderAttacker, best, worse)
			s.scheduleAfter(blockIntervalMs, func() {
				s.traffic.addLine(workload.Line{Op: workload.OpDeposit, Trader: traderCount + conditionAttacker, Asset: coin, Amount: deposit})
				s.traffic.sendAsAttacker(conditionAttacker, protocol.PlaceOrder{
					ID: best.ID, Market: market, Type: protocol.MarketOrder, Quantity: quantity,
					TimeInForce: drawElement(s, protocol.ImmediateOrCancel, protocol.ImmediateOrCancel, protocol.FillOrKill),
				})
			})
		})
	}
}

// checkMarketBuys checks that no FOK order of the head ends partly filled, and counts the market buys that exhaust their balance.
func (c *checker) checkMarketBuys() {
	for index := range c.head.Orders {
		switch order := &c.head.Orders[index]; {
		case order.TimeInForce == protocol.FillOrKill && order.Remaining > 0:
			c.reportViolation("FOK order %d of %s ended with the remainder %d in block %d", order.ID, order.Owner, order.Remaining, c.head.Height)
		case order.Type == protocol.MarketOrder && order.Reason == protocol.ReasonInsufficientBalance:
			c.result.Counts["market_buys_that_exhaust_a_balance"]++
		}
	}
}

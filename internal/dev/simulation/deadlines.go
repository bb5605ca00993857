package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// deadlineAttacker is the attacker whose orders and switch have deadlines.
const deadlineAttacker = 2

// sendDeadlines sends operations with deadlines, and amendments, for some blocks, partly with a wrong clock or an expired trade key.
// Its asks in ASH/USD are at the reference price, so that traders take them. The audit checks that none trades too late.
func (s *simulation) sendDeadlines(*node) {
	account, tradeKey := s.network.TraderKey(traderCount+deadlineAttacker), s.network.TraderKey(0)
	market := requireValue(s.network.Exchange.FindMarket("ASH/USD"))
	drawDeadline := func() protocol.Deadline {
		clockMs := max(s.nowMs, s.ledger.blocks[s.ledger.Head().Height].TimestampMs)
		clockMs = drawElement(s, clockMs, clockMs, clockMs, clockMs/2, clockMs+2*protocol.ClockAheadMsMax)
		return protocol.NewDeadline(clockMs, 1+s.random.Uint64N(8*blockIntervalMs))
	}
	drawAsk := func() protocol.PlaceOrder {
		return protocol.PlaceOrder{
			ID: s.random.Uint64N(4), Market: market, Side: protocol.Sell, Price: s.getRegistry().Prices()[market],
			Quantity: 20 * workload.Unit, Deadline: drawDeadline(),
		}
	}
	drawAmendment := func() protocol.ReplaceOrder {
		amendment := protocol.ReplaceOrder{Order: drawAsk(), Keeps: drawElement(s, protocol.KeepAllTerms, protocol.KeepAllTerms&^protocol.KeepExpiry)}
		amendment.ID, amendment.Order.Quantity = amendment.Order.ID, drawElement[uint64](s, protocol.RemainingQuantity, workload.Unit, 50*workload.Unit)
		if amendment.Keeps.Has(protocol.KeepExpiry) {
			amendment.Order.Deadline = protocol.Deadline{}
		}
		return amendment
	}
	for offset := range s.random.Uint64N(10) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			s.traffic.addOperations(account, drawAsk(), drawElement[protocol.Operation](s,
				protocol.ReplaceOrder{ID: s.random.Uint64N(4), Order: drawAsk()},
				protocol.GrantTradeKey{Key: tradeKey.Address(), Deadline: drawDeadline()},
				protocol.ScheduleCancelAll{Deadline: drawDeadline()}))
			// This bid fills a part of the best ask.
			s.traffic.addOperations(tradeKey, protocol.PlaceOrder{
				Market: market, TimeInForce: protocol.ImmediateOrCancel, Price: s.getRegistry().Prices()[market], Quantity: 5 * workload.Unit,
			})
			s.traffic.addOperations(account, drawAmendment())
			s.traffic.addOperations(tradeKey, protocol.Delegated{Account: account.Address(), Operation: drawAsk()},
				protocol.Delegated{Account: account.Address(), Operation: drawAmendment()})
		})
	}
}

// jumpLedgerClock dates the next block ahead, after which ledger time stands still for up to 20 intervals.
func (s *simulation) jumpLedgerClock(*node) {
	s.ledger.nextClockJumpMs = s.random.Uint64N(20 * blockIntervalMs)
}

// checkDeadlines checks that the head has closed every order of deadlineAttacker whose time has passed.
func (c *checker) checkDeadlines() {
	if c.isAborted || c.head.Theft != nil { // A theft freezes the state.
		return
	}
	c.countQuotes()
	c.countStopsAndSwaps()
	c.checkConditions()
	c.checkMarketBuys()
	c.countLateDisplacements()
	timestampMs := c.head.Source.TimestampMs
	for index := range c.head.Orders {
		order := &c.head.Orders[index]
		if order.HasFillsCarriedOver && order.Reason == protocol.ReasonReplaced {
			c.result.Counts["orders_amended_after_a_fill"]++
		}
		if order.Reason == protocol.ReasonExpired && order.ExpiryTimeMs != 0 {
			if order.ExpiryTimeMs <= timestampMs {
				c.result.Counts["orders_expired_by_time"]++
			} else {
				c.result.Counts["orders_expired_by_block_count"]++
			}
		}
	}
	market := requireValue(c.network.Exchange.FindMarket("ASH/USD"))
	for _, order := range c.reference.State().ListOrders(c.network.Traders[traderCount+deadlineAttacker], market, 0, smallOrdersMax) {
		if order.ExpiryTimeMs != 0 && (order.ExpiryTimeMs <= timestampMs || order.ExpiryHeight <= c.head.Height) {
			c.reportViolation("order %+v rests after block %d with timestamp %d", order, c.head.Height, timestampMs)
		}
	}
}

package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// conditionAttacker is the attacker whose operations have conditions. Its key never rotates, which would remove its switch.
	conditionAttacker = 3
	// One in successorPeriod extended seeds has a genesis that requires the exchange id, unless its rules version lacks conditions.
	successorPeriod = 3
	// extendedSeedMin is the first seed whose traffic also has the operations of rules version 6. They would change what a lower seed draws.
	extendedSeedMin = 1_000_000
)

// previousCustody is the predecessor of each genesis that requires the exchange id.
var previousCustody = ledger.Address{0xc1}

var extendedAttacks = []fault{
	{"conditions", 5, (*simulation).sendConditions},
	{"market_buys", 3, (*simulation).sendMarketBuys},
	{"large_bids", 4, (*simulation).sendLargeBids},
}

func (s *simulation) isExtendedSeed() bool { return s.result.Seed >= extendedSeedMin }

// sendConditions sends orders, replacements, ladders and swaps with conditions for some blocks, partly with a wrong clock, the id
// of another exchange, or without the switch that they need. Forks and a stopped ledger make others late. Some of its payments name an
// EVM wallet, which this ledger must not pay.
func (s *simulation) sendConditions(*node) {
	account, tradeKey := s.network.TraderKey(traderCount+conditionAttacker), s.network.TraderKey(1)
	market, ownID := requireValue(s.network.Exchange.FindMarket("ASH/USD")), protocol.ComputeExchangeID(s.network.Custody)
	getClockMs := func() uint64 { return max(s.nowMs, s.ledger.blocks[s.ledger.Head().Height].TimestampMs) }
	drawConditions := func() protocol.Conditions {
		clockMs := drawElement(s, getClockMs(), getClockMs(), getClockMs(), getClockMs()/2, getClockMs()+2*protocol.PlacementClockAheadMsMax)
		return protocol.Conditions{
			ExchangeID:        drawElement(s, ownID, ownID, ownID, protocol.ExchangeID{}, protocol.ExchangeID{1}),
			PlacementDeadline: protocol.NewDeadline(clockMs, 1+s.random.Uint64N(8*blockIntervalMs)),
			NeedsSwitch:       s.drawPercent(40),
			NamesWallet:       s.drawPercent(30),
		}
	}
	drawPlacement := func() protocol.Operation {
		ask := protocol.PlaceOrder{
			ID: s.random.Uint64N(3), Market: market, Side: protocol.Sell, Price: s.getRegistry().Prices()[market] + s.random.Uint64N(2),
			Quantity: drawElement[uint64](s, 10, 20) * workload.Unit,
		}
		return drawElement[protocol.Operation](s, ask, ask,
			protocol.ReplaceOrder{ID: s.random.Uint64N(3), Order: ask},
			protocol.ReplaceOrder{ID: ask.ID, Order: ask, Keeps: protocol.KeepAllTerms},
			protocol.ReplaceLadder{Market: market, FirstID: s.random.Uint64N(3), Asks: []protocol.Quote{{Price: ask.Price, Quantity: ask.Quantity}}},
			protocol.Swap{ID: s.random.Uint64(), Asset: s.network.Exchange.Markets[market].Token, Amount: ask.Quantity, Minimum: 1, Markets: []protocol.MarketID{market}})
	}
	s.traffic.addOperations(account, protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: s.ledger.Head().Height + 20})
	for offset := range s.random.Uint64N(10) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			other := drawElement[protocol.Operation](s, protocol.Withdraw{Amount: workload.Unit, To: account.Address()},
				protocol.Withdraw{Amount: workload.Unit, To: drawElement(s, tradeKey.Address(), previousCustody)},
				protocol.TransferToken{Asset: s.network.Exchange.BondAsset, Amount: workload.Unit, To: tradeKey.Address()},
				protocol.ScheduleCancelAll{Height: s.ledger.Head().Height + 2 + s.random.Uint64N(3)},
				protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(getClockMs(), 1+s.random.Uint64N(4*blockIntervalMs))})
			for _, operation := range []protocol.Operation{other, drawPlacement(), drawPlacement()} {
				s.traffic.addExactTransaction(account, drawConditions().Attach(protocol.WrapOperations(operation)))
			}
			delegated := protocol.Delegated{Account: account.Address(), Operation: drawPlacement()}
			s.traffic.addExactTransaction(tradeKey, drawConditions().Attach(protocol.WrapOperations(delegated)))
		})
	}
}

// checkConditions checks what the audit leaves out: a switch that was never set or has only a height, and the cancel of a late replacement.
func (c *checker) checkConditions() {
	decodeCause := func(cause event.Cause) (protocol.Operation, protocol.Conditions) {
		operation, conditions, _ := protocol.DecodeWithConditions(c.head.Source.Transactions[cause.TransactionIndex].Operations[cause.OperationIndex].Data)
		if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
			operation = delegated.Operation
		}
		return operation, conditions
	}
	for index := range c.head.Orders {
		order := &c.head.Orders[index]
		if !order.IsNew || order.Cause == event.NoCause {
			continue
		}
		if _, conditions := decodeCause(order.Cause); conditions.NeedsSwitch {
			c.result.Counts["orders_placed_under_a_switch"]++
			// A switch triggers before the block's operations, and conditionAttacker never removes one.
			if c.reference.State().GetControls(order.Owner).CancelAllHeight == 0 {
				c.reportViolation("order %d of %s was placed in block %d without the switch that it needs", order.ID, order.Owner, c.head.Height)
			}
		}
	}
	for _, rejection := range c.head.Rejections {
		if rejection.Reason == protocol.ReasonInvalidRecipient {
			if _, conditions := decodeCause(rejection.Cause); conditions.NamesWallet {
				c.result.Counts["rejected_payments_to_a_wallet"]++
			}
		}
		isLate := rejection.Reason == protocol.ReasonPlacementLate || rejection.Reason == protocol.ReasonSwitchNotSet
		if !isLate && rejection.Reason != protocol.ReasonWrongExchange {
			continue
		}
		c.result.Counts["rejected_"+rejection.Reason.String()]++
		operation, conditions := decodeCause(rejection.Cause)
		if !isLate && conditions.ExchangeID.IsZero() {
			c.result.Counts["rejected_without_exchange_id"]++
		}
		if replacement, isReplacement := operation.(protocol.ReplaceOrder); isReplacement && isLate {
			c.result.Counts["late_replacements"]++
			if !slices.ContainsFunc(c.head.Orders, func(order event.Order) bool {
				return order.Cause == rejection.Cause && order.ID == replacement.ID && order.Status == event.OrderCancelled
			}) {
				c.reportViolation("a late replacement in block %d left order %d of %s open", c.head.Height, replacement.ID, rejection.Account)
			}
		}
	}
}

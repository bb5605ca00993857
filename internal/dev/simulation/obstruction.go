package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	violationObstructedTaker = "violation_G5_obstructed_taker"
	violationOversizedBook   = "violation_G6_oversized_book"

	// smallOrdersMax lets one flood fill the book.
	smallOrdersMax = restingOrders + 150
	// One in largeBookPeriod seeds has the default orders_max instead. Each node then needs about 200 MB,
	// so such a run has only NodesMin signers.
	largeBookPeriod = 64

	// The attacker accounts that play each role in obstructTaker.
	obstructingAttacker = 2
	quotingAttacker     = 0
	takingAttacker      = 1
)

func (s *simulation) hasLargeBook() bool {
	return s.result.Seed%largeBookPeriod == 0 && s.options.NodeCount == 0
}

func (s *simulation) selectOrdersMax() uint64 {
	if s.hasLargeBook() {
		return protocol.NewDefaultParameters()[protocol.OrdersMax]
	}
	return smallOrdersMax
}

// obstructTaker fills most of the book with dust asks ahead of a quote. It ends them all at once, by expiry,
// a dead-man switch or cancel-all, and sends a bid for half of the quote in the first block after that.
func (s *simulation) obstructTaker(*node) {
	const price, quantity = 20 * workload.Unit, 1_000 * workload.Unit
	height := s.ledger.Head().Height
	if height < s.traffic.obstructionEndHeight {
		return
	}
	market, askCount := requireValue(s.network.Exchange.FindMarket("ORE/COIN")), s.selectOrdersMax()*7/10
	blockCount := 3 + askCount*ledger.OperationBytesMin/blockBytesMax
	s.traffic.obstructionEndHeight = height + blockCount
	quote := protocol.PlaceOrder{
		ID: s.random.Uint64(), Market: market, Side: protocol.Sell, Price: price, Quantity: 2 * quantity, ExpiryHeight: height + 2*blockCount,
	}
	ask := protocol.PlaceOrder{Market: market, Side: protocol.Sell, Price: price - 1, Quantity: 1}
	var setup, ending []protocol.Operation
	switch s.random.IntN(3) {
	case 0:
		ask.ExpiryHeight = height + blockCount - 1
	case 1:
		setup = append(setup, protocol.ScheduleCancelAll{Height: height + blockCount})
	default:
		ending = append(ending, protocol.CancelAll{Market: market})
	}
	for index := range askCount {
		ask.ID = height<<32 | index
		setup = append(setup, ask)
	}
	s.traffic.sendAsAttacker(quotingAttacker, quote)
	for operations := range slices.Chunk(setup, ledger.OperationsMax) {
		s.traffic.sendAsAttacker(obstructingAttacker, operations...)
	}
	s.scheduleAfter((blockCount-1)*blockIntervalMs, func() {
		s.traffic.sendAsAttacker(obstructingAttacker, ending...)
		s.traffic.sendFundedBid(takingAttacker, protocol.PlaceOrder{
			ID: quote.ID, Market: market, TimeInForce: protocol.ImmediateOrCancel, Price: price, Quantity: quantity,
		})
	})
}

// checkBook checks that the bid of obstructTaker was filled if its quote still stands (G5), and that at most
// orders_max orders rest (G6).
func (c *checker) checkBook() {
	state, attackers := c.reference.State(), c.network.Traders[traderCount:]
	for index := range c.head.Orders {
		order := &c.head.Orders[index]
		if order.Reason == protocol.ReasonBookFull {
			c.result.Counts["trimmed_orders"]++
		}
		if !order.IsNew || order.Owner != attackers[takingAttacker] {
			continue
		}
		if quote, found := state.GetOrder(attackers[quotingAttacker], order.ID); found && quote.Sequence < order.Sequence {
			c.result.Counts["takers_of_obstructed_quotes"]++
			if order.Remaining > 0 {
				c.reportBrokenGuarantee(violationObstructedTaker,
					"a bid was closed with the reason %s although an older ask at its price still rests", order.Reason)
			}
		}
	}
	if ordersMax := c.network.Exchange.Parameters[protocol.OrdersMax]; uint64(state.CountOrders()) > ordersMax {
		c.reportBrokenGuarantee(violationOversizedBook, "%d orders rest, and orders_max is %d", state.CountOrders(), ordersMax)
	}
}

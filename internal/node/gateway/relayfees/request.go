package relayfees

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// request sums the fees of a transaction.
type request struct {
	counts map[grant]uint64
	// orderCounts has the number of orders that the transaction places for each payer.
	orderCounts           map[ledger.Address]uint64
	lastPayer             ledger.Address
	totalCount, noOpCount uint64
	// cancelCount is that of the operations that cancel an open or a pending order, whose funds can then pay for them.
	// missingCount is that of the other cancels, and switchCount that of the dead-man switches that protect such an order.
	cancelCount, missingCount, switchCount uint64
	cancels                                []cancel
	// hasNoPayer is set if the state machine can charge nobody for one of the operations.
	hasNoPayer bool
}

// isCancellation reports whether the request only cancels, and finds at least one order.
func (r *request) isCancellation() bool {
	return r.cancelCount > 0 && r.cancelCount+r.missingCount == r.totalCount
}

func (g *Guard) describeRequest(state *exchange.State, transaction *ledger.Transaction) request {
	result := request{counts: map[grant]uint64{}, orderCounts: map[ledger.Address]uint64{}}
	for _, operation := range transaction.Operations {
		relayed := state.Signers().Rules().DescribeRelayed(transaction.Sender, operation.Data)
		if id := relayed.ExchangeID; !id.IsZero() && id != protocol.ComputeExchangeID(g.custody) {
			relayed.Operation = nil // The exchange rejects it, so it closes and places no order.
		}
		hasPendingOrders := g.pendingOrderCounts[relayed.Payer] > 0
		addCancel := func(market protocol.MarketID, id uint64, isOpen bool) {
			target := cancelTarget{payerLane: payerLane{newSlot(transaction).laneKey, relayed.Payer}, market: market, id: id}
			result.cancels = append(result.cancels, cancel{target, isOpen})
			if isOpen || hasPendingOrders {
				result.cancelCount += relayed.FeeCount
			} else {
				result.missingCount += relayed.FeeCount
			}
		}
		switch operation := relayed.Operation.(type) {
		case protocol.NoOp:
			result.noOpCount += relayed.FeeCount
		case protocol.PlaceOrder, protocol.ReplaceOrder:
			result.orderCounts[relayed.Payer]++
		case protocol.CancelOrder:
			_, isOpen := state.GetOrder(relayed.Payer, operation.ID)
			addCancel(protocol.AllMarkets, operation.ID, isOpen)
		case protocol.CancelAll:
			addCancel(operation.Market, 0, hasOrders(state, relayed.Payer, operation.Market))
		case protocol.ReplaceLadder:
			if operation.CountQuotes() > 0 {
				result.orderCounts[relayed.Payer] += relayed.FeeCount
			} else if operation.Market != protocol.AllMarkets {
				addCancel(operation.Market, 0, hasOrders(state, relayed.Payer, operation.Market))
			}
		case protocol.ScheduleCancelAll:
			if operation != (protocol.ScheduleCancelAll{}) && (hasPendingOrders || hasOrders(state, relayed.Payer, protocol.AllMarkets)) {
				result.switchCount += relayed.FeeCount
			}
		}
		result.counts[grant{relayed.Payer, relayed.TradeKey}] += relayed.FeeCount
		result.totalCount += relayed.FeeCount
		result.lastPayer = relayed.Payer
		result.hasNoPayer = result.hasNoPayer || !state.CanCharge(relayed.Payer, transaction.Sender)
	}
	return result
}

func hasOrders(state *exchange.State, owner ledger.Address, market protocol.MarketID) bool {
	isKnown := market == protocol.AllMarkets || int(market) < len(state.Catalog().Markets)
	return isKnown && state.CountAccountOrders(owner, market) > 0
}

// hasSeat reports whether address is that of the owner, the signing key or the substitute of a seat. Anyone can become an
// operator by bonding, but a seat takes an election.
func hasSeat(signers *registry.Registry, address ledger.Address) bool {
	if !signers.IsOperatorAddress(address) {
		return false
	}
	substitute, _ := signers.FindSubstitute(address)
	return !substitute.IsZero() || slices.ContainsFunc(signers.Sets(), func(set *registry.Set) bool {
		return slices.ContainsFunc(set.Authority.Keys, func(seat ledger.WeightedKey) bool { return seat.Owner == address || seat.Key.Address() == address })
	})
}

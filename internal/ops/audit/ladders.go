package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkLadder checks that an accepted ladder of the block under audit left no order of an earlier block behind, and
// doubled none: each that is still open after the block must be within a quote of its own.
func (a *Auditor) checkLadder(result *event.Ladder, request protocol.ReplaceLadder, firstSequence uint64) {
	quotes := [][]protocol.Quote{protocol.Buy: slices.Clone(request.Bids), protocol.Sell: slices.Clone(request.Asks)}
	for _, order := range a.chain.State().ListOrders(result.Owner, request.Market, firstSequence, request.CountQuotes()+1) {
		index := slices.IndexFunc(quotes[order.Side], func(quote protocol.Quote) bool {
			return quote.Price == order.Price && quote.Quantity >= order.Remaining
		})
		if index < 0 {
			a.addViolation(PromiseDeposits, "order %d of %s is open after a ladder that has no quote for it", order.ID, result.Owner)
			return
		}
		quotes[order.Side][index].Quantity = 0
	}
}

// auditLadders takes each ladder's quotes from the ledger, and counts the rejected ones.
func (a *Auditor) auditLadders(events *event.Block) {
	firstSequence := findFirstNewSequence(events)
	for index := range events.Ladders {
		result := &events.Ladders[index]
		request, _ := decodeCause(events, result.Cause).(protocol.ReplaceLadder)
		a.checkLadder(result, request, firstSequence)
		for _, outcome := range result.Outcomes {
			if outcome.Status == protocol.QuoteRejected {
				a.Rejections[outcome.Reason.String()]++
			}
		}
	}
}

// decodeCause returns the ledger's operation at cause without its delegation, or nil.
func decodeCause(events *event.Block, cause event.Cause) protocol.Operation {
	if uint(cause.TransactionIndex) >= uint(len(events.Source.Transactions)) { // Such as event.NoCause.
		return nil
	}
	operation, _ := protocol.DecodeOperation(events.Source.Transactions[cause.TransactionIndex].Operations[cause.OperationIndex].Data)
	if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
		return delegated.Operation
	}
	return operation
}

// findFirstNewSequence returns the lowest sequence number that no order of an earlier block has.
func findFirstNewSequence(events *event.Block) uint64 {
	for index := range events.Orders {
		if order := &events.Orders[index]; order.IsNew {
			return order.Sequence
		}
	}
	return events.OrderCount + 1
}

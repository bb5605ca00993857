package session

import (
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// The greatest encoded sizes of the outcome of an operation and of a quote.
const operationBytesMax, quoteBytesMax = 104, 12

var orderStatuses = [...]traderstream.OrderStatus{
	event.OrderOpen: traderstream.OrderOpen, event.OrderFilled: traderstream.OrderFilled, event.OrderCancelled: traderstream.OrderCancelled,
}

// hasCompactOutcome reports whether traderstream.BuildLookup can describe each operation of transaction.
func hasCompactOutcome(transaction *forwarder.Transaction) bool {
	for _, operation := range transaction.Signed.Transaction.Operations {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		if delegated, isDelegated := decoded.(protocol.Delegated); isDelegated {
			decoded = delegated.Operation
		}
		switch decoded := decoded.(type) {
		case protocol.PlaceOrder:
			if decoded.Type.HasStop() {
				return false
			}
		case protocol.ReplaceOrder:
			if decoded.Order.Type.HasStop() {
				return false
			}
		case protocol.CancelOrder, protocol.ReplaceLadder, protocol.NoOp:
		default:
			return false
		}
	}
	return true
}

// convertOutcome fails if only JSON can describe outcome.
func (b *updateBuilder) convertOutcome(outcome *outcomes.Outcome, transaction *forwarder.Transaction) (_ traderstream.Outcome, isCompact bool) {
	if len(outcome.Operations) != len(transaction.Signed.Transaction.Operations) {
		return traderstream.Outcome{}, false // The exchange is frozen.
	}
	compact := traderstream.Outcome{
		Height: outcome.Height, TimestampMs: outcome.TimestampMs, Operations: make([]traderstream.OperationOutcome, len(outcome.Operations)),
	}
	for index := range outcome.Operations {
		operation, effect, converted := &outcome.Operations[index], &outcome.Effects[index], &compact.Operations[index]
		// A refund has payments to follow, and the explanation of a deadline names two times.
		if effect.Queued != nil || operation.Reason.ConcernsDeadline() {
			return traderstream.Outcome{}, false
		}
		if effect.Order != nil && effect.Order.TriggerPrice != 0 { // A cancel or a replacement names only its id.
			return traderstream.Outcome{}, false
		}
		converted.Reason = b.defineReason(operation.Reason)
		if ladder := operation.Ladder; ladder != nil {
			converted.Form, converted.FirstID, converted.ClosedCount, converted.Quotes = traderstream.FormQuotes, ladder.FirstID, uint64(ladder.ClosedCount), ladder.Outcomes
			for quoteIndex := range ladder.Outcomes {
				b.defineReason(ladder.Outcomes[quoteIndex].Reason)
			}
		} else if effect.Order != nil {
			b.convertOrder(converted, effect.Order)
			converted.Order.HasLastFill = outcome.HasLastFill(index)
			if effect.Order.TransactionID != transaction.ID && (effect.Order.Status != event.OrderOpen || converted.Order.HasLastFill) {
				converted.Order.OtherCause = &effect.Order.TransactionID
			}
		} else if operation.Reason != protocol.ReasonNone {
			_, account := operation.DecodeOperation(outcome.Sender)
			rejection := history.Rejection{Sender: outcome.Sender, Account: account, Request: operation.Request}
			if order, found := rejection.GetOrder(b.view.CountMarkets()); found {
				b.convertOrder(converted, &order)
			}
		}
		b.statementBytes += operationBytesMax + quoteBytesMax*len(converted.Quotes)
	}
	return compact, true
}

func (b *updateBuilder) convertOrder(converted *traderstream.OperationOutcome, order *history.Order) {
	converted.Form, converted.Order = traderstream.FormOrder, traderstream.Order{
		ID: order.ID, Market: order.Market, Side: order.Side, Type: order.Type, TimeInForce: order.TimeInForce,
		Status: orderStatuses[order.Status], Reason: b.defineReason(order.Reason),
		Price: order.Price, Quantity: order.Quantity, Remaining: order.Remaining, ExpiryHeight: order.ExpiryHeight, ExpiryTimeMs: order.ExpiryTimeMs,
	}
	if order.IsRejected {
		converted.Order.Status = traderstream.OrderRejected
	}
}

// defineReason adds the definition of reason to the update unless the client has it, and returns reason.
func (b *updateBuilder) defineReason(reason protocol.Reason) protocol.Reason {
	if word, bit := &b.sent.reasons[reason/64], uint64(1)<<(reason%64); reason != protocol.ReasonNone && *word&bit == 0 {
		*word, b.isDue = *word|bit, true
		b.update.Reasons = append(b.update.Reasons, traderstream.ReasonDefinition{Number: reason, Reason: *render.ExplainReason(reason)})
	}
	return reason
}

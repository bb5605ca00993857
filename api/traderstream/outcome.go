package traderstream

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Outcome is what a transaction of orders, cancels, ladders and no-ops did in its block.
type Outcome struct {
	Height, TimestampMs uint64
	// Operations has one entry for each operation of the transaction.
	Operations []OperationOutcome
}

// Form says which fields of an OperationOutcome are set.
type Form uint8

// The forms of an operation's outcome.
const (
	FormEmpty Form = iota
	FormOrder
	FormQuotes
)

// OperationOutcome is the result of one operation.
type OperationOutcome struct {
	// Reason is protocol.ReasonNone unless the operation was rejected.
	Reason protocol.Reason
	Form   Form
	Order  Order
	// FirstID is that of a ladder, ClosedCount is the number of orders that it closed, and Quotes has one entry for each quote.
	FirstID, ClosedCount uint64
	Quotes               []protocol.QuoteOutcome
}

// OrderStatus is the number of an api.Order's Status.
type OrderStatus uint8

// The states of an order.
const (
	OrderOpen OrderStatus = iota
	OrderFilled
	OrderCancelled
	OrderRejected
)

// Order is the order that an operation placed or cancelled, as its block left it. Amounts are in base units.
type Order struct {
	ID          uint64
	Market      protocol.MarketID
	Side        protocol.Side
	Type        protocol.OrderType
	TimeInForce protocol.TimeInForce
	Status      OrderStatus
	Reason      protocol.Reason
	// HasLastFill is set for an open order whose newest fill is in this block.
	HasLastFill                bool
	Price, Quantity, Remaining uint64
	ExpiryHeight, ExpiryTimeMs uint64
	// OtherCause is nil unless the order's closure or last fill has another cause than its own transaction. It is then the id
	// of that transaction, or zero if none caused it.
	OtherCause *ledger.Hash
}

func (o *Outcome) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendUint(codec.AppendUint(buffer, o.Height), o.TimestampMs), len(o.Operations))
	for index := range o.Operations {
		operation := &o.Operations[index]
		switch buffer = append(buffer, byte(operation.Reason), byte(operation.Form)); operation.Form {
		case FormOrder:
			buffer = operation.Order.appendTo(buffer)
		case FormQuotes:
			buffer = codec.AppendUint(codec.AppendUint(buffer, operation.FirstID), operation.ClosedCount)
			buffer = protocol.AppendQuoteOutcomes(buffer, operation.FirstID, operation.Quotes)
		}
	}
	return buffer
}

func (o *Outcome) readFrom(reader *codec.Reader) {
	o.Height, o.TimestampMs = reader.ReadUint(), reader.ReadUint()
	o.Operations = readList(reader, "operations", ledger.OperationsMax, (*OperationOutcome).readFrom)
}

func (o *OperationOutcome) readFrom(reader *codec.Reader) {
	switch o.Reason, o.Form = protocol.Reason(reader.ReadUint8()), Form(reader.ReadUint8()); o.Form {
	case FormEmpty:
	case FormOrder:
		o.Order.readFrom(reader)
	case FormQuotes:
		o.FirstID, o.ClosedCount = reader.ReadUint(), reader.ReadUint()
		o.Quotes = protocol.ReadQuoteOutcomes(reader, o.FirstID)
	default:
		reader.Failf("outcome form is %d, the maximum is %d", o.Form, FormQuotes)
	}
}

func (o *Order) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, o.ID), byte(o.Market), byte(o.Side), byte(o.Type), byte(o.TimeInForce), byte(o.Status), byte(o.Reason))
	buffer = codec.AppendBool(buffer, o.HasLastFill)
	for _, value := range [...]uint64{o.Price, o.Quantity, o.Remaining, o.ExpiryHeight, o.ExpiryTimeMs} {
		buffer = codec.AppendUint(buffer, value)
	}
	if buffer = codec.AppendBool(buffer, o.OtherCause != nil); o.OtherCause != nil {
		buffer = append(buffer, o.OtherCause[:]...)
	}
	return buffer
}

func (o *Order) readFrom(reader *codec.Reader) {
	*o = Order{
		ID: reader.ReadUint(), Market: protocol.MarketID(reader.ReadUint8()), Side: protocol.Side(reader.ReadUint8()),
		Type: protocol.OrderType(reader.ReadUint8()), TimeInForce: protocol.TimeInForce(reader.ReadUint8()),
		Status: readOrderStatus(reader), Reason: protocol.Reason(reader.ReadUint8()), HasLastFill: reader.ReadBool(),
		Price: reader.ReadUint(), Quantity: reader.ReadUint(), Remaining: reader.ReadUint(),
		ExpiryHeight: reader.ReadUint(), ExpiryTimeMs: reader.ReadUint(),
	}
	if reader.ReadBool() {
		o.OtherCause = new(ledger.Hash)
		reader.ReadFixed(o.OtherCause[:])
	}
	if o.Side > protocol.Sell || o.Type > protocol.MarketOrder || o.TimeInForce > protocol.PostOnly || o.Remaining > o.Quantity {
		reader.Failf("order has side %s, type %s, time in force %s, and %d of %d remaining", o.Side, o.Type, o.TimeInForce, o.Remaining, o.Quantity)
	}
}

func readOrderStatus(reader *codec.Reader) OrderStatus {
	status := OrderStatus(reader.ReadUint8())
	if status > OrderRejected {
		reader.Failf("order status is %d, the maximum is %d", status, OrderRejected)
	}
	return status
}

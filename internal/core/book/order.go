package book

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/protocol"
)

// Slot is the index of a resting order. It is valid until that order is removed.
type Slot uint32

// NoSlot stands for no order. It is never allocated.
const NoSlot Slot = 0

// AccountID is the dense index of a trader's account.
type AccountID uint32

// Order is a resting order. The zero value is the content of an empty slot.
type Order struct {
	// ID is unique among the resting orders of Account.
	ID uint64
	// Sequence is unique, positive and greater for a newer order.
	Sequence uint64
	Price    uint64
	// Quantity is the original quantity less what CancelPart took, and Remaining the positive part that has not traded.
	Quantity  uint64
	Remaining uint64
	// ExpiryHeight is the last block in which the order can trade; 0 never expires.
	ExpiryHeight uint64
	// ExpiryTimeMs, unless 0, is the timestamp from which no block trades the order.
	ExpiryTimeMs uint64
	protocol.Stop
	Account     AccountID
	Market      protocol.MarketID
	Side        protocol.Side
	TimeInForce protocol.TimeInForce
	Type        protocol.OrderType
}

// HasStop reports whether o waits for a trigger.
func (o *Order) HasStop() bool { return o.Type.HasStop() }

// GetHoldPrice returns the highest price that a bid can pay.
func (o *Order) GetHoldPrice() uint64 { return max(o.Price, o.StopLimitPrice) }

// hasLevel reports whether a taker can trade with o.
func (o *Order) hasLevel() bool { return o.Type != protocol.StopOrder }

func (o *Order) isEmpty() bool { return o.Sequence == 0 }

// orderBytesMin is the size of the encoding of the zero Order.
const orderBytesMin = 10

// These flags of the encoded TimeInForce announce optional fields. An order without them keeps the encoding, and so the
// hash, that it had before the rules had those fields.
const (
	expiryTimeFlag = 0x80
	// stopFlag stands for Type and Stop.
	stopFlag = 0x40
)

func (o *Order) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.ID), o.Sequence)
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.Price), o.Quantity)
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.Remaining), o.ExpiryHeight)
	buffer = append(codec.AppendUint(buffer, uint64(o.Account)), byte(o.Market), byte(o.Side))
	flagsOffset := len(buffer)
	buffer = append(buffer, byte(o.TimeInForce))
	if o.ExpiryTimeMs != 0 {
		buffer[flagsOffset] |= expiryTimeFlag
		buffer = codec.AppendUint(buffer, o.ExpiryTimeMs)
	}
	if o.TriggerPrice != 0 {
		buffer[flagsOffset] |= stopFlag
		buffer = protocol.AppendStop(append(buffer, byte(o.Type)), o.Type, o.Stop)
	}
	return buffer
}

// readOrder decodes the zero Order or one whose account, market and side exist.
func readOrder(reader *codec.Reader, accountCount, marketCount int) Order {
	order := Order{
		ID: reader.ReadUint(), Sequence: reader.ReadUint(),
		Price: reader.ReadUint(), Quantity: reader.ReadUint(),
		Remaining: reader.ReadUint(), ExpiryHeight: reader.ReadUint(),
	}
	account := reader.ReadUint()
	order.Account = AccountID(account)
	order.Market = protocol.MarketID(reader.ReadUint8())
	order.Side = protocol.Side(reader.ReadUint8())
	order.TimeInForce = protocol.TimeInForce(reader.ReadUint8())
	if order.TimeInForce&expiryTimeFlag != 0 {
		order.TimeInForce &^= expiryTimeFlag
		if order.ExpiryTimeMs = reader.ReadUint(); order.ExpiryTimeMs == 0 {
			reader.Failf("order %+v has the flag of an expiry time, and the time 0", order)
		}
	}
	if order.TimeInForce&stopFlag != 0 {
		order.TimeInForce, order.Type = order.TimeInForce&^stopFlag, protocol.OrderType(reader.ReadUint8())
		if order.Stop = protocol.ReadStop(reader, order.Type); order.TriggerPrice == 0 || order.Type > protocol.OCOOrder {
			reader.Failf("order %+v has the flag of a stop, and an invalid trigger price or type", order)
		}
	}
	if order == (Order{}) && account == 0 {
		return order
	}
	if order.isEmpty() || order.Remaining == 0 || account >= uint64(accountCount) ||
		int(order.Market) >= marketCount || order.Side > protocol.Sell {
		reader.Failf("order %+v has an invalid sequence, remainder, account, market or side", order)
	}
	return order
}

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
	Account      AccountID
	Market       protocol.MarketID
	Side         protocol.Side
	TimeInForce  protocol.TimeInForce
}

func (o *Order) isEmpty() bool { return o.Sequence == 0 }

// orderBytesMin is the size of the encoding of the zero Order.
const orderBytesMin = 10

// expiryTimeFlag is set in the encoded TimeInForce if ExpiryTimeMs follows. An order without one keeps the encoding,
// and so the hash, that it had before the rules had deadlines.
const expiryTimeFlag = 0x80

func (o *Order) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.ID), o.Sequence)
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.Price), o.Quantity)
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.Remaining), o.ExpiryHeight)
	buffer = append(codec.AppendUint(buffer, uint64(o.Account)), byte(o.Market), byte(o.Side))
	if o.ExpiryTimeMs == 0 {
		return append(buffer, byte(o.TimeInForce))
	}
	return codec.AppendUint(append(buffer, byte(o.TimeInForce)|expiryTimeFlag), o.ExpiryTimeMs)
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
	if order == (Order{}) && account == 0 {
		return order
	}
	if order.isEmpty() || order.Remaining == 0 || account >= uint64(accountCount) ||
		int(order.Market) >= marketCount || order.Side > protocol.Sell {
		reader.Failf("order %+v has an invalid sequence, remainder, account, market or side", order)
	}
	return order
}

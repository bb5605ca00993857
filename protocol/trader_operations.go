package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// AllMarkets as CancelAll.Market selects every market.
	AllMarkets MarketID = 0xff
	// RemainingQuantity as the quantity of a ReplaceOrder stands for what remains of the replaced order
	// when the operation executes. Both orders must have the same market and side.
	RemainingQuantity = 0
	// CurrentPrice as the price of a ReplaceOrder's limit order stands for the replaced order's price when the
	// operation executes. Both orders must have the same market and side. It needs CurrentPriceRulesVersion.
	CurrentPrice = 0
	// CurrentPriceRulesVersion is the first rules version that accepts CurrentPrice.
	CurrentPriceRulesVersion = 4
	// WithdrawalMemoBytesMax caps Withdraw.Memo.
	WithdrawalMemoBytesMax = 128
)

// PlaceOrder buys or sells Quantity base units of a market's token.
type PlaceOrder struct {
	// ID is chosen by the trader and must differ from the ids of that trader's open orders. An
	// order is identified by its owner and this id, which no fork can change.
	ID          uint64
	Market      MarketID
	Side        Side
	Type        OrderType
	TimeInForce TimeInForce
	// Price is the limit price. A market order has price 0.
	Price    uint64
	Quantity uint64
	// ExpiryHeight is the last block in which the order can trade; 0 sets no such block.
	ExpiryHeight uint64
	// Deadline, unless zero, ends the order if it comes before ExpiryHeight.
	Deadline Deadline
	// Stop is encoded only if Type has one. TimeInForce then applies after the trigger, and is GoodTillCancelled or ImmediateOrCancel.
	Stop
}

// CancelOrder cancels the sender's open order ID.
type CancelOrder struct{ ID uint64 }

// CancelAll cancels the sender's open orders in Market, or in AllMarkets.
type CancelAll struct{ Market MarketID }

// ReplaceOrder cancels the sender's open order ID and places Order. Either both happen or neither.
// In the same market and side, any Order but a market order keeps the terms of the replaced Stop that it does not name.
type ReplaceOrder struct {
	ID    uint64
	Order PlaceOrder
	// Keeps makes the operation an amendment, which needs AmendmentRulesVersion.
	Keeps KeptTerms
}

// Withdraw pays coins from the sender's exchange balance to To on the base ledger.
type Withdraw struct {
	Asset  AssetID
	Amount uint64
	To     ledger.Address
	// Memo is optional text that follows the payout id in the transfer's memo.
	Memo string
}

// TransferToken moves tokens from the sender's exchange balance to another trader's.
type TransferToken struct {
	Asset  AssetID
	Amount uint64
	To     ledger.Address
}

// NoOp has no effect. It uses up a sequence number that blocks the sender's later transactions.
type NoOp struct {
	// Nonce, if random, gives otherwise equal transactions of two programs with one key different ids. A node that
	// predates it rejects the operation, which changes no state either.
	Nonce uint64
}

func (o PlaceOrder) appendTo(buffer []byte) []byte {
	return o.appendFields(append(o.Deadline.appendPrefix(buffer), kindPlaceOrder))
}

func (o PlaceOrder) appendFields(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, o.ID), byte(o.Market), byte(o.Side), byte(o.Type), byte(o.TimeInForce))
	buffer = codec.AppendUint(codec.AppendUint(buffer, o.Price), o.Quantity)
	if buffer = codec.AppendUint(buffer, o.ExpiryHeight); o.Type.HasStop() {
		return AppendStop(buffer, o.Type, o.Stop)
	}
	return buffer
}

func readPlaceOrder(reader *codec.Reader, deadline Deadline) PlaceOrder {
	order := PlaceOrder{
		ID:           reader.ReadUint(),
		Market:       MarketID(reader.ReadUint8()),
		Side:         Side(reader.ReadUint8()),
		Type:         OrderType(reader.ReadUint8()),
		TimeInForce:  TimeInForce(reader.ReadUint8()),
		Price:        reader.ReadUint(),
		Quantity:     reader.ReadUint(),
		ExpiryHeight: reader.ReadUint(),
		Deadline:     deadline,
	}
	if order.Type.HasStop() {
		order.Stop = ReadStop(reader, order.Type)
	}
	if order.Side > Sell || order.Type > OCOOrder || order.TimeInForce > PostOnly {
		reader.Failf("order has side %s, type %s and time in force %s", order.Side, order.Type, order.TimeInForce)
	}
	return order
}

func (o CancelOrder) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, kindCancelOrder), o.ID)
}

func (o CancelAll) appendTo(buffer []byte) []byte {
	return append(buffer, kindCancelAll, byte(o.Market))
}

func (o ReplaceOrder) appendTo(buffer []byte) []byte {
	if buffer = o.Order.Deadline.appendPrefix(buffer); o.Keeps == 0 {
		buffer = append(buffer, kindReplaceOrder)
	} else {
		buffer = append(buffer, kindAmendOrder, byte(o.Keeps))
	}
	return o.Order.appendFields(codec.AppendUint(buffer, o.ID))
}

func (o Withdraw) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindWithdraw, byte(o.Asset)), o.Amount)
	return codec.AppendBytes(append(buffer, o.To[:]...), o.Memo)
}

func readWithdraw(reader *codec.Reader) Withdraw {
	withdraw := Withdraw{Asset: AssetID(reader.ReadUint8()), Amount: reader.ReadUint()}
	reader.ReadFixed(withdraw.To[:])
	// The state machine enforces WithdrawalMemoBytesMax, so that the rejection names the cause.
	withdraw.Memo = reader.ReadString("withdrawal memo", ledger.DataBytesMax)
	return withdraw
}

func (o TransferToken) appendTo(buffer []byte) []byte {
	return append(codec.AppendUint(append(buffer, kindTransferToken, byte(o.Asset)), o.Amount), o.To[:]...)
}

func readTransferToken(reader *codec.Reader) TransferToken {
	transfer := TransferToken{Asset: AssetID(reader.ReadUint8()), Amount: reader.ReadUint()}
	reader.ReadFixed(transfer.To[:])
	return transfer
}

func (o NoOp) appendTo(buffer []byte) []byte {
	if o.Nonce == 0 {
		return append(buffer, kindNoOp)
	}
	return codec.AppendUint(append(buffer, kindNonce), o.Nonce)
}

func readNonce(reader *codec.Reader) NoOp {
	operation := NoOp{Nonce: reader.ReadUint()}
	if operation.Nonce == 0 {
		reader.Failf("nonce is 0")
	}
	return operation
}

package api

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Balance is a trader's holding of one asset on the exchange.
type Balance struct {
	Asset     string `json:"asset"`
	Available string `json:"available"`
	Held      string `json:"held" doc:"In open orders."`
	Total     string `json:"total"`
}

// Balances has one entry for each asset. An unused address has zero balances.
type Balances struct {
	AsOf
	Address   ledger.Address `json:"address"`
	Balances  []Balance      `json:"balances"`
	IsCustody bool           `json:"is_custody,omitempty" doc:"Custody has no balances on the exchange. /v1/reserves has its coins."`
}

// The values of Order.Status.
const (
	OrderOpen      = "open"
	OrderFilled    = "filled"
	OrderCancelled = "cancelled"
	OrderRejected  = "rejected"
)

// Order is an order of the account that the request or topic names.
type Order struct {
	ID           uint64     `json:"id,string" doc:"The id that the trader chose."`
	Market       string     `json:"market"`
	Side         string     `json:"side" enum:"buy,sell"`
	Type         string     `json:"type" enum:"limit,market,stop,oco" doc:"A stop waits outside the book for its trigger. An oco rests at its price until then."`
	TimeInForce  string     `json:"time_in_force" enum:"GTC,IOC,FOK,POST_ONLY"`
	Price        string     `json:"price"`
	Quantity     string     `json:"quantity"`
	Filled       string     `json:"filled"`
	Remaining    string     `json:"remaining"`
	ExpiryHeight uint64     `json:"expiry_height,omitempty" doc:"The last block in which the order can trade."`
	ExpiryTimeMs uint64     `json:"expiry_time_ms,omitempty" doc:"No block with this timestamp or a later one trades the order."`
	Status       string     `json:"status" enum:"open,filled,cancelled,rejected"`
	Reason       *Reason    `json:"reason,omitempty"`
	Closed       *Inclusion `json:"closed,omitempty" doc:"Where the order was filled, cancelled or rejected."`
	// A trigger closes its order with the reason triggered, and places a limit order with the same id and TriggerPrice.
	TriggerPrice   string `json:"trigger_price,omitempty" doc:"A limit order has it if the trigger of a stop or an oco placed it."`
	StopLimitPrice string `json:"stop_limit_price,omitempty" doc:"The limit price of an oco after its trigger."`
	// RefundID names the payout that returns the coins of an evicted bid.
	RefundID protocol.PayoutID `json:"refund_id,omitzero"`

	// The other fields need details=true, and are absent if the node's history lacks the block or a fill.
	Placed       *Inclusion `json:"placed,omitempty" doc:"The block that accepted or rejected the order."`
	LastFill     *Inclusion `json:"last_fill,omitempty" doc:"The newest fill. An open order in the lookup of a transaction also has it."`
	FilledValue  string     `json:"filled_value,omitempty" doc:"The coins of all fills, before fees."`
	AveragePrice string     `json:"average_price,omitempty" doc:"The mean of the fills' prices, weighted by quantity and rounded to the coin's decimals."`
	Fee          string     `json:"fee,omitempty"`
	FeeAsset     string     `json:"fee_asset,omitempty"`
}

// Fill is one account's side of a trade.
type Fill struct {
	Trade
	OrderID  uint64 `json:"order_id,string"`
	Side     string `json:"side" enum:"buy,sell"`
	Role     string `json:"role" enum:"maker,taker"`
	Fee      string `json:"fee"`
	FeeAsset string `json:"fee_asset"`
}

// The values of Deposit.Status.
const (
	DepositCredited = "credited"
	DepositRefunded = "refunded"
)

// Deposit is a ledger transfer into custody.
type Deposit struct {
	Inclusion
	OperationIndex int               `json:"operation_index"`
	From           ledger.Address    `json:"from"`
	Beneficiary    ledger.Address    `json:"beneficiary"`
	Asset          string            `json:"asset"`
	Amount         string            `json:"amount"`
	Status         string            `json:"status" enum:"credited,refunded"`
	Reason         *Reason           `json:"reason,omitempty"`
	RefundID       protocol.PayoutID `json:"refund_id,omitzero" doc:"The payout that returns a refunded deposit."`
}

// TokenTransfer is a movement of tokens between traders.
type TokenTransfer struct {
	Inclusion
	OperationIndex int            `json:"operation_index"`
	From           ledger.Address `json:"from"`
	To             ledger.Address `json:"to"`
	Asset          string         `json:"asset"`
	Amount         string         `json:"amount"`
}

// The values of Payout.Status.
const (
	// PayoutQueued waits for a batch.
	PayoutQueued = "queued"
	// PayoutSealed is in a batch that waits for signatures or for a block.
	PayoutSealed = "sealed"
	// PayoutAccepted is in a batch that the custody contract of an EVM chain has accepted, and waits for its resumeBatch.
	PayoutAccepted = "accepted"
	// PayoutRefused waits for the contract's claimPayment, because the token has refused its transfer.
	PayoutRefused = "refused"
	// PayoutPaid has reached its recipient.
	PayoutPaid = "paid"
)

// Payout is a ledger transfer that custody owes or has made.
type Payout struct {
	ID            protocol.PayoutID `json:"id"`
	Kind          string            `json:"kind" enum:"withdrawal,deposit_refund,limit_refund,closing_payout"`
	Owner         ledger.Address    `json:"owner"`
	To            ledger.Address    `json:"to"`
	Asset         string            `json:"asset"`
	Amount        string            `json:"amount"`
	Memo          string            `json:"memo,omitempty"`
	Status        string            `json:"status" enum:"queued,sealed,accepted,refused,paid" doc:"Only an EVM chain has accepted, which waits for gas, and refused, which waits for claimPayment."`
	Cause         Inclusion         `json:"cause" doc:"Where it was queued; only the height if timestamp_ms is 0."`
	QueuePosition int               `json:"queue_position,omitempty" doc:"Position among the unpaid payouts, from 1."`
	BatchID       ledger.Hash       `json:"batch_id,omitzero" doc:"The ledger transaction that pays or will pay."`
	Payment       *Inclusion        `json:"payment,omitempty" doc:"Where the payout was paid."`
}

// StatementProgress answers, with status 202, the request for a statement that needs a replay of the
// ledger. Repeat the same request at once, or the node abandons the replay.
type StatementProgress struct {
	ReplayedHeight uint64 `json:"replayed_height"`
	FinalHeight    uint64 `json:"final_height" doc:"The replay ends here at the latest."`
}

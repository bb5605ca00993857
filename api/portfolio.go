package api

import "github.com/kaldera-market/kaldera/protocol"

// The bounds on the lists of a Portfolio and of an AccountHistory.
const (
	// RecordCountMax caps the open orders, the closures and each list of the history.
	RecordCountMax = 25
	// RefundCountMax caps Portfolio.Refunds.
	RefundCountMax = 4
)

// Portfolio is what a trading screen shows of one account. Its size has a bound.
type Portfolio struct {
	Balances        []Balance  `json:"balances"`
	Wallet          *Wallet    `json:"wallet,omitempty" doc:"Absent if the node would have to ask the ledger."`
	TradeKeys       []TradeKey `json:"trade_keys" doc:"The grants that have not expired."`
	CancelAllHeight uint64     `json:"cancel_all_height,omitempty" doc:"The block that cancels all orders, if one is scheduled."`
	CancelAllTimeMs uint64     `json:"cancel_all_time_ms,omitempty" doc:"An earlier block cancels them if it has this timestamp or a later one."`

	OpenOrders     []Order `json:"open_orders" doc:"The newest 25, with their details."`
	OpenOrderCount int     `json:"open_order_count"`
	NextCursor     string  `json:"next_cursor,omitempty" doc:"Continues open_orders on the route of the orders."`

	Closures []Closure `json:"closures" doc:"The newest 25 that concern at least the last 2,000 closed orders, newest first."`
	// SelfTrades is separate because clients of release 0.5.0 know no such reason in Closures.
	SelfTrades []Closure `json:"self_trades,omitempty" doc:"The closures with the reason self_trade. They count toward those 25, but are listed only here."`
	Refunds    []Refund  `json:"refunds" doc:"The newest 4 refunds of the closures."`

	History *Coverage `json:"history,omitempty" doc:"Present while the node backfills its history: closures, refunds and order details may lack the missing blocks."`
}

// PortfolioResponse is a Portfolio and the block that it reflects.
type PortfolioResponse struct {
	AsOf
	Portfolio
}

// Wallet is an account's coins on the base ledger.
type Wallet struct {
	Exists   bool              `json:"exists" doc:"An account can send only after it has received a transfer."`
	Balances map[string]string `json:"balances" doc:"By coin symbol."`
}

// ClosureReduced is the reason of a Closure whose bids stay open: a displacement closed only a part of each.
const ClosureReduced = "reduced"

// Closure counts the orders of an account that one block closed for one reason, without a request from their owner.
type Closure struct {
	Inclusion
	Reason     string              `json:"reason" enum:"evicted,displaced,scheduled_cancel,book_full,delisted,market_limit,venue_closed,reduced,triggered,self_trade" doc:"A reduced bid stays open. A triggered stop continues as a limit order with the same id."`
	OrderCount int                 `json:"order_count"`
	Markets    []string            `json:"markets"`
	RefundIDs  []protocol.PayoutID `json:"refund_ids,omitempty" doc:"The payouts that return the coins of evicted bids."`
}

// Refund is the payout that returns the coins of evicted bids.
type Refund struct {
	ID      protocol.PayoutID `json:"id"`
	Asset   string            `json:"asset"`
	Amount  string            `json:"amount"`
	Cause   string            `json:"cause,omitempty" example:"The reference price of KAL/COIN fell from 4.000 to 1.000."`
	IsPaid  bool              `json:"is_paid"`
	Payment *Inclusion        `json:"payment,omitempty" doc:"Where it was paid, unless the node's history lacks that block."`
}

// The lists that a history topic can name. Each is the JSON name of its field in AccountEvents.
const (
	// ListOrders holds the closed orders, with their details.
	ListOrders         = "orders"
	ListFills          = "fills"
	ListDeposits       = "deposits"
	ListTokenTransfers = "token_transfers"
	ListPayouts        = "payouts"
	ListRejections     = "rejections"
)

// AccountHistory is the first page of one list of an account, newest first. A payout has one entry, with its current status.
type AccountHistory struct {
	AccountEvents
	NextCursor string   `json:"next_cursor,omitempty" doc:"Continues the list on its route."`
	Coverage   Coverage `json:"coverage"`
}

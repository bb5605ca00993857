package api

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// Lookup holds the fields that every answer to "where is my money?" has.
type Lookup struct {
	AsOf
	Summary string   `json:"summary" doc:"The answer in one or two sentences."`
	History Coverage `json:"history"`
}

// OrderLookup is the current state of an account's newest order with a given id.
type OrderLookup struct {
	Lookup
	Order    Order     `json:"order"`
	Refund   *Payout   `json:"refund,omitempty" doc:"Set for an evicted bid."`
	Eviction *Eviction `json:"eviction,omitempty" doc:"Set for an evicted bid."`
}

// PayoutLookup is the current state of a payout.
type PayoutLookup struct {
	Lookup
	Payout   Payout    `json:"payout"`
	Eviction *Eviction `json:"eviction,omitempty" doc:"Set for a limit refund."`
}

// TransactionLookup says what a ledger transaction did on the exchange.
type TransactionLookup struct {
	Lookup
	ID ledger.Hash `json:"id"`
	// Status is TransactionPending until this node has applied the including block.
	Status          string             `json:"status" enum:"pending,included"`
	Inclusion       *Inclusion         `json:"inclusion,omitempty"`
	Sender          ledger.Address     `json:"sender,omitzero"`
	TradeKey        ledger.Address     `json:"trade_key,omitzero" doc:"Replaces sender on an EVM chain if a trade-only key may have sent the transaction, as for a no-op."`
	Operations      []OperationOutcome `json:"operations"`
	WalletTransfers []WalletTransfer   `json:"wallet_transfers,omitempty" doc:"Its transfers to accounts other than custody."`
	Theft           *Theft             `json:"theft,omitempty" doc:"Present if the transaction is a theft from custody, or if the exchange ignored it because of one."`
}

// SetSender sets Sender or TradeKey, and needs Operations. FormatAccounts gives Sender the form of a recipient, so on an EVM chain it
// takes only an address that an operation shows to be a wallet's. An Ed25519 key can send delegated and malformed operations, and no-ops.
func (l *TransactionLookup) SetSender(chainID ledger.ChainID, sender ledger.Address) {
	needsWallet := func(operation OperationOutcome) bool {
		return (operation.Account.IsZero() || operation.Account == sender) && operation.Kind != "no_op" && operation.Kind != "malformed"
	}
	if chainID.IsEVM() && sender != chainID.GetEVMCustody() && len(l.Operations) > 0 && !slices.ContainsFunc(l.Operations, needsWallet) {
		l.TradeKey = sender
	} else {
		l.Sender = sender
	}
}

// WalletTransfer is a ledger transfer that did not reach the exchange.
type WalletTransfer struct {
	OperationIndex int            `json:"operation_index"`
	To             ledger.Address `json:"to"`
	Asset          string         `json:"asset"`
	Amount         string         `json:"amount"`
}

// The values of OperationOutcome.Status.
const (
	OperationApplied  = "applied"
	OperationRejected = "rejected"
)

// The values of OperationOutcome.Kind that concern all orders of an account.
const (
	KindReplaceLadder     = "replace_ladder"
	KindCancelAll         = "cancel_all"
	KindScheduleCancelAll = "schedule_cancel_all"
)

// OperationOutcome is the result of one operation, with the state of what it created as of the lookup's block.
// Operations that do not concern the exchange, such as transfers between wallets, have none.
type OperationOutcome struct {
	Index int `json:"index"`
	// Kind is deposit, payout, rotation, malformed, or the operation's name in snake case: place_order,
	// cancel_order, cancel_all, replace_order, replace_ladder, swap, withdraw, transfer_token, bond, vote and so on.
	Kind            string         `json:"kind" example:"place_order"`
	Account         ledger.Address `json:"account,omitzero" doc:"The account that a trade-only key named. Always set for cancel_all, replace_ladder and schedule_cancel_all."`
	Status          string         `json:"status" enum:"applied,rejected"`
	Reason          *Reason        `json:"reason,omitempty"`
	Summary         string         `json:"summary"`
	Deposit         *Deposit       `json:"deposit,omitempty"`
	Order           *Order         `json:"order,omitempty"`
	Quotes          []QuoteOutcome `json:"quotes,omitempty" doc:"What a replace_ladder did with each quote, bids first."`
	Swap            *SwapOutcome   `json:"swap,omitempty"`
	TokenTransfer   *TokenTransfer `json:"token_transfer,omitempty"`
	Payout          *Payout        `json:"payout,omitempty"`
	OrderCount      *int           `json:"order_count,omitempty" doc:"The orders that a cancel_all or a replace_ladder cancelled, or the account's open orders when a schedule_cancel_all was applied. 0 if the operation was rejected."`
	IsUnusedAccount bool           `json:"is_unused_account,omitempty" doc:"A cancel_all or a schedule_cancel_all was rejected, and account has never held funds on the exchange."`
	TradedAccount   ledger.Address `json:"traded_account,omitzero" doc:"A cancel_all or a schedule_cancel_all named no account and covered no order, and its key probably meant this account: it has last acted for it, or has its grant and its first funds from it."`
}

// QuoteOutcome is what a ladder did with one quote. The order's later state is found by its id.
type QuoteOutcome struct {
	OrderID  uint64  `json:"order_id,string" doc:"The earlier order's id if the status is kept or reduced."`
	Side     string  `json:"side" enum:"buy,sell"`
	Price    string  `json:"price"`
	Quantity string  `json:"quantity"`
	Status   string  `json:"status" enum:"placed,kept,reduced,matched,rejected" doc:"A matched quote is a new order that traded at once or could not rest."`
	Filled   string  `json:"filled,omitempty" doc:"What a matched quote traded."`
	Reason   *Reason `json:"reason,omitempty" doc:"Why the quote was rejected, or why its remainder does not rest."`
}

// Rejection is an operation that had no effect.
type Rejection struct {
	Inclusion
	OperationIndex int            `json:"operation_index"`
	Kind           string         `json:"kind"`
	Reason         Reason         `json:"reason"`
	TradeKey       ledger.Address `json:"trade_key,omitzero" doc:"The trade-only key that sent the operation."`
}

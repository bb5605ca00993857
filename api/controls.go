package api

import "github.com/kaldera-market/kaldera/ledger"

// Controls are an account's trade-only keys and its dead-man switch.
type Controls struct {
	AsOf
	Address         ledger.Address `json:"address"`
	TradeKeys       []TradeKey     `json:"trade_keys" doc:"The grants that have not expired."`
	CancelAllHeight uint64         `json:"cancel_all_height,omitempty" doc:"The block that cancels all orders, if one is scheduled."`
	CancelAllTimeMs uint64         `json:"cancel_all_time_ms,omitempty" doc:"An earlier block cancels them if it has this timestamp or a later one."`
	IsUnused        bool           `json:"is_unused,omitempty" doc:"With usage=true: the exchange has no account with this address, because it has never held funds."`
}

// TradeKey is a key that may place and cancel an account's orders.
type TradeKey struct {
	Key          ledger.Address `json:"key"`
	ExpiryHeight uint64         `json:"expiry_height" doc:"The last block in which the key may trade."`
	ExpiryTimeMs uint64         `json:"expiry_time_ms,omitempty" doc:"The key may not trade in a block with this timestamp or a later one."`
	FeeAllowance uint32         `json:"fee_allowance,omitempty" doc:"On an EVM chain, how often the account still pays operation_fee for the key. Without it, a gateway relays only the key's cancels."`
}

package api

import "github.com/kaldera-market/kaldera/ledger"

// Limit compares the collateral with the funds that it secures.
type Limit struct {
	AsOf
	BondAsset        string            `json:"bond_asset" doc:"The unit of the limits, the values and the cap."`
	Limit            string            `json:"limit" doc:"The sum of the smallest half of the signers' bonds."`
	HeldValue        string            `json:"held_value" doc:"The value of the coins in open bids. Never above limit."`
	AccountLimit     string            `json:"account_limit" doc:"The value that one account's bids may hold."`
	AccountHeldValue string            `json:"account_held_value,omitempty" doc:"With ?account=: the value that its bids hold."`
	CustodyCap       string            `json:"custody_cap,omitempty" doc:"A deposit that would raise custody_value above it is refunded."`
	CustodyValue     string            `json:"custody_value" doc:"The value of all coins that custody owes."`
	Prices           map[string]string `json:"prices" doc:"Reference prices by market symbol."`
	PriceStale       bool              `json:"price_stale" doc:"Too little weight reports prices, so open bids may grow to at most half of the limit."`
	Assets           []AssetExposure   `json:"assets"`
}

// AssetExposure says where the units of one asset are. The limit covers only Held, and only of coins.
type AssetExposure struct {
	Asset  string `json:"asset"`
	IsCoin bool   `json:"is_coin"`
	Held   string `json:"held" doc:"In open orders."`
	Idle   string `json:"idle" doc:"In available balances."`
	Unpaid string `json:"unpaid" doc:"In queued and sealed payouts."`
	Fees   string `json:"fees" doc:"Accrued to operators and unclaimed."`
	Total  string `json:"total" doc:"The sum of these. For a token other than the bond asset, it is the supply."`
}

// LimitSample is the limit and the funds held after one block, in the bond asset.
type LimitSample struct {
	Inclusion
	Limit     string            `json:"limit"`
	HeldValue string            `json:"held_value"`
	Prices    map[string]string `json:"prices" doc:"Reference prices by market symbol."`
}

// Eviction says why a block evicted bids.
type Eviction struct {
	Cause  string      `json:"cause" example:"The reference price of KAL/COIN fell from 4.000 to 1.000."`
	Before LimitSample `json:"before"`
	After  LimitSample `json:"after"`
}

// Reserves compares custody's coins with its debts, and with the bonds that a theft would cost.
type Reserves struct {
	AsOf
	Coins              []CoinReserve `json:"coins"`
	IsBacked           bool          `json:"is_backed" doc:"Whether custody has all that it owes of every coin."`
	BondAsset          string        `json:"bond_asset" doc:"The unit of owed_value and forfeit_min."`
	OwedValue          string        `json:"owed_value" doc:"The value of all coins owed, at the reference prices."`
	ForfeitMin         string        `json:"forfeit_min" doc:"Any signers that can move the coins have at least this much bonded."`
	CoveredBasisPoints uint64        `json:"covered_basis_points" doc:"forfeit_min as a share of owed_value, at most 10000."`
}

// Theft is the first transaction of custody that matches no sealed batch. From its block on, the exchange executes nothing.
type Theft struct {
	Inclusion
	Signers []ledger.Address `json:"signers" doc:"Owners of the keys that signed it."`
}

// CoinReserve is custody's position in one coin.
type CoinReserve struct {
	Asset     string `json:"asset"`
	InCustody string `json:"in_custody" doc:"The custody account's balance, as the ledger reports it."`
	Owed      string `json:"owed" doc:"Balances, open bids, unpaid payouts and unclaimed fees."`
	Shortfall string `json:"shortfall"`
	BondPrice string `json:"bond_price" doc:"The reference price of the bond asset in this coin, at which owed_value counts it."`
}

// Queue describes the payouts that custody owes.
type Queue struct {
	AsOf
	Settlement       Settlement `json:"settlement,omitzero" doc:"As in the status, but on an EVM chain from the blocks alone: a reorg or a sudden delay of finality can show as a stall."`
	LimitRefundCount int        `json:"limit_refund_count" doc:"Queued limit refunds, which go first."`
	WithdrawalCount  int        `json:"withdrawal_count" doc:"Queued withdrawals and deposit refunds."`
	SealedCount      int        `json:"sealed_count" doc:"Payouts in outstanding batches."`
	AcceptedCount    int        `json:"accepted_count,omitempty" doc:"On an EVM chain, payouts that wait for resumeBatch."`
	RefusedCount     int        `json:"refused_count,omitempty" doc:"On an EVM chain, payouts that wait for claimPayment."`
	DrainBlocks      int        `json:"drain_blocks" doc:"The blocks that all of them need at the ledger's transfer cap."`
	Batches          []Batch    `json:"batches" doc:"Outstanding batches, in sequence."`
	Next             []Payout   `json:"next" doc:"The first unpaid payouts."`
	Deferred         []Payout   `json:"deferred,omitempty" doc:"The first accepted and refused payouts."`
	History          Coverage   `json:"history" doc:"While it is incomplete, the cause of a payout may have only its height."`
}

// Batch is a sealed custody transaction that no block includes yet.
type Batch struct {
	ID               ledger.Hash `json:"id"`
	Sequence         uint64      `json:"sequence"`
	AuthorityVersion uint64      `json:"authority_version"`
	SealedHeight     uint64      `json:"sealed_height"`
	PayoutCount      int         `json:"payout_count"`
	IsRotation       bool        `json:"is_rotation"`
}

package api

import "github.com/kaldera-market/kaldera/ledger"

// Preflight holds what a client checks before it signs a request, so that those checks cost one HTTP request.
type Preflight struct {
	AsOf
	State      NodeState  `json:"state" enum:"live,halted"`
	Detail     string     `json:"detail,omitempty" doc:"As in the status."`
	Halt       *Halt      `json:"halt,omitempty" doc:"As in the status."`
	Settlement Settlement `json:"settlement,omitzero" doc:"As in the status."`
	// CustodyAddress is zero from a node of an earlier release.
	CustodyAddress ledger.Address `json:"custody_address,omitzero" doc:"As in the network. A relaunch changes it."`
	RulesVersion   uint64         `json:"rules_version,omitempty" doc:"The parameter of that name. Absent from a node of 0.5.0 or earlier."`

	Available     map[string]string `json:"available" doc:"The available exchange balances, by asset symbol."`
	Market        *MarketQuote      `json:"market,omitempty" doc:"Set if the request names a market."`
	LedgerAccount *LedgerAccount    `json:"ledger_account,omitempty" doc:"Set with ledger_account=true."`
}

// MarketQuote is a market's rules and its best prices. A price is absent if that side of the book is empty.
type MarketQuote struct {
	Market
	Bid                  string `json:"bid,omitempty"`
	Ask                  string `json:"ask,omitempty"`
	PriceBandBasisPoints uint64 `json:"price_band_basis_points"`
}

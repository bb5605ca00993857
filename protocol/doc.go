// Package protocol defines what traders and operators put on the base ledger for the exchange:
// operations, memos and amounts, together with genesis, parameters and rejection reasons.
//
// An amount is a uint64 count of an asset's base units. A price is the number of the coin's base
// units that one whole token costs. The package performs no I/O.
package protocol

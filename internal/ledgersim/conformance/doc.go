// Package conformance states, as tests, every behaviour that settlement needs from a ledger.Client.
// The client of any other base ledger must pass Run. docs/ledger.md lists what real ledgers lack.
package conformance

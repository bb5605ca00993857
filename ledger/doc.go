// Package ledger defines the base ledger as its users see it: keys, addresses, authorities,
// transactions, blocks, their binary encodings, and the Client interface that reaches a ledger.
//
// It knows nothing about the exchange and performs no I/O.
package ledger

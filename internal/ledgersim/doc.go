// Package ledgersim is the simulated base ledger's state machine: accounts, mempool, block
// production and forks. It has no clock and performs no I/O, so the same calls always yield the same
// chain. Package service makes a durable process of it.
//
// The ledger knows nothing about the exchange and enforces its rules strictly, so that a node that
// signs the wrong transaction loses money here as it would on a real ledger.
package ledgersim

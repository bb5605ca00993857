// Package evmnet runs a devnet on loopback whose base ledger is geth: one geth process, and a deriver and a node for
// each operator. Its keys derive from the devnet's seed.
package evmnet

// Package accounts keeps the base ledger's balances and sequence numbers on a node, so that a trader can read
// them without a call to the ledger. The ledger supplies all accounts once, and the node's blocks update them.
package accounts

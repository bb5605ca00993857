// Package gateway is the part of a node that serves traders' transactions without asking the ledger about each.
//
// It passes the node's blocks to its three parts, and wakes the requests that wait for a transaction:
//
//	forwarder  delivers transactions to the ledger until they are final
//	outcomes   finds what a recent transaction did, and its payments
//	accounts   has the ledger's balances and sequence numbers
//
// Nothing here is durable. After a restart, clients send the same signed bytes again.
package gateway

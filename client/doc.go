// Package client is the Go SDK of the exchange.
//
// A Client reads a node's HTTP API and streams, and fails over between nodes. A Trader acts for one
// key and waits for each outcome. Both build on a Sender, which delivers the transactions of any
// number of keys to the base ledger and resubmits them until they are final. Through nodes, one request
// submits a transaction and streams its progress, so nothing polls.
package client

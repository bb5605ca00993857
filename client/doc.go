// Package client is the Go SDK of the exchange.
//
// A Client reads a node's HTTP API and streams, and fails over between nodes. A Trader acts for one
// key and waits for each outcome. It builds on a Sender, which delivers the transactions of any
// number of keys to the base ledger and resubmits them until they are final.
//
// The client verifies and never compares nodes: a payment is final or failed only with a receipt that matches the network id,
// and a deadline is a signed time. Its internal packages have one job each:
//
//   - submit decides when and where a transaction is sent, and when it has ended.
//   - transport carries those requests, through nodes or directly to the ledger.
//   - nodepool sends reads, and holds the selected node.
//   - verify keeps the newest signed header, and builds a payment's outcome from its receipts.
package client

// Package session serves the connections of the trader stream (docs/trader-stream.md).
//
// A Session's reader passes transactions to the gateway's forwarder. Its writer compares, after each block, what it has
// told the client with one immutable View of the node, and sends the difference in one update. So a fork needs no handling
// of its own, and an update's final height can never overtake a revocation.
//
// Only the common case is binary: orders and cancels in a recent block. For anything else a Session starts the same wait
// as the HTTP route, and passes on its lines.
package session

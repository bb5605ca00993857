// Package traderstream encodes the messages of the trader stream: one WebSocket that carries signed transactions to a node,
// and their outcomes back. docs/trader-stream.md specifies the protocol, and testdata/vectors.json has an example of each message.
package traderstream

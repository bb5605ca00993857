// Package stream serves the WebSocket topics of api.StreamPath.
//
// A topic has at most one update for each block, in several messages if it is large. It is encoded once, and every subscriber's queue
// points to the same bytes. A cursor is a block's height and hash, so any node can resume from it,
// and can tell whether a fork has replaced the block. Nothing here waits for a subscriber.
//
// A value topic sends its whole content instead. One goroutine reads the shared values after each block, and
// another the values of the accounts that the block concerns.
package stream

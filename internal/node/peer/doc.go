// Package peer carries messages between nodes over mutually authenticated TLS 1.3.
//
// A node's identity is its Ed25519 signing key. The handshake also binds the genesis hash, so nodes of
// different networks never exchange a message, and selects the newest protocol version that both know.
//
// Two nodes share one connection, which either may dial. A Transport gives one guarantee: a message
// is delivered in order, or else its connection closes and Config.HandleConnectionChange is called,
// so that the node sends its current state again. Send therefore never has to wait: a peer that
// stops reading overflows its own queue and loses only its own connection.
//
// Bulk transfers use streams, which are separate connections, so a snapshot never queues ahead of a
// signature. journal/peer-transport.md has the measurements behind these choices.
package peer

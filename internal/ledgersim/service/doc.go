// Package service runs the simulated ledger as a durable process with an HTTP API. A Producer makes
// the blocks; a Mirror verifies and serves them and relays everything else.
//
// Nothing is visible before it is on disk: the lock that guards the ledger is held from the start of
// a block's production until the block is synced and published.
package service

// Package service runs the simulated ledger as durable processes with an HTTP API. A Producer is one of its
// replicas, whose leader holds the mempool and makes the blocks. A Mirror verifies and serves the blocks and
// relays everything else.
//
// Nothing is visible before a majority has it on disk: the lock that guards the ledger is held from the
// start of a block's production until the block is committed and published.
package service

// Package delivery turns the ledger's stream and the peers' messages into one chain of verified blocks. Like
// the controller, it has no I/O and no clock. It is a separate state machine, so that a node keeps
// forwarding shards while it applies a block.
//
// Each node tells its peers its status: its producer-signed head, the blocks that it has, and the greatest
// height that it accepts. Everything that a node sends follows from those statuses. It forwards only the
// shards that it owns, once to each peer that lacks the block, so no shard can circulate. A network that lags
// as a whole catches up by the same rule.
//
// Repair requests only missing shards, from peers that have the block and then from the ledger. It starts
// after a timeout without verified progress, or at once if too few owners are connected. Blocks that the own
// stream does not deliver come from a peer whose signed head is higher.
//
// No input is trusted, and unelected peers are sources only while no other route is ahead. The latest epoch wins,
// then the longest chain, and then the lower branch number. docs/block-delivery.md lists the bounds.
package delivery

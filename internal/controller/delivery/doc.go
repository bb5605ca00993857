// Package delivery turns the ledger's stream and the peers' messages into one chain of verified blocks. Like
// the controller, it has no I/O and no clock. It is a separate state machine, so that a node keeps
// forwarding shards while it applies a block.
//
// Each node tells its peers its status: its producer-signed head, the blocks that it has, and the greatest
// height that it accepts. Everything that a node sends follows from those statuses. It forwards only the
// shards that it owns, once to each peer that lacks the block, so no shard can circulate. A network that lags
// as a whole catches up by the same rule.
//
// Regional shards are an exception. Their owners are the signers near one replica, and each sends its own to the others
// at once. They are never repaired: a node that cannot rebuild the block from them in 60 ms fetches it whole.
//
// Repair requests only missing shards, from peers that have the block and then from the ledger. It starts
// after a timeout without verified progress, or at once if too few owners are connected. Blocks that the own
// stream does not deliver come from a peer whose signed head is higher.
//
// No input is trusted, and unelected peers are sources only while no other route is ahead. The latest epoch wins,
// then the longest chain, and then the lower branch number. docs/block-delivery.md lists the bounds.
//
// # Timeouts and sources
//
// Missing shards are divided among up to 8 peers that have the block. If there is none, or one refuses or does not
// answer within the timeout, the ledger gets the request. While under half of the shards are overdue, their owners
// count as not having answered. Only one request to the ledger is open for a block, so with no peers at all, delivery
// runs at the speed of the replicas' links. If it fails or takes over two timeouts and 1 s, the next of ledger.urls
// gets the next request, and after 5 s also the rest of this one. If that endpoint answers in time, the node moves its
// stream too.
//
// A stream that withholds a signed block for 2 s is moved to the next of ledger.urls. Once every endpoint has stalled
// at one height, that timeout doubles, up to 8 s. A whole block that is still arriving gets 16 s, and twice as long
// after each failure. A stream is also moved after a block that took 6 s, or once slow blocks have increased its lag by
// the blocks of 4 s. These limits double with each such move until a stream catches up, because the node's own link may
// be the cause.
//
// A node keeps only the blocks after the snapshot that it started from. If an elected peer without a ledger connection
// needs earlier ones and gets them nowhere else, the node backfills them from its own ledger endpoint. If the peer
// needs more than a node may keep or backfill at once, the node passes the blocks on without storing them. The peer
// also looks for a snapshot.
//
// A node normally asks only elected operators for blocks, each until its removal is final. It knows who is elected only
// from the blocks that it has. So its only peer with a ledger connection may look unelected, because that peer was
// elected, or replaced a lost key, in a later block. The node therefore also asks unelected peers, once they alone have
// had a newer block for the timeout. It cancels those requests as soon as its own stream, or an elected peer that
// reaches the ledger, offers a new block. So an unelected peer cannot delay the other sources. An elected peer that
// supplies no announced block for four timeouts does not count here, until the own stream advances. A node that has
// halted for a final_fork supplies no blocks.
package delivery

// Package service runs the simulated ledger as durable processes with an HTTP API. A Producer is one of its
// replicas, whose leader holds the mempool and makes the blocks. A Mirror verifies and serves the blocks and
// forwards everything else.
//
// A Producer consists of these parts:
//
//   - replica keeps the directory, the Raft group and the ledger in memory consistent.
//   - blockProducer makes blocks on the leader.
//   - admission takes submitted transactions into the leader's mempool.
//   - forwarder passes the requests that need the mempool to the leader.
//   - feed publishes the committed blocks, which blockRoutes serves.
//   - guard applies the limits and the order of the network link to every client.
//   - queryRoutes and adminRoutes answer the other requests.
//
// Nothing is visible before a majority has it on disk. The leader's memory is ahead of that during a commit, and
// uncommittedUpdate keeps the difference out of every answer.
package service

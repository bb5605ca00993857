// Package service runs one replica of the simulated ledger as a durable process with an HTTP API. The leader holds the
// mempool and makes the blocks.
//
// A Producer consists of these parts:
//
//   - replica keeps the directory, the Raft group and the ledger in memory consistent.
//   - blockProducer makes blocks on the leader.
//   - admission takes submitted transactions into the leader's mempool.
//   - forwarder passes the requests that need the mempool to the leader.
//   - queryRoutes and adminRoutes answer the requests that package blockserver does not.
//
// Nothing is visible before a majority has it on disk. The leader's memory is ahead of that during a commit, and
// uncommittedUpdate keeps the difference out of every answer.
package service

// Package bench measures one node's path from an encoded block to its signatures.
//
// Record plays a trace through the simulated ledger and writes the resulting blocks. Replay times
// the production controller over such a recording. The two run in separate processes, so that the
// memory of the ledger and of the traders' keys does not count as the node's.
package bench

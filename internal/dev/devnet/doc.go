// Package devnet runs a simulated ledger and any number of nodes as processes on one machine.
//
// A Cluster owns a directory, a set of loopback ports and the processes, and can inject faults into
// them. No process outlives the one that opened the Cluster, however that one ends. Run adds timed
// blocks and demo traffic; package scenario steps the ledger itself.
package devnet

// Package headstore keeps a node's highest signed headers on disk. With them, a node that restarts can still show a
// ledger that resumes from an old disk which blocks it has lost.
//
// Invariant: the file reaches every block that is final for the node. A block is final two intervals after it was applied,
// so its header is written at once, whatever the interval. The write does not wait for an earlier sync, and nothing
// waits for either. A power loss can tear that write, so a second file keeps two synced copies. See journal/saved-heads.md.
package headstore

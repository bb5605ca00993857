// Package history indexes what past blocks did, for the API. Everything in it can be recomputed
// from the ledger, so it never makes its caller wait: it drops what it cannot keep up with, reports
// the missing heights in every answer, and restores them by a background replay.
//
//	Publish -> queue -> indexer -> recent blocks (memory) -> writer -> database (final blocks only)
//	                                          ledger -> private replay ---^
//
// Only final blocks reach the disk, each in one atomic write, so neither a fork nor a crash ever
// needs an undo. Records are immutable and keyed by height, so blocks may be saved in any order.
package history

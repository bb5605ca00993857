// Package history indexes what past blocks did, for the API. Everything in it can be recomputed
// from the ledger, so it never makes its caller wait: it drops what it cannot keep up with, reports
// the missing heights in every answer, and restores them by a background replay.
//
//	Publish -> queue -> indexer -> recent blocks (memory) -> writer -> database (final blocks only)
//	                                          ledger -> private replay ---^
//
// Only final blocks reach the disk, so neither a fork nor a crash ever needs an undo. The database is a
// set of append-only logs, each with a hash index. A record is written once and never moved, and retention
// deletes whole files. See journal/history-store.md.
package history

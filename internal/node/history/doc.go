// Package history indexes what past blocks did, for the API. Everything in it can be recomputed
// from the ledger, so signing never waits for it. If the chain feed drops blocks, it reports
// the missing heights in every answer, and restores them by a background replay.
//
//	chain feed -> IndexBlock -> recent blocks (memory) -> writer -> database (final blocks only)
//	                                       ledger -> private replay ---^
//
// Only final blocks reach the disk, so neither a fork nor a crash ever needs an undo. The database is a
// set of append-only logs, each with a hash index. A record is written once and never moved, and retention
// deletes whole files. See journal/history-store.md.
package history

// Package store keeps the simulated ledger on disk, in three Pebble databases. Chain holds what cannot
// be recomputed and syncs every write. Index is derived from the blocks, is never synced, and can be
// deleted; its random keys are kept apart so that their compactions neither rewrite nor stall blocks.
// RaftLog holds the most recent commands, including those that are not committed yet.
package store

// Package payout is the part of the state machine that turns what custody owes into custody
// transactions. A payout is queued, then sealed into a Batch, and leaves the state when the ledger
// executes that batch.
//
// A batch takes the next custody sequence number and is anchored to the block that sealed it. It
// never expires and is never rebuilt. So the ledger pays it at most once, and only on a chain that
// also holds its causes.
package payout

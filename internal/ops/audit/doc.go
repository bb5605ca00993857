// Package audit checks the exchange's six promises and guarantees G1 to G3 against the final blocks of a ledger.
//
// It replays the state machine only to learn what that alone decides: which operations were rejected,
// how orders matched, and the operators' bonds and feeds. It computes the limit, every balance and
// every payout that is owed with its own plain bookkeeping, which repeats the state machine's
// arithmetic on purpose, so that a bug there cannot hide itself.
package audit

// Package statement lists every change of one account's balances in a period, between its opening and
// closing balances. It reads the history, or replays the ledger where that is pruned. See journal/statements.md.
package statement

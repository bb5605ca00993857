// Package exchange is the state machine: state(h) = apply(state(h-1), block h).
//
// It holds the traders' balances, trade keys and orders, and composes the payout outbox and the signer
// registry. No I/O, clock, goroutine timing or map order affects a result. An invalid operation
// yields a rejection event and changes nothing. docs/exchange-rules.md states the rules.
//
// Every token supply and the sum of each coin's balances stay at or below protocol.AmountMax, so
// moving an amount between balances cannot overflow.
package exchange

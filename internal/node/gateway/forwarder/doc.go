// Package forwarder delivers traders' transactions to the ledger. It verifies and sends them in batches,
// keeps them until they are final, and submits them again after a fork, a ledger failover or an omission.
//
// The pool holds the state and makes every decision, with time as an input. The Forwarder adds the lock, the
// clock and the calls to the ledger.
//
// Only the ledger knows whether a key may sign for an account. So the pool identifies a transaction by all of its
// bytes, and a lane by its first signing key too. A forgery with another's sender, sequence number or id then
// shares no state with the real transaction.
package forwarder

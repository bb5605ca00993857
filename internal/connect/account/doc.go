// Package account keeps a durable copy of one account's final state, and sends its orders at most once. It knows nothing of Binance.
//
// It has three invariants:
//
//   - Only final blocks reach the store and the balances, so no reader sees what a fork can undo.
//   - An order is on disk as pending before its transaction is sent, and its client id is refused from then on. The order's id
//     is a hash of the client id, so a new or restored store learns the used client ids from the chain.
//   - An order's sequence number is within a fixed window above the final ones. A start consumes that window, unless the store
//     proves a lower bound, so an order that is still pending afterwards can never execute.
//
// journal/binance-connector.md has the reasons.
package account

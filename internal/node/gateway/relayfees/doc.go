// Package relayfees decides which transactions a gateway on an EVM chain relays at its operator's expense.
//
// The state machine takes protocol.OperationFee after a block's operations, so an account can spend its funds first. A Guard
// therefore admits only what the funds cover, and also bounds an account's pending operations by what it has paid before.
// See journal/evm-relay-fees.md.
package relayfees

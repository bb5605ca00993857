// Package evmwallet signs and sends a wallet's EVM transactions, and derives the ledger's transaction from their logs.
// It uses only the user's own EVM endpoint, never a node.
package evmwallet

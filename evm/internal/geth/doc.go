// Package geth runs a private EVM chain for tests and devnets: the command line of an unmodified geth, and a consensus
// client that decides through the engine API when a block is produced, replaced and finalized.
package geth

// Package derive turns the logs of one height's EVM blocks into a ledger block. The result depends only on the deployment
// and the EVM chain, so every operator's deriver computes the same one. It performs no I/O, and no log can make it fail.
//
// These are consensus rules: a change makes old chains derive to other blocks.
package derive

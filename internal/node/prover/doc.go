// Package prover builds what the public package proof verifies: receipts, the certificates of checkpoints, and balance proofs.
//
// The proof that a block holds a transaction needs only that block, so the node stores nothing for it. It hashes one of its
// recent blocks, or the ledger's copy of an older one, at the first request.
//
// A checkpoint is final four blocks after its height at the earliest, when the state has moved on. So the node
// copies the changed accounts at each checkpoint height, and builds proofs from that immutable copy.
// journal/balance-proofs.md compares the alternatives.
package prover

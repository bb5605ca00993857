// Package prover builds what the public package proof verifies: the certificates of checkpoints, and balance proofs.
//
// A checkpoint is final four blocks after its height at the earliest, when the state has moved on. So the node
// copies the changed accounts at each checkpoint height, and builds proofs from that immutable copy.
// journal/balance-proofs.md compares the alternatives.
package prover

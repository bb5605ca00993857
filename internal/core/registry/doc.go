// Package registry is the part of the state machine that governs the operators: bonds, approvals,
// heartbeats, elections, suspensions, price feeds, fees and votes.
//
// It keeps two invariants. An operator's elected weight changes only by its own leave or by a decision
// of the threshold of the elected weight. Evidence of failure, which congestion can forge, only suspends
// signers, within a fixed share of that weight.
//
// A Registry is copy-on-write. BeginBlock returns the next block's registry and leaves the old one
// unchanged, so the old pointer is the undo record and any goroutine may read a finished registry.
//
// The files *_v1.go replay the blocks of rules version 1, behind the interface rules.
package registry

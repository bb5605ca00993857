// Package registry is the part of the state machine that governs the operators: bonds, admission,
// heartbeats, the election of signer sets, price feeds, fees and votes on parameters.
//
// A Registry is copy-on-write. BeginBlock returns the next block's registry and leaves the old one
// unchanged, so the old pointer is the undo record and any goroutine may read a finished registry.
package registry

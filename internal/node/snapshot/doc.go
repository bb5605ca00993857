// Package snapshot saves the exchange state periodically and transfers it between nodes.
//
// A snapshot only saves replay time. One that is missing, corrupted or cannot be written is skipped,
// and the node replays from an older one or from genesis.
//
// All nodes take snapshots at the same heights and announce an attestation of each to their peers,
// so any one node can serve a snapshot together with the proof that a majority has the same state.
// The receiver trusts neither that node nor its own, possibly very old, signer set: it checks the
// attestations against the custody authority that the ledger has now, and recomputes the state hash
// from the content. journal/snapshots.md has the measurements behind these choices.
package snapshot

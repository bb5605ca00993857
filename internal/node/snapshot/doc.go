// Package snapshot saves the exchange state periodically and transfers it between nodes.
//
// A snapshot only saves replay time. One that is missing, corrupted or cannot be written is skipped,
// and the node replays from an older one or from genesis.
//
// Snapshots are taken at heights whose checkpoint custody publishes on the ledger, and are served with the
// certificate of that checkpoint. The receiver verifies the certificate with the genesis alone and recomputes the
// state hash from the content, so it trusts the signing threshold and neither the source nor a mirror. It then
// replays the skipped blocks in the background, which ends that trust too. See journal/snapshots.md.
package snapshot

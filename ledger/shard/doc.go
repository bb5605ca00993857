// Package shard splits a large block into erasure-coded shards, any half of which rebuilds it.
//
// The block is compressed with Zstandard and extended with a Reed-Solomon code. The producer signs a
// Manifest with the Merkle root of the shards and their owners, the keys that fetch them from the ledger
// and forward them. So a shard is verifiable without any other shard or any chain state.
//
// A regional Manifest has the signers near one replica as its owners. Apart from that,
// encoding is deterministic, so every ledger replica produces the same shards. Another version of the
// compressor may produce another valid Manifest for the same block; shards combine only under one Root.
// The package has no I/O and no clock.
package shard

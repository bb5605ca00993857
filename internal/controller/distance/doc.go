// Package distance measures a node's round trips to its peers, and tells them whether it is near the ledger's leader.
// Like the controller that owns it, it has no I/O and no clock.
//
// Neither can be verified, so both only ever add to what a node does without them: a round trip lengthens timeouts up to
// those of 3-second blocks, and a peer near the leader collects signatures beside the drawn collectors.
package distance

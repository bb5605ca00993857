// Package relay reaches the ledger and the collectors through peers when the direct links fail. Like
// the controller that owns it, it has no I/O and no clock.
//
// A link that goes silent reports no error, so the only trigger is evidence: package delivery names the
// elected peers whose signed head stays above the node's own stream. The node's ledger calls then also go
// to one of them, its source, which passes them on if it has no ledger connection itself.
//
// Peers are not trusted. Every call and signature still takes the direct route as well, so a faulty peer
// can delay only a node that has no other route. A budget bounds the work done for peers.
package relay

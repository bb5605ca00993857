// Package relay reaches the ledger and the collectors through peers when the direct links fail. Like
// the controller that owns it, it has no I/O and no clock.
//
// A link that goes silent reports no error, so the only trigger is evidence: a peer attests a height for
// which the own ledger connection then delivers no block within a timeout. The node asks that peer, its
// source, for the next block, and keeps one such request open until its own connection is current again.
// Meanwhile its ledger calls also go to the source, which passes them on if it is cut off itself.
//
// Peers are not trusted. A block counts only with the producer's signature and on a branch that is
// longer than the own one. Every call and signature still takes the direct route as well, so a faulty
// peer can delay only a node that would otherwise be cut off. A budget bounds the work done for peers.
package relay

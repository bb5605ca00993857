// Package relay reaches the ledger and the collectors through peers when the direct links fail. Like
// the controller that owns it, it has no I/O and no clock.
//
// A link that goes silent reports no error, so the only trigger is evidence: package delivery names the
// elected peers whose signed head stays above the node's own stream. The node's ledger calls then also go
// to one of them, its source, which passes them on if it has no ledger connection itself.
//
// Peers are not trusted. Every call and signature still takes the direct route as well, so a faulty peer
// can delay only a node that has no other route. A budget bounds the work done for peers.
//
// # Choosing routes
//
// A source is replaced if it is silent, or farther from the ledger than another peer that has not failed more often.
// Another node's call then goes to both, because a peer's distance cannot be verified. Copies of a node's posts go
// through two other peers.
//
// A node's only route to the ledger may be a signer that has just replaced a lost key, and so looks unelected. After
// each failed attempt to post, the node therefore also sends the post through up to four unelected peers. It does not
// wait for them, and repeats the post as if they had failed.
package relay

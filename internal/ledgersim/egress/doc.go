// Package egress decides which of a ledger server's responses may use its network link next, without knowing the
// link's rate.
//
// The link's own queue is first in, first out, so a window keeps that queue short: Raft's heartbeats pass through it,
// and data in it can no longer be overtaken. A pacer keeps a short queue from overflowing.
// The Scheduler fills the window in the order of Class.
// journal/ledger-link.md has the measurements.
package egress

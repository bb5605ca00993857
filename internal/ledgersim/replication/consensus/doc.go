// Package consensus holds every decision of a ledger replica: Raft itself (Node), what is stored and when
// (Storage), and the restart rule. It has no clock, goroutine or socket, so the same code runs in production
// and in the seeded fault simulation of its tests.
//
// Raft assumes that a replica never forgets an entry or a vote, and no check of a directory can tell that it is
// old. So after any start a replica stays out of Raft until one of these confirms it:
//
//   - Its directory holds everything in its Watermark (OpenStorage).
//   - A leader has committed a new entry without it, and it has copied through that entry (Storage.Join).
//   - No replica leads, all have answered, and it has adopted the newest log (Storage.Join).
//   - An operator has recovered it (Storage.Recover).
//
// journal/ledger-restarts.md has the argument for each.
package consensus

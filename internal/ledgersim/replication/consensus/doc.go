// Package consensus holds every decision of a ledger replica: Raft itself (Node), what is stored and when
// (Storage), and the restart rule. It has no goroutine or socket, and time is an input, so the same code runs in
// production and in the seeded fault simulation of its tests.
//
// Raft assumes that a replica never forgets an entry or a vote, and no check of a directory can tell that it is
// old. So after any start a replica stays out of Raft until one of these confirms it (Storage.Join):
//
//   - Its directory holds everything in its Watermark.
//   - A leader has committed a new entry without it, and it has copied through that entry.
//   - A majority of unconfirmed replicas has adopted the newest log, and the nodes' reports support a proposal of
//     that log. They then form a new Raft group, whose blocks have a new epoch.
//
// The membership is part of the applied state, and changes by one replica at a time (Storage.PlanChange). A replica with an
// old directory has an old membership too, so Join counts by the memberships of the newest log that it is shown.
//
// A replica belongs to at most one group, and leaves it for good when it loses its confirmation.
// journal/ledger-restarts.md, journal/ledger-epochs.md and journal/ledger-membership.md have the arguments.
package consensus

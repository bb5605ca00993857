# LEDGER-14: a replica with a truncated table did not rejoin

**Found** by a model that tested the fix of KNOWN-21. With half of a `*.sst`, or without `marker.format-version.*`, each start exited with
"object size mismatch" or "database already exists and is not pristine".

**Cause.** Only a missing file and Pebble's own corruption errors counted as corruption. Pebble reports other damage as plain errors. So
did the Raft log for a gap or an undecodable record.

**Fix.** Every error of opening a database is corruption unless the system refused an access. The Raft log marks its errors too.

**Cost.** A database of an unknown, later format is renamed and copied too.

**Tests.** Four more cases of `TestCorruptReplicaRejoinsAHealthyMajority`, and `TestLogWithAGapIsNotOpened`.

**Other options.** Matching the two messages would miss the next kind of damage.

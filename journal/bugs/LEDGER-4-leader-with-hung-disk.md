# LEDGER-4: a leader whose disk hung kept leading

**Found** by a model that tested the ledger. A frozen leader stopped blocks for 32 s.

**Cause.** Heartbeats need no disk, so the followers held no election. The leader gave up only when an entry was 30 s old.

**Fix.** A leader steps down when one write of its log has taken 3 s.

**Cost.** A disk that stalls for 3 s causes an election.

**Tests.** `TestReplicaWhoseDiskHangsStopsServing`.

**Other options.** Timing the application of a block too would let slow readers unseat the leader. So a disk that hangs between the log's write and the chain's is still noticed only after 30 s.

# LEDGER-3 and LEDGER-4: a replica whose disk hung kept its role

**Found** by a model that tested the ledger. A frozen follower sent keepalives 15 blocks behind, and a frozen leader stopped blocks for 32 s.

**Cause.** Heartbeats need no disk, and they alone kept the roles.

**Fix.** A follower stops serving after 4 s without a confirmed read, unless its link is congested. A leader steps down when one write of its log has taken 3 s.

**Cost.** A disk that stalls for 3 s causes an election.

**Tests.** `TestReplicaWhoseDiskHangsStopsServing`.

**Other options.** Timing the application of a block too would let slow readers unseat the leader. So a disk that hangs between the log's write and the chain's is still noticed only after 30 s.

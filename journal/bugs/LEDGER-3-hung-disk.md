# LEDGER-3: a follower whose disk hung kept serving

**Found** by a model that tested the ledger. A frozen follower sent keepalives 15 blocks behind.

**Cause.** Heartbeats need no disk, and they alone kept the role.

**Fix.** A follower stops serving after 4 s without a confirmed read, unless its link is congested.

**Cost.** The clients of a follower whose disk stalls for 4 s move to another replica.

**Tests.** `TestReplicaWhoseDiskHangsStopsServing`.

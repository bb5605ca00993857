# LEDGER-23: replicas that were recovered at different heights ignored the nodes

**Found** by a model that tested the ledger's fixes. Three backups, one of them two blocks older, were recovered with `--without-nodes`. Four signers objected and got 409, and final blocks were replaced.

**Cause.** The fix of PEERS-6 took a record with a lower head than the leader's for an earlier recovery, whose 10 s were over.

**Fix.** A record waits for objections during every head check whose head is dated before the recovery.

**Cost.** After a recovery with a clock that is ahead, abandoned headers can stop the ledger in a later head check too.

**Tests.** `TestLossThatALaggingReplicaAcceptedStillLetsNodesObject`.

# LEDGER-130: of five replicas, an outdated majority continued after its leader had seen the proof

**Found** by reading, by the model that tested LEDGER-120. Four of five replicas were recovered from old backups without nodes, and three of them started.
The fifth showed its newer blocks, and it and the leader exited. The fourth then started, and the new majority replaced a final block (G8; 2 of 2 runs on real processes).

**Cause.** Only the leader stored the proof. Unlike a node, a replica that has exited does not show it to the next leader.

**Fix.** A replica that exits with `lost-heads.json` sends it to the others. Each that lacks those blocks, and has not accepted the loss, stores it and exits too.
The block was then kept in 2 of 2 runs.

**Cost.** That exit can take 5 s longer, and more directories need `ledger recover`. The replicas have a new route, which earlier releases lack.

**Still open.** The proof is sent once, because L11 requires the exit. An outdated majority that misses it continues if nobody else objects, as in KNOWN-4.

**Tests.** `TestLeaderOfFiveReplicasPassesLostHeadsToItsFollowers`. `TestExpectedFailureFollowersThatMissTheLostHeadsReplaceNoBlock` shows the open case.

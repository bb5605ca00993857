# LEDGER-130: of five replicas, an outdated majority continued after its leader had seen the proof

**Found** by reading, by the model that tested LEDGER-120. Four of five replicas were recovered from old backups without nodes, and three of them started.
The fifth showed its newer blocks, and it and the leader exited. The fourth then started, and the new majority replaced a final block (G8; 2 of 2 runs on real processes).

**Cause.** Only the leader stored the proof. Unlike a node, a replica that has exited does not show it to the next leader.

**Fix.** A replica that exits with `lost-heads.json` sends it to the others. Each that lacks those blocks, and has not accepted the loss, stores it and exits too.
The block was then kept in 2 of 2 runs.

**Cost.** That exit can take 5 s longer, and more directories need `ledger recover`. The replicas have a new route, which earlier releases lack.

**Second fix.** The proof was sent only once. Now each refused start of that directory shows it to the present leader for up to 5 s, as a node would.
A supervisor's restarts thus reach a new leader before its first block. Followers do not get it, because by then one may only lag behind a recovered chain.
Such a start fails up to 5 s later, and holds no lock meanwhile. In one run each, `ledger130_refused_start.py` failed before this fix and passes with it.
It fails without the restarts, and a majority that has abandoned the blocks continues despite them.

**Still open.** A majority continues if no message of the former leader and no other objection reaches it, as in KNOWN-4. No fix can cover that case:
those followers have the same disks and messages as the followers of an honest leader that has died, and L7 requires those to continue.

**Rejected, by reading.** Delaying the exit until every replica has the proof. With one dead replica the leader would never exit (L11).

**Tests.** `TestLeaderOfFiveReplicasPassesLostHeadsToItsFollowers` and `TestRefusedStartShowsTheLostHeadsToTheNewLeader`. `TestExpectedFailureFollowersThatMissTheLostHeadsReplaceNoBlock` shows the open case.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.

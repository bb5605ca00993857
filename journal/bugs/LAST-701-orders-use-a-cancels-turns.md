# LAST-701: a sender's orders use the turns of its cancel

**Found** by a model that tested the rotation of small transactions (KNOWN-18), with a filler and blocks of 512 KiB. Behind 20 orders of its sender, a cancel took 8 to 11 blocks instead of at most 4. 0.5.0 excluded such traders altogether.

**Cause.** A sender's earlier small transactions, in any lane, use its turns in the rotation.

**Fix.** In the small shares, a sender's lanes alternate, from the least recently selected one. Each other busy lane then costs at most one turn, whatever its backlog. That is mempool policy, so no replay changes.

**Rejected, by reasoning.** The smallest transaction first: a lane of cancels could exclude a withdrawal for ever. The oldest first: orders of 450 bytes leave no room. 512 bytes for each lane: a filler's accounts would slow the rotation fourfold.

**Measured.** With three replicas and the finder's load, 25 small transactions behind 20 orders each took at most 4 blocks (one run).

**Cost.** With a full mempool, `BenchmarkMempool` produced a block in 195, 196 and 170 ms, against 175, 191 and 163 ms before, alternately on a loaded machine. An uncongested block does not run the new code.

**What remains.** A lane executes in order, so a cancel waits for the orders before it in the same lane, where the clients put both. KNOWN-18 lists the delay of each turn.

**Test.** `TestBusyLanesDelayAnotherLaneOfTheirSenderByAtMostOneTurnEach`. Without the fix, two of its cases took 18 blocks and three over 30; with it, they take 3 to 5.

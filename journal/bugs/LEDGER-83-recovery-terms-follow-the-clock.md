# LEDGER-83: a recovery with a clock ahead outranks a later one

**Found** by reading, as a limit of LEDGER-70, and reproduced by the model that fixed the ledger's bugs. Three replicas were recovered with a clock an hour ahead.
Two were then recovered from the same backups with a correct clock, and made a payment final. Against the runbook, the third was recovered with the first recovery's blocks.
It won an election, and both others exited with their directories intact (2 of 2 runs on real processes, 0 of 2 with a correct clock).

**Cause.** A recovery's term is its time. The restored backups hold no trace of the first recovery, so nothing else orders the two.

**Fix.** Before it joins, a replica asks a leader whose term is below that of its own last entry for a barrier. Within one history no such leader can commit,
because a majority has voted in the greater term. So if the barrier commits, the replica exits before it sends any Raft message. That can delay a start by up to 2 s.

**Without a leader** both others still exited, as when all three started within a second. A replica now waits if its majority would need a replica whose published entry its log lacks,
or if a confirmed majority has published blocks in terms that a recovery separates from its own. The others then elect a leader, and it exits.
Two such replicas alone both wait, where one had exited: their states are the same whichever recovery came last, and neither had a majority.

**Still open,** with every directory intact, in two cases.

- The first recovery's blocks are dated after the second recovery. The replica then stops the leader (LEDGER-120). No safe rule can continue: the states are the same if all clocks were correct,
  that branch came last, and the two others have returned to former machines. Its final blocks must then not be replaced.
- The replica has kept its watermark, which has later incarnations of the two others. They then wait for another recovery if they start beside it.
  An attempt ignored incarnations more than a minute ahead of the local clock, and was discarded as unsafe. If the recovery with the clock ahead came last, two replicas
  on former machines then elected a leader and replaced final blocks, although one had met the third (`TestWatermarkOfALaterRecoveryWithAClockAheadRevokesAFormerMachine`).
  By reading, ignoring a replica whose blocks were abandoned is unsafe too: it may be the only witness of a later move in a majority.

**Tests.** `TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader`, `TestReplicaOfAnEarlierRecoveryExits` and `TestReplicaWaitsWhileItsMajorityWouldNeedAnotherBranch`.
`TestExpectedFailureReplicaOfAnEarlierRecoveryWithBlocksDatedAheadStopsNoLeader` and `TestExpectedFailureWatermarkOfAnEarlierRecoveryRevokesNoConfirmation` show the open cases.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.

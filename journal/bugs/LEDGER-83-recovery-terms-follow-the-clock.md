# LEDGER-83: a recovery with a clock ahead outranks a later one

**Found** by reading, as a limit of LEDGER-70, and reproduced by the model that fixed the ledger's bugs. Three replicas were recovered with a clock an hour ahead.
Two were then recovered from the same backups with a correct clock, and made a payment final. Against the runbook, the third was recovered with the first recovery's blocks.
It won an election, and both others exited with their directories intact (2 of 2 runs on real processes, 0 of 2 with a correct clock).

**Cause.** A recovery's term is its time. The restored backups hold no trace of the first recovery, so nothing else orders the two.

**Fix.** Before it joins, a replica asks a leader whose term is below that of its own last entry for a barrier. Within one history no such leader can commit,
because a majority has voted in the greater term. So if the barrier commits, the replica exits before it sends any Raft message. That can delay a start by up to 2 s.

**Still open** if the kept branch has no leader that can commit. No rule can then choose the right branch. Let replicas 1 and 2 run branch X with clocks that read 13:00,
and replicas 0 and 1 run branch Y with clocks that read 12:00, each from the same backups. At 14:00, replicas 0 and 2 meet while 1 is silent.
Their states are the same whether X came first with clocks ahead, or last with correct ones. One of them exits, the other has no majority, and both directories stay intact.

**Tests.** `TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader`. `TestExpectedFailureReplicaOfAnEarlierRecoveryWithAClockAheadExits` shows the open case,
and `TestReplicaOfAnEarlierRecoveryExits` is its control.

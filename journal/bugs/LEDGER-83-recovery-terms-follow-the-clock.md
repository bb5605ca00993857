# LEDGER-83: a recovery with a clock ahead outranks a later one

**Open.** No fix has been tried.

**Found** by reading, as a limit of LEDGER-70, and reproduced by the model that fixed the ledger's bugs. Three replicas were recovered with a clock an hour ahead.
Two were then recovered from the same backups with a correct clock, and made a payment final. Against the runbook, the third was recovered with the first recovery's blocks.
It won an election, and both others exited with their directories intact (2 of 2 runs on real processes, 0 of 2 with a correct clock).

**Cause.** A recovery's term is its time. The restored backups hold no trace of the first recovery, so nothing else orders the two.

**To try.** A starting replica could refuse to join if its last entry has a greater term than a leader that still commits a barrier. That covers only a reachable leader.

**Test.** `TestExpectedFailureReplicaOfAnEarlierRecoveryWithAClockAheadExits` is an expected failure. `TestReplicaOfAnEarlierRecoveryExits` is its control.

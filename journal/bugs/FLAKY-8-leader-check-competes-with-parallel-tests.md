# FLAKY-8: a test's check of the leader competed with all parallel tests

**Found** by a model that read the newest tests. `TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader` was not seen to fail.

**Cause.** The replica exits only if the leader reports its status within 2 s, and commits a barrier within 2 s more. Otherwise it can join and win the election.
Among the parallel replica tests on three overloaded cores, 16 of 787 exchanges of incarnations took over 2 s.

**Fix.** After such a timeout the replica now waits and asks again (LEDGER-83), so the test runs in parallel again.

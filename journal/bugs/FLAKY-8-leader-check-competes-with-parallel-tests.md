# FLAKY-8: a test's check of the leader competed with all parallel tests

**Found** by a model that read the newest tests. `TestReplicaOfAnEarlierRecoveryWithAClockAheadExitsBesideALeader` was not seen to fail.

**Cause.** The replica exits only if the leader reports its status within 2 s, and commits a barrier within 2 s more. Otherwise it can join and win the election.
Among the parallel replica tests on three overloaded cores, 16 of 787 exchanges of incarnations took over 2 s.

**Fix.** The test runs serially, as in FLAKY-5. Its assertion is unchanged, and it still depends on those timeouts.

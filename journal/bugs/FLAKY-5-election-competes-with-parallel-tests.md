# FLAKY-5: a test's election competed with all parallel tests

**Found** by `.ci/run` on a busy machine. `TestUnrepeatableRequestWaitsForTheSuccessorOfASilentLeader` got 503. Its log has 8 s between the first failed ping and the new leader.

**Cause.** A request waits for an election with a wall-clock timeout, and this test ran beside the replicas of every parallel test.

**Fix.** It uses `startReplicasSerially`, like the other two tests whose request waits through an election. Its assertion and the timeout are unchanged.

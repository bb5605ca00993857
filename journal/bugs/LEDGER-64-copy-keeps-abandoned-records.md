# LEDGER-64: a replica listed an abandoned payment after it copied the chain

**Found** by a model that tested recoveries. The replica's backup had one block more than the recovered ledger, and its machine was rebooted.

**Cause.** A copy may replace blocks that are not final. Unlike a fork, a recovery reuses their branch number, so their records stayed valid.

**Fix.** The requester names its head. The source refuses if it lacks that height, or has another block there with the same branch number.

**Cost.** Such a directory must be emptied, as one with an abandoned final block already had to be. The log says so.

**Tests.** `TestReplicaWithAnAbandonedHeadGetsNoCopy`. The tester's script now stops where it waits for that replica to serve. It passes if the directory is then emptied.

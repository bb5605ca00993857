# LEDGER-33: an uncommitted block was served in place of a final one

**Found** by a model that tested the ledger's fixes. A cut-off leader kept a block in its log, and another became final at that height. All
machines rebooted, and the others were restored from backups. They served the first block until the signers had stopped two leaders. Five replicas did the same.

**Cause.** The head check delayed only new blocks, and only on the leader. A new leader's first commit publishes the tail of its log.

**Fix.** Every replica makes the check of each term, and answers no query until it ends or the next block arrives. Submissions and the nodes' heads pass.

**Cost.** Queries get 503 during a head check of several replicas, and `is_serving` is false. After other elections, the first query waits for one round trip to a majority.

**Tests.** `TestNoReplicaAnswersAQueryDuringAHeadCheck`. The fixtures that step their replicas by hand now set `IsManual`, which has no wait.

**Other options.** Serving up to the height of the start is unsafe: a replica that restarts during the check has applied the tail.

# LEDGER-62: watermarks blocked two documented recoveries

**Found** by a model that tested recoveries. After `lost-heads.json`, `ledger recover` refused the complete directory. Empty replicas did not join a backup that had abandoned blocks.

**Cause.** The watermarks recorded entries of the branch that the operator had given up, in the first case only an empty one of a higher term. The runbook did not say to delete them.

**Fix.** If no block has followed a confirmation by disks alone, a recovery compares only the watermark's index with the directory's applied one.
The second refusal stays, because it protects blocks that those replicas did publish. There the runbook was wrong, and now says to delete the watermarks.
It also says so for the first case, because a directory that is ahead by fewer entries than the empty ones is still refused.

**Cost.** In that state, a recovery no longer compares the terms.

**Tests.** `TestRecoveryIgnoresTheEmptyEntriesOfALeaderThatPublishedNoBlock`. The tester's first script passes. The second passes only with the runbook's new step.

# LEDGER-62: watermarks blocked two documented recoveries

**Found** by a model that tested recoveries. After `lost-heads.json`, `ledger recover` refused the complete directory. Empty replicas did not join a backup that had abandoned blocks.

**Cause.** The watermarks recorded entries of the branch that the operator had given up, in the first case only an empty one of a higher term. The runbook did not say to delete them.

**Change.** The runbook now says to delete them in both cases. The code is unchanged, so without that step both refusals remain.
The second protects blocks that those replicas did publish.

**Tried and undone.** 4c767d1 let a recovery compare only the watermark's index in the first case. That lost a final payment ([LEDGER-69](LEDGER-69-second-recovery-ignores-the-watermark.md)).

**Cost.** Once the watermarks are deleted, only the heads that the operator passes protect published blocks.

**Tests.** No package test. The tester's two scripts pass on real processes if the watermarks are deleted, as the runbook says.

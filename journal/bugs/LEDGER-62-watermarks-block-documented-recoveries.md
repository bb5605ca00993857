# LEDGER-62: watermarks blocked two documented recoveries

**Found** by a model that tested recoveries. After `lost-heads.json`, `ledger recover` refused the complete directory. Empty replicas did not join a backup that had abandoned blocks.

**Cause.** The watermarks recorded entries of the branch that the operator had given up, in the first case only an empty one of a higher term. The runbook did not say to delete them.

**Change.** It says so now. The tester's controls, which delete them, pass. The code is unchanged, so there is no new test.

**Not tried.** A watermark that distinguishes empty entries from blocks would avoid the first deletion. The second refusal protects blocks that those replicas did publish.

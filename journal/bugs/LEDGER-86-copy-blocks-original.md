# LEDGER-86: after a reboot, a copy's alias blocks the original's recovery

**Found** by a model that tested the fix of LEDGER-72, as its regression. A copy ran beside its original, with the same watermark directory. After a reboot the copy
was recovered first, and `ledger recover` refused the original as outdated (2 of 2 runs, 0 of 2 in the other order). No data is lost.

**Cause.** Each recovery restored the directory's aliases, and the original has the same instance id as an old backup of the copy.

**Fix.** The rule of LEDGER-72 replaces the aliases. The original has another path, and a block from after the copy's instance began. The tester's script and its control pass.

**Test.** `TestCopyWithADiscardedWatermarkRunsBesideItsOriginal` recovers both after a reboot, in each order.

# LEDGER-86: after a reboot, a copy's alias blocks the original's recovery

**Open.** No fix has been tried.

**Found** by a model that tested the fix of LEDGER-72, as its regression. A copy ran beside its original, with the same watermark directory. After a reboot the copy
was recovered first, and `ledger recover` refused the original as outdated (2 of 2 runs, 0 of 2 in the other order). No data is lost.

**Cause.** Each recovery restores the directory's aliases, and the original has the same instance id as an old backup of the copy.
The fix stays, because without it such a backup replaces final blocks.

**Test.** `ledger86_copy_blocks_original.py` is an expected failure.

# LEDGER-72: a single replica's older backup skips the watermark

**Found** by two models that tested recoveries, one by reading and one on real processes. A single replica was recovered with `--abandon-lost-blocks`, and then made
a payment final. `ledger recover --without-nodes` accepted a backup from before the first recovery, and the payment was gone (2 of 2 runs). It refuses a later backup.

**Cause.** `discardWatermark` gives a single replica a new instance id, so that a copy can run beside its original. The id names the watermark,
so the older backup looks for a file that no longer exists.

**Fix.** The directory lists its discarded names in `former-watermarks`. Every recovery, also after a reboot, writes an alias under each name that has no file,
and starts and recoveries follow aliases. A running original takes its name back with its next block. Development ledgers get no alias, because their copies are independent.

**Cost.** If a copy is recovered with `--discard-watermark` on the machine of a stopped original, that original counts as an old backup, and needs the flag too.

**Tests.** `TestBackupFromBeforeADiscardedWatermarkIsComparedWithTheNewOne`, `TestCopyWithADiscardedWatermarkRunsBesideItsOriginal` and `TestAliasLastsAsLongAsItsSuccessor`.
The script of 4ae1d09 failed in 1 of 1 runs before the fix, and in 0 of 3 after it.

**Still open.** A model that tested the fix found two backups whose ids `former-watermarks` lacks (2 of 2 runs each): one of a branch that was abandoned after a reboot,
and one from before a discard by c6e7c95. `ledger72_backup_skips_watermark.py` shows the first. The fix also caused LEDGER-86.

**To try.** Find the watermark by its `ledger_directory`. It must then also store the genesis hash, because two containers can have one path.

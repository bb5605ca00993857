# LEDGER-72: a single replica's older backup skips the watermark

**Found** by two models that tested recoveries, one by reading and one on real processes. A single replica was recovered with `--abandon-lost-blocks`, and then made
a payment final. `ledger recover --without-nodes` accepted a backup from before the first recovery, and the payment was gone (2 of 2 runs). It refuses a later backup.

**Cause.** `discardWatermark` gives a single replica a new instance id, so that a copy can run beside its original. The id names the watermark,
so the older backup looks for a file that no longer exists.

**Fix.** A watermark stores the genesis hash, the replica's index and the time at which its instance began. A directory without a watermark of its own must hold
what every other instance has published that ran at its path, or that began after its head. Such a watermark can refuse a directory, but never confirms one.
A recovery matches a watermark of c6e7c95 by its path alone. Development ledgers are exempt, because their copies are independent.

**Cost.** If a copy is recovered with `--discard-watermark` on the machine of a stopped original, that original counts as an old backup, and needs the flag too.
A directory at another path, with a block dated after the other instance began, counts as a ledger that ran beside it. That comparison relies on the clock.

**Tests.** `TestBackupFromBeforeADiscardedWatermarkIsComparedWithTheNewOne` and `TestBackupOfAnotherInstanceIsComparedWithTheWatermarkOfItsPath`.

**Other options.** 9c65998 listed a directory's former ids and wrote an alias for each. A model that tested it found two backups whose ids the list lacked (2 of 2 runs each):
one of a branch that was abandoned after a reboot, and one from before a discard by c6e7c95. Both are now refused. The aliases also caused LEDGER-86.

# LEDGER-92: a copy with a reset file time blocks its original's recovery

**Found** by a model that read the fix of LEDGER-72, as its regression; another reproduced it. A copy that c6e7c95 had recovered with `--discard-watermark` ran beside its original, with the same watermark directory.
After a reboot and an upgrade, the copy was moved with `cp -r` and recovered first. `ledger recover` then refused the original as outdated (2 of 2 runs, 0 of 1 with `cp -a`, 0 of 1 at 4ae1d09).
No data is lost, and `--discard-watermark` recovers it.

**Cause.** An instance id of c6e7c95 is dated by its file's modification time. With a time after the original's head, the copy counts as its successor.

**Fix.** Only a recovery renews the id, so the instance is older than every block that follows the last recovery. If the id and `producer.key` are both dated after the oldest such block
in the Raft log, `ledger recover` gives the id that block's time. The tester's script passes, and so do those of LEDGER-72 and LEDGER-86.
The rule assumes that an interrupted `--discard-watermark` of c6e7c95 was repeated with that flag.

**Still open** if all those blocks follow the original's head: the log keeps 256 entries, and another recovery starts the count again. No safe rule can accept that original.
The files are the same if the copy was recovered after that head and has replaced the original, which is the loss of LEDGER-72.

**Tests.** `TestRecoveryIgnoresACopyWithAResetFileTime`. `TestExpectedFailureRecoveryIgnoresACopyWithAResetFileTimeAndOnlyLaterBlocks` shows the open case.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.

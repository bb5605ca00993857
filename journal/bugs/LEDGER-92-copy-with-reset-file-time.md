# LEDGER-92: a copy with a reset file time blocks its original's recovery

**Found** by a model that read the fix of LEDGER-72, as its regression; another reproduced it. A copy that c6e7c95 had recovered with `--discard-watermark` ran beside its original, with the same watermark directory.
After a reboot and an upgrade, the copy was moved with `cp -r` and recovered first. `ledger recover` then refused the original as outdated (2 of 2 runs, 0 of 1 with `cp -a`, 0 of 1 at 4ae1d09).
No data is lost, and `--discard-watermark` recovers it.

**Cause.** An instance id of c6e7c95 is dated by its file's modification time. With a time after the original's head, the copy counts as its successor.

**Open.** No fix was tried: that release stored no other date, and without one the protection of LEDGER-72 would miss a backup at another path.

**Test.** `TestExpectedFailureRecoveryIgnoresACopyWithAResetFileTime`, which includes the control.

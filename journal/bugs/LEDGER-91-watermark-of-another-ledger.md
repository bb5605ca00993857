# LEDGER-91: another ledger's watermark of c6e7c95 blocks a recovery

**Found** by a model that tested the fix of LEDGER-72, as its regression. A single replica moved to a machine on which, since its reboot, an unrelated ledger of c6e7c95 had run at the same path.
`ledger recover` refused the current directory as outdated (2 of 2 runs, 0 of 2 at 4ae1d09). No data is lost, and `--discard-watermark` recovers it.

**Cause.** Such a watermark names no ledger, so a recovery matches it by its path alone.

**Open.** Its file name is a hash of an instance id that an older backup lacks. So neither name nor content tells it from that backup's successor, and ignoring it would bring back the loss of LEDGER-72.

**Failed attempt.** A successor has been recovered, so its term is at least 1,000. A build that ignored such watermarks with lower terms passed the tester's script.
But it also accepted an old backup of c6e7c95 with one damaged character in its `instance` file (NODE-60), and replaced final block 4. Without the change, that backup is refused (one run each).

**No safe fix exists.** In both cases the directory has a well-formed random id that does not hash to the watermark's name, and paths, terms and indexes can be equal.
Times do not separate them either: the moved ledger may have stopped before the other one, as a backup does.

**Test.** `TestExpectedFailureRecoveryIgnoresAnOlderWatermarkOfAnotherLedger`.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.

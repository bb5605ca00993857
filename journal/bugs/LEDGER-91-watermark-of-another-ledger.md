# LEDGER-91: another ledger's watermark of c6e7c95 blocks a recovery

**Found** by a model that tested the fix of LEDGER-72, as its regression. A single replica moved to a machine on which, since its reboot, an unrelated ledger of c6e7c95 had run at the same path.
`ledger recover` refused the current directory as outdated (2 of 2 runs, 0 of 2 at 4ae1d09). No data is lost, and `--discard-watermark` recovers it.

**Cause.** Such a watermark names no ledger, so a recovery matches it by its path alone.

**Open.** Its file name is a hash of an instance id that an older backup lacks. So neither name nor content tells it from that backup's successor, and ignoring it would bring back the loss of LEDGER-72.
Comparing the file's time with the head's would make that protection depend on two machines' clocks, and was not tried.

**Test.** `TestExpectedFailureRecoveryIgnoresAnOlderWatermarkOfAnotherLedger`.

# LEDGER-72: a single replica's older backup skips the watermark

**Open.** No fix has been tried.

**Found** by two models that tested recoveries, one by reading and one on real processes. A single replica was recovered with `--abandon-lost-blocks`, and then made
a payment final. `ledger recover --without-nodes` accepted a backup from before the first recovery, and the payment was gone (2 of 2 runs). It refuses a later backup.

**Cause.** `discardWatermark` gives a single replica a new instance id, so that a copy can run beside its original. The id names the watermark,
so the older backup looks for a file that no longer exists.

**To try.** Leave the new id in the discarded watermark's place, and let a recovery follow it.

**Test.** `ledger72_backup_skips_watermark.py` is an expected failure.

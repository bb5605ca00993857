# REPLICA-5: `recover --reset-replicas` ignored the watermark of every index but 0

**Found by:** A model that tested 699c950e.

**How it showed:** An old directory of replica 1 was recovered without `--discard-watermark`, and a final block was replaced (G8, L11).

**Cause:** The flag excludes `--replica-index`, so only the watermark of index 0 was loaded, and only after `raft/` and the stored list had been deleted.

**Fix:** `checkDirectory` runs every check before the first change. Without an index it reads the watermarks of all indexes. With one, it also reads those that were saved from the same directory under another index. The entries that `raft/` has discarded count as published too.

**Cost:** Where several replicas share a machine, a reset from one that lags needs `--discard-watermark`.

**Test:** `TestRecoveryChecksTheWatermarkOfEachIndexBeforeItChangesTheDirectory`.

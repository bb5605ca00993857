# CORE-85: a recent backup lost a correct cross rate if its snapshot was newer

- **Found by:** a model that tested the fixes of CORE-64 and CORE-65.
- **How it showed:** An ask held KAL/USD at 0.7. All nodes restored a backup from 15 blocks earlier, and the price stayed there after the ask left (G5). It is a regression of those fixes.
- **Cause:** The check needed every block after the saved height. A snapshot or a resume point skips some.
- **Fix:** A rate changes only if 21 blocks of a window contradict it. The file now holds the window's count, and each skipped block counts as one more.
- **Limit:** If that sum exceeds 20, the rate is reset, at the cost that [CORE-64](CORE-64-restored-cross-rates.md) states.
- **Tests:** `TestRecentBackupKeepsItsCrossRateIfASnapshotSkipsFewBlocks`, and `TestCrossRateThatChangedInBlocksThatASnapshotSkipsIsReset` for what must stay.
- **Open:** [CORE-95](CORE-95-restore-changes-idle-price.md) has the cases in which a restore still changes a price.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.

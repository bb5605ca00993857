# CORE-65: a restore replaces a correct cross rate by a higher one

**Found** by a model that tested the fix of CORE-64. A bid held KAL/USD at 1.05, and the KAL/COIN ask was absent for a few blocks. 10 blocks later all nodes restored
a `data/` with a correct rate. 80 blocks after the bid left, the price was 1.05 instead of 1.0 (G5; 2 of 2 runs, 0 of 1 if the ask stays). It is a regression of that fix (0 of 1 before it).

**Cause.** `crossRatesHeight` does not rise while the node is Syncing, so `ResetCrossRates` ran for each of about 41 replayed blocks.
One block that lacked the bid or the source's ask overwrote the rate permanently.

**Fix.** The node resets once, on becoming Live, from the window's median spreads. After a snapshot load the window can be too short to decide.
The reset then stays pending, also in the file, and the feed moves neither price meanwhile.

**Tests.** `TestRestoreAfterAGapInTheQuotesKeepsACorrectCrossRate` and `TestResetAfterASnapshotLoadWaitsForAMajorityOfTheWindow`.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix. Under rules version 3, that caused [CORE-140](CORE-140-snapshot-load-discards-restored-rate.md).

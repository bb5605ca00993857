# CORE-64: restored cross rates raise a price without a bid

- **Found by:** a model that tested the fix of [CORE-60](CORE-60-saved-cross-rates-move-price.md).
- **How it showed:** Quotes lowered KAL/USD from 1.000 to 0.700, and left. All four nodes restored an earlier `data/`, and the price rose to 0.749 in 70 blocks (G5).
  That happened with an ask at 0.95, and with a backup that was 60 blocks old.
- **Cause:** The reset kept a rate whenever its price was outside the spread, even if no quote held the reference price. And the rates' height rose with each
  replayed block, so the heartbeats of the last 40 blocks were never compared with the saved height.
- **Fix:** The reset keeps a rate only while a bid holds the price above it and an ask holds the source price. The height rises only while the node is live.
- **Cost:** If most of the weight is restored while an ask holds a price below its rate, that price stays there until bids raise it.
- **Tests:** `TestResetOfAnOutdatedCrossRateMovesNoPrice` and `TestCrossRatesSurviveARestart`.

## Recent backups

- **How it showed:** A backup from at most 41 blocks before the node's last heartbeat was still trusted. With one from 27 blocks before the stop, and 40 blocks of downtime,
  the price rose to 0.749. A node without the file had the same fault, because it took its rates from the first block of the window.
- **Cause:** The file was saved every 10 blocks, so a recent backup could not be told from the file of a crashed node.
- **Fix:** The node saves the file with each report, and compares its height exactly with the final height of its last report on the chain. It also resets absent rates.
  A reset can lose a correct rate, so a backup of that age keeps each rate that no replayed block since can have changed.
- **Not built:** Delaying the heartbeat until the save ends. A slow disk would then make the price stale. A crash during the save counts as a restore from 10 blocks earlier.
- **Limit:** After a reset, the rate is an estimate from the reference prices. One whose price a quote has just released, or an ask holds, takes that price.
  A price that was both configured and removed in the 41 blocks after the backup is not seen.
- **Tests:** `TestRestoreFromBeforeAChangeOfACrossRateMovesNoPrice`, `TestCrossRatesAreSavedWithEachPriceReport`, and `TestRestartOrRecentBackupKeepsTheCrossRateOfAPriceThatAnAskHolds` for what must stay.
- **Open:** [CORE-95](CORE-95-restore-changes-idle-price.md) has the cases in which a restore still changes a price.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.

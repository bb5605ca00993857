# CORE-64: restored cross rates raise a price without a bid (partly fixed)

- **Found by:** a model that tested the fix of [CORE-60](CORE-60-saved-cross-rates-move-price.md).
- **How it showed:** Quotes lowered KAL/USD from 1.000 to 0.700, and left. All four nodes restored an earlier `data/`, and the price rose to 0.749 in 70 blocks (G5).
  That happened with an ask at 0.95, and with a backup that was 60 blocks old.
- **Cause:** The reset kept a rate whenever its price was outside the spread, even if no quote held the reference price. And the rates' height rose with each
  replayed block, so the heartbeats of the last 40 blocks were never compared with the saved height.
- **Fix:** The reset keeps a rate only while a bid holds the price above it and an ask holds the source price. The height rises only while the node is live.
- **Cost:** If most of the weight is restored while an ask holds a price below its rate, that price stays there until bids raise it.
- **Tests:** `TestResetOfAnOutdatedCrossRateMovesNoPrice` and `TestCrossRatesSurviveARestart`.
- **Open:** A backup from at most 41 blocks before the node's last heartbeat is still trusted. With one from 27 blocks before the stop, and 40 blocks of downtime,
  the price rose to 0.749. A lower threshold would only narrow the interval, because the file of a crashed node is also older than its last heartbeat.
  Saving the file before each heartbeat would allow an exact comparison; that was not tried.
- **Mitigation:** Delete `cross-rates.json` from a restored directory.
- **Expected failure:** `core64_recent_backup_moves_price.py`.

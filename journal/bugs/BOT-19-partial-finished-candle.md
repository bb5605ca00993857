# BOT-19: a finished candle kept partial values

**Found by:** A model that tested 699c950e.

**How it showed:** The connector could not reach its node for 6 s around the end of a minute, and never sent that candle's last values.

**Cause:** The feed knew only the newest candle.

**Fix:** When a candle ends, the feed reads and sends the finished candles, or else closes those sockets. [BOT-7](BOT-7-market-stream-gaps.md) has the whole change and its cost.

**Test:** `TestFinishedCandleGetsItsLastValues` and `TestUnknownOrRemovedCandleDisconnectsTheSubscribers`.

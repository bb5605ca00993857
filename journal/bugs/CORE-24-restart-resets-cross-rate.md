# CORE-24: each restart let a repeated quote move an idle market once more

- **Found by:** a model that tested the fix of CORE-23.
- **How it showed:** After a rolling restart, the same ask lowered KAL/COIN from 2.800 to 1.960.
- **Cause:** A node samples blocks before its price URL has answered, which counted as the end of the configuration.
- **Fix:** The replaced rate returns with the configured price, unless narrow quotes have set another. Waiting a window before the replacement was not built: the price
  would either drift or ignore a real fall meanwhile.
- **Cost:** A node that restarts again before the price returns forgets the older rate.
- **Test:** `TestRepeatedQuoteInAConfiguredMarketMovesTheIdleOneOnce` restarts the feed in each round.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.

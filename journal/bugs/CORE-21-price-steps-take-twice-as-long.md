# CORE-21: the default feed took a step every 16 to 20 blocks

- **Found by:** a model that tested the fix of CORE-8.
- **How it showed:** On real nodes a 90% fall took 124 blocks or more, against 84 at c6e7c95.
- **Cause:** The controller built its heartbeat before the feed had sampled the head. The previous report then never seemed 10 blocks old. The feed's own
  tests sample first, so they could not see it.
- **Fix:** `computePrices` samples the head first.
- **Cost:** In the block of a heartbeat, the sampling precedes that heartbeat instead of following the signature exchange.
- **Test:** `TestReportedPriceTakesAStepInEachHeartbeatInterval`, on production controllers.

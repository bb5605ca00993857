# CORE-111: a saved pending reset is decided with much later quotes

- **Found by:** a model that tested the fix of CORE-96 on real processes, as its regression (2 of 2 runs, 0 of 2 before that fix).
- **How it showed:** A signer stopped within 21 blocks of a launch. The configured KAL/COIN fell from 4 to 2, with an ask at 2.1.
  After its restart, the signer had the rate 1,000 to 2,100 instead of 1,000 to 4,000 (G5). The other three kept the reference price correct.
- **Cause:** `resolvePendingResets` clamped the saved `reset_references` to the current quotes.
- **Fix:** No reset is saved any more ([cross-rates.md](../cross-rates.md)). A launch starts from the genesis prices, under every rules version.
- **Test:** `TestLongDowntimeAfterALaunchKeepsTheCrossRate`.

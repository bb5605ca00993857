# CORE-111: a saved pending reset is decided with much later quotes

**Open.** No fix has been tried.

- **Found by:** a model that tested the fix of CORE-96 on real processes, as its regression (2 of 2 runs, 0 of 2 before that fix).
- **How it showed:** A signer stopped within 21 blocks of a launch. The configured KAL/COIN fell from 4 to 2, with an ask at 2.1.
  After its restart, the signer had the rate 1,000 to 2,100 instead of 1,000 to 4,000 (G5). The other three kept the reference price correct.
- **Cause:** `resolvePendingResets` clamps the saved `reset_references` to the current quotes. CORE-96's fix stays, because that bug affected all signers at once.
- **To try:** Discard saved references that are older than the window.
- **Test:** `TestLongDowntimeDuringAResetKeepsTheCrossRate` is an expected failure.

# CORE-401: one small ask can trigger a stop (open)

**Found by:** A model that read the manual and the journal of 699c950e.

**How it showed:** In a market that nobody watches, one small ask triggers a large stop. At a full limit, buy stops are displaced.

**Cause:** [By design](../stop-orders.md), the size of the triggering quote does not count.

**Fix:** None. The stop's limit price bounds the loss.

**Test:** `TestExpectedFailureSmallAskTriggersNoLargeStop`.

# READ-3: a portfolio omitted the trigger of a partly filled order

**Found by:** A model that tested 699c950e.

**How it showed:** An `oco` order with a fill triggered, and `closures` stayed empty (W8).

**Cause:** Closures came from the list of closed orders, which omits an order whose fills were carried over.

**Fix:** `View.ListClosures` keeps those with the reason `triggered`.

**Cost:** None.

**Test:** `TestPortfolioListsTheTriggerOfAPartlyFilledOrder`.

# LEADS-6: Go's list of open orders omitted a replaced one

**Found by:** A model that followed earlier testers' leads.

**How it showed:** `kaldera orders` listed 1,199 of 1,200.

**Cause:** A replacement moves an order to the first page, and pages of different blocks were joined.

**Fix:** `CollectPages` starts again if the block changes. Other lists keep the first page's block, and any page's `stale` and missing coverage.

**Cost:** A list that takes longer than a block eleven times fails as unavailable.

**Tests:** `TestCollectPagesTakesOpenOrdersFromOneBlock`.

# LEADS-6: Go's list of open orders omitted a replaced one

**Found by:** A model that followed earlier testers' leads.

**How it showed:** `kaldera orders` listed 1,199 of 1,200.

**Cause:** A replacement moves an order to the first page, and pages of different blocks were joined.

**Fix:** `CollectPages` starts again if the block changes. That alone failed the reproduction, in which a block arrives before every second page. So after two attempts it merges the first page again by id, and marks the list as stale. Other lists keep the first page's block, and any page's `stale` and missing coverage.

**Cost:** Up to three passes. A list in which over 1,000 orders move during the last fails as unavailable.

**Tests:** `TestCollectPagesTakesOpenOrdersFromOneBlock`, `TestCollectPagesOmitsNoOrderIfEveryPageHasAnotherBlock`.

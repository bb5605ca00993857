# API-12: Cost of order details

**Found by:** A model that tested the read path.

**How it showed:** Order details took every worker.

**Cause:** The fills that they read were free.

**Fix:** Each 200 fills cost one unit.

**Cost:** Readers of large orders reach their rate limit sooner.

**Tests:** `TestOrderDetailsAreChargedForTheirFills`. At first no test failed without the charge for portfolios and lists. One now does for each part.

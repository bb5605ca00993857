# KNOWN-14: An old preflight hid a far price and a theft

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** A bid at 3.9 was sent with the best ask at 2. After a theft, an order waited until its context ended.

**Cause:** Orders reused a preflight for 20 blocks.

**Fix:** Only an order with `AllowFarPrice` reuses one beyond a block interval. A request that sees no new block reads the status, and ends as unconfirmed after a theft.

**Cost:** Up to one read for each market and block interval, so an occasional order costs two requests instead of one.

**Tests:** `TestFarPriceIsJudgedByCurrentPrices`, `TestOrderDoesNotWaitForAFrozenExchange`.

# READ-2: the cursors of open orders and candles named no block

**Found by:** A model that tested 699c950e.

**How it showed:** With one block of lag, or a fork between two pages, a list of ten open orders had 4 or 14 (A4).

**Cause:** The cursor was only a sequence number, which differs between branches.

**Fix:** It also carries a height, and a hash prefix unless that block is final. Nodes of 0.5.0 parse and ignore both. A page from the state names its own block. A portfolio, or a page with details, names the last block that placed or closed an order of the account. Both clients start the list again after `cursor_expired`.

**Cost:** A later page from the state waits while a block is applied. Clients of 0.5.0 report a fork between two pages as a retryable error, where they used to start again.

**Rejected:** Naming the head in a portfolio would change an idle account's topic with every block. Naming the block of the cursor's order would still repeat an order that the lagging node has not moved yet.

**Test:** `TestCursorOfOpenOrdersNeedsTheBlockOfItsPage`, `TestCursorOfCandlesNeedsTheBlockOfItsPage`, `TestCollectPagesRestartsOpenOrdersAfterAnExpiredCursor`, and a test in `moving-pages.test.ts`.

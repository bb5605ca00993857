# CLIENT-30: A fork made `CollectPages` omit open orders (partly fixed)

**Found by:** A model that tested the fix of CLIENT-21.

**How it showed:** A block arrived between the pages of three passes, and a fork then dropped the replacements of the last one. The list had 1,152 of 1,200 orders.

**Cause:** The last pass assumed that an order only moves toward the first page.

**Fix:** The call fails if the list is shorter than the newest `total_count`. If as many listed orders close during that pass, an order can still be missing from the result, which is marked as stale. TypeScript does the same. Closing that gap needs pages that all come from one block, and a node keeps only its head.

**Cost:** `ErrUnavailable` in that case.

**Tests:** `TestCollectPagesFailsIfAForkMovesAnOrderBehindItsCursor`, and `moving-pages.test.ts`. Both fail without the fix. `client30_fork_hides_open_orders.py` is an expected failure.

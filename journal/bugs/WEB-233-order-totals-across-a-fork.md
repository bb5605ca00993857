# WEB-233: `fetchOrder` summed fills from two branches

**Found by:** A model that read the fix of [CLIENT-212](CLIENT-212-fork-between-history-pages.md).

**How it showed:** In a unit test, a fork occurred between two pages of fills, and the cursor had no block hash, as from a node of an earlier release. The order's `cost` counted one fill twice. It was not run on real processes.

**Cause:** `sumFills` read its pages without CLIENT-212's check of the chain.

**Fix:** It uses that check, so `fetchOrder` throws `NetworkError`.

**Cost:** One list of blocks for each page that continues a fill that is not final in a later block.

**Test:** "fetchOrder sums fills that are not final only on one chain" in `moving-pages.test.ts` fails without the fix.

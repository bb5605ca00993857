# READ-4: an amended order had no last fill

**Found by:** A model that tested 699c950e.

**How it showed:** `filled` counted a fill from before the amendment, but `last_fill` was absent (A1).

**Cause:** Only the totals searched the earlier orders' fills.

**Fix:** Both come from `iterateFills`.

**Cost:** An outcome from a gateway's recent blocks still has no `last_fill` for an amendment. Lookups and lists have it.

**Test:** `TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan`.

**A changed browser test:** `orders.test.ts` expected no mark on a fill that was not yet final, because the amended order had lost its `last_fill`. It now expects the mark, and the same row two blocks later.

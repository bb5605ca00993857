# READ-4: an amended order had no last fill

**Found by:** A model that tested 699c950e.

**How it showed:** `filled` counted a fill from before the amendment, but `last_fill` was absent (A1).

**Cause:** Only the totals searched the earlier orders' fills.

**Fix:** Both come from `iterateFills`.

**Cost:** An outcome from a gateway's recent blocks still has no `last_fill` for an amendment. Lookups and lists have it.

**Rejected by reasoning:** Reading that outcome from the history. The gateway's blocks and the exchange's state do not have an earlier fill, and a trader stream's compact outcome can name only one in its own block.
So every amendment of a partly filled order would wait for the history, pay a history read from its client's rate limit, and arrive as JSON, for one optional field.

**Test:** `TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan`.

**A changed browser test:** `orders.test.ts` expected no mark on a fill that was not yet final, because the amended order had lost its `last_fill`. It now expects the mark, and the same row two blocks later.

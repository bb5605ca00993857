# READ-4: an amended order had no last fill

**Found by:** A model that tested 699c950e.

**How it showed:** `filled` counted a fill from before the amendment, but `last_fill` was absent (A1).

**Cause:** Only the totals searched the earlier orders' fills.

**Fix:** Both come from `iterateFills`.

**Cost:** An outcome from a gateway's recent blocks still has no `last_fill` for an amendment. Lookups and lists have it.

**A failed attempt:** That outcome read the fill from the history, waited one block for it, and arrived on the trader stream as JSON. It gave 1,000 of 1,000 outcomes the field when each order had at most 50 amendments.
It caused [FILL-700](FILL-700-amendments-use-up-reads.md), and was reverted. The gateway's blocks and the exchange's state do not have an earlier fill, so a cheap fix needs a new record that carries it from one amendment to the next.

**Test:** `TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan`, and `TestExpectedFailureOutcomeOfAnAmendmentHasTheLastFill`.

**A changed browser test:** `orders.test.ts` expected no mark on a fill that was not yet final, because the amended order had lost its `last_fill`. It now expects the mark, and the same row two blocks later.

# READ-4: an amended order had no last fill

**Found by:** A model that tested 699c950e.

**How it showed:** `filled` counted a fill from before the amendment, but `last_fill` was absent (A1).

**Cause:** Only the totals searched the earlier orders' fills.

**Fix:** Both come from `iterateFills`.

An outcome from a gateway's recent blocks takes the fill from the history. If the history is one block behind, the outcome waits for it, at most until the transaction is final.
A history that is further behind delays nothing, and the field is then absent, as the API documents for a history that lacks a block.
It can also be absent from the first line that replaces an outcome after a fork, because that line cannot wait.
A first version reported the stage `mempool` during the wait, which made the stream's test fail once in 30 runs. The wait now reports nothing.

**Cost:** The amendment of a partly filled order reads the history, and arrives on the trader stream as JSON. With 20 such orders and 1,000 amendments on a local `fast` network, the median time to inclusion was 250 ms before and after,
and the outcomes with `last_fill` went from 0 to 1,000. The cost at a gateway's full load was not measured.

**Test:** `TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan`, and `TestOutcomeOfAnAmendmentHasTheLastFill`, which was the expected failure.

**A changed browser test:** `orders.test.ts` expected no mark on a fill that was not yet final, because the amended order had lost its `last_fill`. It now expects the mark, and the same row two blocks later.

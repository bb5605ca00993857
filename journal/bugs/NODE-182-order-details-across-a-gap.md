# NODE-182: during a backfill, an order's details named a wrong block

- **Found by:** a model that checked its record of a load run on real processes.
- **How it showed:** A gateway restarted after one class of its history had lost its tail. An order of block 32 had `placed.height` 20, and one whose newest fill was in block 36 had `last_fill.height` 14 (A1).
- **Cause:** The search for the placement ends at the first block of a gap, and relied on that block being absent. But a gap in any class counts, so the class of blocks could still hold it.
  The last fill was the newest stored one, also below a gap.
- **Fix:** `placed` is absent if the search ends in a gap, and `last_fill` if a gap lies between that fill and the order's closure or the head.
- **Same mistake elsewhere:** The totals of the fills are given only if their quantities add up, and the search by time only bounds a list. Both are unchanged.
- **Cost:** More details are absent during a backfill.
- **Tests:** `TestGapInAnotherClassGivesNoWrongPlacementBlock` and `TestFillBelowAGapIsNoLastFill` fail without the fix. The tester's script gave no wrong field in 276 answers.

# API-400: an account with over 150,000 rows in one block got no statement

**Found by:** The journal listed it.

**How it showed:** 50,000 fills in one block, which the profile `fast` allows a maker, gave `too_large` without `split_ms`, also for a longer period that could have been divided after that block.

**Cause:** A period is divided by time, and all rows of a block have one.

**Fix:** One block time may have 400,000 rows, which covers a fill for each operation of a full block, and fits the 96 MiB that the Go client reads. A longer period is divided after it.

**Cost:** Such a statement takes the node about 2.7 times the memory of the largest one before. Only one is read at a time.

**Still open:** One order can sweep up to `orders_max` resting orders, so 3 million rows or about 600 MB. That needs a response that the node and both clients stream, also from a replay, or a cursor within a block. Neither was built.

**Test:** `TestStatementHasABlockThatExceedsOneResponse`, and `TestExpectedFailureStatementHasABlockOfAnySize`.

# CORE-132: a failed replacement removed its bid from the index of recent bids

- **Found by:** a model that tested the fix of KNOWN-22, as a lead. No release has it.
- **How it showed:** In a unit test, a later bid of the block was rejected although it could have displaced the restored one.
- **Cause:** The replacement's own displacement built the index while the replaced bid was closed, and the rollback did not update it.
- **Fix:** A failed replacement indexes its bid again, and the heap drops duplicates.
- **Test:** `TestFailedReplacementKeepsItsBidInTheIndexOfRecentBids`.

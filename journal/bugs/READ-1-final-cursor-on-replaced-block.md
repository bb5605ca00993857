# READ-1: a final cursor was applied to a replaced block

**Found by:** A model that tested 699c950e.

**How it showed:** A list of eight trades had one twice and lacked another, after a failover to a node that had yet to see a fork (A4).

**Cause:** The cursor of a final block has no hash, and the node waited only for its height.

**Fix:** Such a cursor applies once that height is final on the node, and gets `behind` until then. The list of attestations follows the same rule.

**Cost:** A lagging node waits up to two more blocks. The format is unchanged.

**Test:** `TestCursorOfAFinalBlockWaitsUntilThatHeightIsFinal`. `TestHistoryListNeedsTheBlockOfItsCursor` used a hashless cursor in the head block, which no node issues; it now adds the hash.

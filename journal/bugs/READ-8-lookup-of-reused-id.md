# READ-8: a lookup returned an older order with the same id

**Found by:** A model that tested 699c950e.

**How it showed:** Order 7 filled and a second order 7 was rejected in one block. The lookup said `filled` (A1).

**Cause:** A block's rejected orders have its lowest positions, and the lookup took the highest.

**Fix:** It compares the last rejection with the last closure by the positions of their transactions and operations. Stored records and cursors are unchanged.

**Cost:** One more index search for each lookup. Within a block, the list of closed orders still has the rejected ones as its oldest.

**Test:** `TestLookupOfAReusedIDFollowsTheOrderOfExecution`.

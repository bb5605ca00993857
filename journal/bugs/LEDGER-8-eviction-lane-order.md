# LEDGER-8: a full mempool evicted the middle of a lane

**Found** by a model that tested the ledger. After sequence numbers 2 to 9, 1 and 0, the mempool evicted 1, and only 0 executed.

**Cause.** Eviction took the end of a list whose order depended on the order of arrival.

**Fix.** Each lane is a heap by sequence number, and eviction takes the top of one: first of a lane with a gap, then the one that arrived last.

**Cost.** Adding or removing a transaction takes logarithmic time in its lane's length.

**Tests.** `TestEvictionTakesTheEndOfALaneInAnyArrivalOrder`.

**Other options.** Inserting before the direct successor misses orders with several gaps. Walking to the end of the lane lets a sender cause 65,536 lookups for each eviction.

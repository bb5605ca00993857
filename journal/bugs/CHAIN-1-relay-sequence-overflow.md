# CHAIN-1: one pending transaction hung every deriver

**Found by:** A model that tested 699c950e.

**How it showed:** Before the first batch, a reverting `executeBatch` with the sequence number 2^64 - 1 made all derivers spin (G4).

**Cause:** `Sequence+1` overflowed to 0, and `checkWeight` then looped 2^64 times under the store's lock.

**Fix:** The range check has no addition to the sender's number. A call without an operator's certificate is not decoded at all.

**Cost:** None.

**Test:** `TestCopyWithTheHighestSequenceIsIgnored`, `FuzzObserveCall` and `FuzzObserveAnnouncement`, which fail for a call that does not return.

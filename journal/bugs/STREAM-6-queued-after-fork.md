# STREAM-6: a transaction that a fork included again was called queued

**Found by:** A model that tested 699c950e.

**How it showed:** The new outcome needed JSON, and the stream first revoked the old one with `queued` (A7).

**Cause:** A JSON line came only from a wait on another goroutine, and the old inclusion had to be revoked in the same update.

**Fix:** That update now carries the JSON outcome, from the index.

**Later fix:** `queued` still preceded the outcome if the update already held 2 MiB. Such an outcome cannot wait for the next update, whose predecessor's final height would confirm the old inclusion.
So it may fill an update up to 8 MiB. Beyond that the node closes the connection, and the client asks again on a new one.

**Cost:** A larger update after a fork, and a new connection for a client with over 80,000 operations or 700,000 quotes in the replaced blocks. JSON outcomes reach that size sooner.

**Tests:** `TestStreamNeverCallsATransactionQueuedThatAForkIncludesAgain`, `TestStreamRepeatsTheInclusionsOfAForkBeyondTheUsualSizeOfAnUpdate` and `TestStreamEndsIfNoUpdateHoldsTheInclusionsOfAFork`.

# STREAM-6: a transaction that a fork included again was called queued

**Found by:** A model that tested 699c950e.

**How it showed:** The new outcome needed JSON, and the stream first revoked the old one with `queued` (A7).

**Cause:** A JSON line came only from a wait on another goroutine, and the old inclusion had to be revoked in the same update.

**Fix:** That update now carries the JSON outcome, from the index.

**Cost:** `queued` still precedes the outcome if the update already holds 2 MiB.

**Test:** `TestStreamNeverCallsATransactionQueuedThatAForkIncludesAgain`.

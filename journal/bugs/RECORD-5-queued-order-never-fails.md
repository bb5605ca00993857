# RECORD-5: A queued order did not fail after 15 s

**Found by:** A model that checked recorded cluster runs against the promises.

**How it showed:** It ended with its context, as unconfirmed.

**Cause:** Only another event shed the queue.

**Fix:** A timer does, and the 15 s count from the call.

**Cost:** None.

**Tests:** `TestQueuedOrderFailsInTimeWithoutAnyOtherEvent`.

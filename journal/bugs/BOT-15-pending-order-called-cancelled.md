# BOT-15: a lookup called a pending order cancelled

**Found by:** A model that tested 699c950e.

**How it showed:** A lookup that raced with the repetition of a rejected order answered `CANCELED`.

**Cause:** `waitForOrder` released the mutex before it read the record.

**Fix:** It reads the record with the mutex.

**Cost:** One read of the store inside the mutex for each answer.

**Test:** `TestLookupNeverReturnsThePendingRepetitionOfARejectedOrder`.

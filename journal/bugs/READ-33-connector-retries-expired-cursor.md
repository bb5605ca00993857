# READ-33: the connector retried a cursor that a fork had expired

**Found by:** A model that tested the fix of READ-2, which exposed it for open orders.

**How it showed:** With over 1,000 open orders and a fork between two pages, the connector sent the cursor five times, a second apart, before it started the list again.

**Cause:** `readPageWithRetries` repeated every `ErrUnavailable`, and the client reports an expired cursor as one.

**Fix:** It returns that error at once.

**Test:** `TestPageIsRetriedUnlessItsCursorHasExpired`.

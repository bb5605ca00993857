# CCXT-700: paginate failed for a period that the connector had whole

**Found by:** A model that tested the fix of [CONNECT-400](CONNECT-400-client-id-of-a-pruned-order.md), which caused it.

**How it showed:** After a lost directory on a pruned network, `fetchMyTrades` with `paginate` failed with -1130, even with a `since` after the time that the error named (K10).

**Cause:** CCXT pages backward and sends no `startTime`, so its last request asks for the records before the oldest one. The connector cannot know that the caller does not need them.

**Fix:** With `since`, the printed modules page `fetchMyTrades` and `fetchOrders` forward. They send `until` as `endTime`, because CCXT's forward loop can stop a millisecond before `until`.

**Cost:** With the field `ccxt` alone, a bot must pass `paginationDirection` itself. Without `since`, the call still fails, even with a `limit`. The Python module was not run.

**Test:** `offered_methods.js`.

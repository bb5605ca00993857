# CLIENT-150: a Go stream omits `Stale` if its status request is rate limited

- **Found by:** a model that tested the fix of CLIENT-130.
- **How it showed:** Above the default rate limit, 10 of 17 books of a stale gateway had no mark (2 of 2 runs; 0 of 20 below the limit).
- **Cause:** `fetchNodeStatus` discards the 429, and `streamFromNode` treated the empty status as current.
- **Fix:** A node counts as stale until it has reported a status. If the request has failed, the stream subscribes to the status topic first.
- **Cost:** Above the rate limit, the first messages of a current node can have the mark.
- **Test:** `TestStreamIsMarkedStaleUntilARateLimitedNodeReportsItsStatus` fails without the fix.

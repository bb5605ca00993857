# CLIENT-150: a Go stream omits `Stale` if its status request is rate limited (open)

- **Found by:** a model that tested the fix of CLIENT-130.
- **How it showed:** Above the default rate limit, 10 of 17 books of a stale gateway had no mark (2 of 2 runs; 0 of 20 below the limit).
- **Cause:** `fetchNodeStatus` discards the 429, and `streamFromNode` treats the empty status as current. By reading, TypeScript's `probeNode` does the same.
- **Attempt:** None.
- **Test:** `TestExpectedFailureStreamMarksAStaleNodeWhoseStatusIsRateLimited`.

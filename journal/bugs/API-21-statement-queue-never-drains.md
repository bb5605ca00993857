# API-21: An idle node refused every replayed statement

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** After one collision, ten later users got 503 while no replay ran.

**Cause:** The fix of KNOWN-20 reserved the replay for each refused client for 10 s, and no client retried.

**Fix:** The replay waits only for a client that has retried. The Go client and the CLI retry.

**Cost:** Another client can take the replay between a client's first and second request.

**Tests:** `TestClientThatDoesNotRetryKeepsNoReplayFromOthers`, `TestClientThatRetriesGetsTheNextReplay`. Both fail without the fix.

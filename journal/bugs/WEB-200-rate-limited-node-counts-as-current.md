# WEB-200: a node that rate limited its status counted as current

**Found by:** The model that recorded CLIENT-150, by reading the code.

**How it showed:** A gateway had lost the ledger, and the client was above its rate limit. 4 of 12 `watchOrderBook` calls yielded a book without `stale`.
In a unit test, a lookup also believed such a node's 404.

**Cause:** `probeNode` returned one boolean for two questions: whether a node still serves requests, and whether its data is current. Status 429 answers only the first.

**Fix:** It returns `rate_limited`. That keeps an open request on its node, but proves no absence. A new stream moves to a current node, or is marked until the node sends its status. In the same script, 0 of 6 books then lacked the mark, with 4 refused status requests.

**Cost:** Above the rate limit, the first book of a current node can have `stale`, and a lookup of an absent record asks the next node.

**Tests:** "a book is stale until a rate-limited node sends its status" and "a stream subscribes on no node that rate limits its status" in `stream.test.ts`, and "a lookup leaves a stale node" in `failover.test.ts`, fail without the fix.

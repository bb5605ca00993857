# WEB-122: a failover delivered a stale node's book without a mark

**Found by:** A model that tested the clients.

**How it showed:** At about block 30, `watchOrderBook` went back to block 5 for 3.6 s, although a third gateway was current (C8).

**Cause:** A connection subscribed before it knew its node's status.

**Fix:** With several nodes, it first probes the node, and leaves it for a current one. If there is none, the probe and then the status topic mark each book as `stale`. A first attempt used only the topic, but a real node sent the book first. The TypeScript part of the tester's script passes.
A node that lags by up to three blocks is not stale. CLIENT-130 covers a single node.

**Cost:** One status request before each connection subscribes, or up to 1 s if the node is not current.

**Test:** "a stream subscribes on no stale node" and "a book is stale for as long as its node is" in `stream.test.ts` fail without the fix.

# EVM-401: a node without an endpoint answered 404 for an included transaction

**Found by:** A model that tested an EVM chain on real processes.

**How it showed:** For up to 10 s after its deriver had lost the endpoint, a node denied a transaction that other nodes showed in a block.

**Cause:** A deriver stays current for 10 s, so that an endpoint's restart does not make its node stale. That tolerance also covered the status `unknown`.

**Fix:** A transaction's status gets 503 after one failed step, or 3 s without a successful one. The node passes that on, and clients ask another.

**Cost:** With an endpoint that needs over 3 s for a step, a lookup of a transaction that the node's history lacks sometimes gets 503. An endpoint that hangs without an error still allows a 404 for one height, as any node's delay does.

**Tests:** `TestFollowerIsNotRecentAfterOneFailedOrMissingAnswer` and `TestOnlyATransactionsStatusFailsAtOnceWithTheEndpoint`.

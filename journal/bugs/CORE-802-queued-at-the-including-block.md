# CORE-802: a trader stream said `queued` at the block that held the transaction

**Found** by a model that ran the promise check on bd14aac3. It showed once, at a gateway's first block, 7 ms before `included` (A7).

**Cause.** A new connection to the ledger sets each pending transaction back to `queued`. Until the gateway has its first block, an update names the node's own head, which the forwarder may not have seen.
By reading, the forwarder is also briefly ahead of the update's block at a fork.

**Fix.** `queued` revokes `mempool` only if the update's own blocks show that they omit the transaction.

**Cost.** That revocation waits for the gateway's first block. `mempool` stays true meanwhile, because the ledger did admit the transaction.

**Tests.** `TestStreamReportsNoQueuedAtAHeadThatTheForwarderLacks` and `TestStreamRevokesMempoolAfterANewLedgerConnection`. The case of a fork has no test.

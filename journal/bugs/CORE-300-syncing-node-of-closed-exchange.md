# CORE-300: a syncing node of a closed exchange sent traders' operations

**Found by:** A model that tested 699c950e.

**How it showed:** After a restart with an empty directory, `POST /v1/transactions` forwarded a token transfer that a successor could execute (X40).

**Cause:** A syncing node reports no closing stage, which the gateway read as open.

**Fix:** A syncing node answers `mempool_full` to an operation that a closed exchange rejects. It still sends cancels and revocations, which move no funds.

**Cost:** That route sends no orders, withdrawals or token transfers until the node is live.

**Test:** `TestSyncingNodeSendsNoOperationThatASuccessorCouldMistakeForItsOwn`.

**Second fix:** A halted node had the same fault, and now gives the same answer. A transaction that it had accepted before the halt is still resubmitted, for at most an hour. `TestHaltedNodeSendsNoOrderToTheLedger` replaces the expected failure.

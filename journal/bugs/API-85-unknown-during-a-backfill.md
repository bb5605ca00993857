# API-85: A backfilling node reported a final transaction as unknown

**Found by:** A model that checked a record of requests against every promise.

**How it showed:** After a power loss, a gateway answered a wait with `unknown` at block 115 for a transaction of block 112. It repeated in 4 of 24 starts of an emptied gateway, and in none of 40 with the fix.

**Cause:** A wait by id took absence from the history for absence from the chain, although the history still lacked blocks.

**Fix:** Before a first line says `unknown`, a backfilling node asks the ledger. It answers `history_unavailable` if a block up to its head has the transaction,
or if the ledger gives no answer within 0.5 s. That costs one ledger query for each such wait.
A node that has pruned does the same.

**Cost:** While the ledger is silent, as in an election, such a node refuses a new wait by id for a transaction that it does not hold. Open waits and submissions continue.

**Tests:** `TestWaitReportsUnknownDuringABackfillOnlyIfNoMissingBlockHasTheTransaction` and `TestWaitForAPrunedOutcomeIsNotUnknownWithoutTheLedger` fail without the fix.

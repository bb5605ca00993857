# API-61: A repeated final transaction was reported as `queued`

**Found by:** A model that tested the API under faults.

**How it showed:** During an election, a restarted node reported `queued` as of block 70 for a transaction of block 21. One response went from `included` to `queued` and back without a fork.

**Cause:** Without the account table, the node did not search its history. The forwarder's first block counted as a gap, which requeued every included transaction.

**Fix:** A request whose first line is due without the ledger's answer searches the history for the transactions of unknown accounts. The forwarder keeps an inclusion that the ledger called final.
A node still reports `queued` while it does not know better: if it has yet to backfill the block, or if `until` is `queued`.

**Cost:** Such a first line starts history reads for up to 0.2 s.

**Tests:** `TestRepeatedFinalTransactionIsNotQueuedWithoutTheAccountTable`, `TestFinalInclusionOutlastsTheFirstBlockAfterAStart`. Both fail without the fix.
The open cases have the expected failures `TestRepeatedFinalTransactionIsNotQueuedDuringABackfill` and `TestRepeatedFinalTransactionIsFinalInAWaitUntilQueued`.

# API-61: A repeated final transaction was reported as `queued`

**Found by:** A model that tested the API under faults.

**How it showed:** During an election, a restarted node reported `queued` as of block 70 for a transaction of block 21. One response went from `included` to `queued` and back without a fork.

**Cause:** Without the account table, the node did not search its history. The forwarder's first block counted as a gap, which requeued every included transaction.

**Fix:** A request whose first line is due without the ledger's answer searches the history for the transactions of unknown accounts. The forwarder keeps an inclusion that the ledger called final.

That left `queued` during a backfill, and if `until` was `queued`. Now `findQueuedProgress` lets a first line report that stage only if the account table,
a whole history or an answer of the ledger excludes an old block. Otherwise the request waits 0.5 s for the ledger and then gets 502, and a wait by id reports `unknown`.
A failed search no longer revokes a final inclusion. The forwarder remembers for two blocks that the ledger found an id in no block, so that repetitions reach a slow refusal.

On real processes, a restarted node answered `queued` for a final transfer at 4ae1d09 and `final` with the fix, with the ledger running and paused, in one run each.
The backfill is covered only by the Go tests.

**Cost:** Without the account table, such a first line starts history reads for up to 0.2 s, at once if `until` is `queued`. If the history is also pruned or incomplete,
and the ledger needs over 0.5 s, a new transaction gets 502 instead of `queued`. The node still delivers it.

**Tests:** `TestRepeatedFinalTransactionIsNotQueuedWithoutTheAccountTable`, `TestFinalInclusionOutlastsTheFirstBlockAfterAStart`, `TestRepeatedFinalTransactionIsNotQueuedDuringABackfill`,
`TestRepeatedFinalTransactionIsFinalInAWaitUntilQueued` and `TestFinalInclusionIsNotRevokedByAFailedHistorySearch` fail without the fix.
`TestRepeatedRefusedTransactionIsQueuedDuringABackfill` covers the slow refusal.

# LEADS-12: TypeScript's history methods omitted pruned records

A model that tested the leads of earlier testers found it.

- **How it showed.** `fetchLedger` had 1 of 3 entries on a node that had pruned its history.
- **Cause.** `collectHistory` checked `missing`, but not `pruned_until_ms`.
- **Fix.** A period that reaches the pruned time is read from the next node, and throws `HistoryIncomplete` after the last. The first fix left a call without `since` unmarked. Its list now has `prunedUntil` if it would continue into the pruned period. It does not throw, because on an old network it would always do so for a quiet account.
- **Cost.** A caller that passes an early `since` for all history now gets an error from pruned nodes.
- **Test.** `web/client/test/failover.test.ts`, "a period that a node has pruned" and "a list without a period".

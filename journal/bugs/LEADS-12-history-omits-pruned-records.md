# LEADS-12: TypeScript's history methods omitted pruned records

A model that tested the leads of earlier testers found it.

- **How it showed.** `fetchLedger` had 1 of 3 entries on a node that had pruned its history.
- **Cause.** `collectHistory` checked `missing`, but not `pruned_until_ms`.
- **Fix.** A period that reaches the pruned time is read from the next node, and throws `HistoryIncomplete` after the last. A call without a period still returns the retained records, because on an old network it would otherwise always throw for a quiet account.
- **Cost.** A caller that passes an early `since` for all history now gets an error from pruned nodes.
- **Test.** `web/client/test/failover.test.ts`, "a period that a node has pruned".

# CLIENT-86: A settlement ended at the first node that had pruned the outcome

**Found by:** A model that read the client.

**How it showed:** With a proxy that answered 404 for the outcome as the first of three nodes, `tx settle` ended as `unconfirmed`, although both other nodes had the outcome.

**Cause:** `readConfirmed` took one node's 404 for the answer of all.

**Fix:** It continues while two nodes remain that have not answered 404. If fewer retain the outcome, the settlement stays `unconfirmed`, because the ledger does not know whether the exchange rejected the operation.

**Test:** `TestSettlementReadsAPrunedOutcomeFromOtherNodes`.

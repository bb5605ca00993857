# CLIENT-210: Go's lookups skipped a node that retained a pruned record

**Found by:** A model that tested the clients.

**How it showed:** The first listed node had pruned a filled order, and the second retained it. `kaldera lookup` of the order or its transaction failed with `not_found` (A1). WEB-204 is the same bug in TypeScript.

**Cause:** A 404 names the pruning only in its text, and the client accepted it from any current node.

**Fix:** After a 404, the lookup of an order, payout or transaction reads that node's status. If that shows a pruned history, the client asks all other nodes at once, and takes the first record that is not stale.
Otherwise the first error stands, whose text names the pruning. The selected node does not change. `GetBlock` and the replacement of an open order ask no further node.

**Cost:** With several nodes, one more status request for each such 404. If the node has pruned, also one request to each other node, and up to 3 s if one is silent. The client believes such a record, as it does after a failover.

**Test:** `TestLookupAsksTheOtherNodesOnlyIfItsNodeHasPrunedRecords` fails without the fix.

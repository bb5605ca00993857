# CLIENT-133: A stale node's 404 overrode the node that had the order

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** While the ledger was paused, both clients reported a final open order as not found. The first node had returned it, and the second was a lagging gateway of c6e7c95.

**Cause:** The fixes of API-120 and WEB-127 compared the selected node before and after the read, instead of judging the node that sent the 404.

**Fix:** A lookup probes that node. It accepts an absence only from a current node, or from all nodes. The tester's script passes.

**Cost:** While no node is current and one does not answer 404, the lookup of an absent record is unavailable.

**Tests:** `TestLookupAcceptsAStaleAbsenceOnlyFromAllNodes`, and its namesake in `failover.test.ts`, fail without the fix.

# API-120: A stale node reported a final open order as not found

**Found by:** A model that tested the clients with gateways that had lost the ledger.

**How it showed:** With the first of three gateways cut off, `LookupOrder` and `fetchOrder` reported a final open order as not found, five times in 10 s (C3).

**Cause:** A 404 has no `stale` field, and both clients take it as definitive.

**Fix:** A stale node answers 503 `history_unavailable` for an order or a payout that it lacks. Operators' tools ask one stale node for blocks and operators, so those routes keep their 404.
After a 404 of any of the four, the Go client asks another node unless that one is current (CLIENT-133).

**Cost:** With several nodes, one status request for each such 404. While every node is stale, the lookup of an absent order is unavailable.

**Tests:** `TestStaleNodeReportsNoOrderOrPayoutAsAbsent` and `TestLookupLeavesAStaleNodeThatLacksTheRecord` fail without the fix.

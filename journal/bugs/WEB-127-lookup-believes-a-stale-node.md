# WEB-127: TypeScript believed a stale node that an order does not exist

**Found by:** The model that found API-120. Another read that fix.

**How it showed:** `fetchOrder` threw `OrderNotFound` for a final open order, although two listed nodes were current. A node's 503 in place of that 404 would have kept
`cancelOrder` with a symbol from signing, as a backfilling fake node did.

**Cause:** A 404 has no `stale` field. The cancel's check of the market, and `waitForWithdrawal`, went on only after a 404.

**Fix:** After a 404, the client probes the node, and asks another unless it is current (CLIENT-133). The two calls take `history_unavailable` like a 404, since neither reports an absence.

**Cost:** With several nodes, one status request for each 404.

**Tests:** "a lookup leaves a stale node that lacks the record" and "a node that cannot rule out a record ..." in `failover.test.ts` fail without the fix.

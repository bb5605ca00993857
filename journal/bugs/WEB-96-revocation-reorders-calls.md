# WEB-96: "revoke a key and cancel all" overtook an earlier order

**Found by:** A model that tested the newest fixes of the TypeScript client.

**How it showed:** While the grant of a new key was not final, one transaction revoked it and cancelled all orders. The order of an earlier call stayed open. The client of c6e7c95 kept that order of calls.

**Cause:** The fix of WEB-16 moved the whole transaction into the grant's lane, and the ledger orders no two lanes.

**Fix:** No lane orders such a transaction after both predecessors, so the call throws `BadRequest` before it signs, and asks for separate calls.

**Cost:** That refusal, until the grant is final.

**Test:** "a revocation does not move other operations into the lane of a pending grant" in `web/e2e/client.test.ts`, which fails without the fix.

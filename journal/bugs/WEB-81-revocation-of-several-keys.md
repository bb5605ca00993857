# WEB-81: a key traded after one transaction had revoked it with another key

**Found by:** A model that tried [CLIENT-62](CLIENT-62-extension-follows-revocation.md) in TypeScript.

**How it showed:** The grants of two keys were pending in different lanes, and `submitOperations` revoked both. The second grant was delayed and executed last. All three were final, and its key was still granted.

**Cause:** A transaction took the lane of its first pending predecessor only, and the ledger orders no two lanes.

**Fix:** Such a call throws `BadRequest` before it signs, and asks for one call for each key. The page sends one key in each transaction.

**Cost:** That refusal, until the operations of one lane are final.

**Test:** "one transaction does not revoke keys whose pending grants are in different lanes" in `web/e2e/client.test.ts`, which fails without the fix.

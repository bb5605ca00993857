# REVIEW-4: TypeScript never waited for funding that a fork had dropped

**Found by:** A model that tested 699c950e.

**How it showed:** By reading: a call whose funding transfer a fork had dropped was replaced by a no-op at once. After a theft, a transfer between wallets also ended as unconfirmed.

**Cause:** `refusalBlocksMax` was 0, and the check for a halt covered every transaction.

**Fix:** It is twice the blocks allowed for an inclusion, as in Go. The halt spares transactions without a deposit or an operation.
The first attempt let a lying gateway postpone the no-op, which an existing test caught. So a claim of admission no longer restarts the count, and a claim without a receipt does not count as an admission.

**Cost:** A transaction gets that wait only once.

**Test:** The last three tests of `web/client/test/failure-proof.test.ts`. Those of the funding and the halt fail without the fix.

# WEB-87: `waitUntilFinal` confirmed a transfer that a fork had moved into a theft's block

**Found by:** A model that tested the clients under forks and thefts.

**How it showed:** 24 transfers of 1 KAL returned and passed `waitUntilFinal`, but the recipient had 19 KAL. This broke C1.

**Cause:** That block applies no operation, so the final list of outcomes is empty. The client compared only the outcomes in that list with what it had returned.

**Fix:** A returned outcome that the final list lacks throws `ResultReverted`. In the same script, 19 transfers now pass, and the recipient has 19 KAL.

**Cost:** None. `submitOperations` and `submitDeposit` return no outcome, so their callers still have to read `progress.outcome`, as they do for a rejection.

**Test:** `web/client/test/reported-results.test.ts`, which fails without the fix.

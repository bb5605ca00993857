# CALL-32: the promise check failed under rules version 6

**Found by:** A model that tested the fixes of 699c950e. The fix of CALL-4 caused it.

**How it showed:** `tools/promisecheck/run-local standard` ended with 6,386 violations of `client-outcomes`, and no other.

**Cause:** The checker compared the ledger's bytes with the request's, but the client now appends conditions. No stored record has rules version 6, so its tests passed.

**Fix:** It removes well-formed conditions before the comparison, and requires that they name no other exchange. The same record then passes.

**Test:** `TestRequestMatchesItsTransactionWithTheClientsConditions`.

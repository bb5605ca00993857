# CLIENT-93: `operator key-proof` failed if the first ledger URL was silent

**Found by:** A model that attacked the fix of CLIENT-88.

**How it showed:** The first of `ledger.urls` accepted connections and never answered. The command failed after 60 s, although the second was healthy.

**Cause:** The failover client has one timeout for all URLs of a request, and the command made one request.

**Fix:** `launch.ConnectLedger` leaves a silent URL after 5 s. The command that creates the holders' ledger accounts uses it too. `ledger step` and `ledger fork` had the same bug, and first ask for a replica's status with that timeout.

**Test:** `TestKeyProofUsesTheNextLedgerURLIfTheFirstIsUnavailable` now includes a silent URL, and fails without the fix. `TestLedgerStepAndForkSkipASilentURL` covers the two others, and fails at `ledger step` without the fix.

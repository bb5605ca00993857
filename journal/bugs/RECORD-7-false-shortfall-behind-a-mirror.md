# RECORD-7: False shortfall behind a mirror

**Found by:** A model that checked recorded cluster runs.

**How it showed:** A gateway behind a mirror reported a false shortfall.

**Cause:** That of API-2.

**Fix:** That of API-2.

**Cost:** That of API-2.

**Tests:** `TestReservesRefuseTheBalanceOfAnotherBranch`. A later check removed the fix and saw the failure.
